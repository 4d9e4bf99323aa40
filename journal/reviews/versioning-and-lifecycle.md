# Independent test of versioning, lifecycle rules, usage and quotas

A tester that had written none of this code read it, and ran the likeliest failures on nine processes or in virtual time. Every find came from reading.

## Finds

Each was reproduced before its fix, and did not occur without its trigger or after the fix.

| Trigger | Result | Fix |
|---|---|---|
| A forced recovery loses the removal of a rule | The revived rule deleted an older object within 40 s, before the procedure had the operator check the rules | cb2724e: no expiry during a deletion hold |
| `tyto restore` of a plaintext version under default encryption | It copied the bytes. A multipart ETag changed, so each further run added a version, and a reached quota ended the run | d592e93: a restore shares the bytes |
| A PUT through a gateway that is 10 minutes ahead, then a restore to a time after it | The live key got a marker with the same time as its version, so no restore could undo that. The exit code was 0 | 6871d60: such a key is skipped |
| Two versions differ only in a header such as `x-amz-meta-a+b` | The restore left the newer one | 6871d60: listings have `OtherHeaders` |
| DeleteObjects with an empty `VersionId` | It deleted the current object, for good unless versioning was enabled | The entry is refused, as in DELETE |

The third fix keeps a restore reversible, but does not correct the time. Once the wrong `Last-Modified` has passed, a restore to a time before it
deletes the key, reversibly. Skipping future markers too was rejected: it would delay the undoing of an `rm` by up to 15 minutes.

## No find

| Test | Checked |
|---|---|
| A sequential model of six buckets: 6,000 operations in 150 s, with all three versioning states, objects up to 70 MiB, multipart, SSE-S3, copies and tags. A node or a zone got a random fault every 18 s, and the cluster split, merged, compacted and encoded throughout | After each operation: the paged listing, the bytes, and `If-Modified-Since` with dates of other bytes. After a restart of all nodes: all 345 versions and markers, and the object counts of `tyto bucket list` |
| Six rules in four buckets with a day of 4 s, under kills, pauses, partitions, and clocks that were 10 minutes behind, or 10 minutes or 1,000 hours ahead | 20,000 reads found nothing removed early or without a rule. At the end, 29 checks found versions that were due. The six keys that were examined had been dated by the clock that was 10 minutes ahead, which delays expiry by as much |
| A rolling upgrade from 0.3 with long layouts; then versioning, markers, compaction, a restore, removal of the null versions and a restart | All bytes at each step. After DeleteBucket, 3.4 GB had shrunk to 16 MB |
| DeleteBucket against a marker and PutBucketVersioning, 46 times; writers against both configuration calls, 40 times | No acknowledged marker, version or setting was lost |
| Restores and paged listings of unusual keys; 16 malformed or unusual filters | Exact results, or a refusal |

The changed tests of these packages are as strict as before. Two assertions in `capped_clock_test.go` now compare only the wall time, which is their subject.

## Not tried

Speed, a million versions, ceph/s3-tests, OpenTofu, the lag of quotas under load, expiry of uploads, full disks, the lease and validate modes, and a forced recovery on real processes.
