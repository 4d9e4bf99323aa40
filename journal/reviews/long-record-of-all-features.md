# A long record with every feature in use

A model that wrote none of the server listed the promises of the requirements and the manual, and extended `test/record`, which had no feature newer than release 0.3.
[Guarantees](../../docs/guarantees.md#the-long-record) has the counts of the final run.

## The promises, and their checks

| Source | Promise | Check |
|---|---|---|
| Requirements | A GET, HEAD or LIST reflects every acknowledged write, and never an older version or a deleted object. Each key has one order | An exhaustive search for a linear order of each key's writes, reads, listing entries, 304s, 404s and 412s |
| Requirements | Hot manifests, and caches across a failover, serve nothing stale | The same search, on keys with overlapping readers. The metrics must show relayed reads and elections |
| Requirements | Returned bytes match the write. Corrupt replicas are never served, and are repaired | Every byte is compared. A second scrub at the end must find nothing |
| Requirements | An acknowledged write survives a zone plus a disk | Zones are wiped, rolled back and corrupted. At the end every key and version is read, and the read joins its history |
| Requirements | With a zone down, reads and writes continue | In a tolerated fault, no request to another node fails or takes 6 s |
| Requirements | Without a majority, requests fail | No request gets a definite answer, from 1 s after two zones have stopped |
| Guarantees | Five copies, or a full placement of fragments | The inspection of 5,000 objects at the end |
| Guarantees | The cluster recovers unattended | After each fault, all nodes serve within 30 s and the voters return. The status ends healthy |
| Guarantees, S3 API | A retried conditional write gets its first result | A sole writer repeats a PUT, copy, completion or DELETE through other nodes, also after an overwrite |
| Guarantees, S3 API | A wrong signature, checksum or length changes nothing. A download outlasts a DELETE | Such requests are part of each key's history |
| Consistency | Times never decrease. No node answers from a deleted bucket. Listings are sorted | Each read's time and each page; buckets that are deleted during a PUT and created again |
| Versioning | Each version stays readable, in its order, until it is removed | Porcupine, with the list of a key's versions as the state |
| Versioning | `tyto restore` returns bytes and headers, and removes no version | Three listings and the reads of each round |
| Lifecycle | Rules delete what they select, and nothing else or earlier, also if an object changes during the sweep | Objects, versions, markers and uploads are polled. Others are overwritten or lose their tag as the sweep is due |
| Lifecycle | Usage lags by at most 5 s. A quota refuses uploads 2 s later, refuses nothing else, and is raised at once | The admin API against known contents; a request to every node |
| Policies, security | A change of a policy or of grants, a revocation and an expiry hold on every node, for sessions and presigned URLs too | Each value permits one object. Every node is probed at once after each change |
| Versioning, encryption, S3 API | So do changes of versioning, default encryption, CORS rules, tags and lifecycle rules | The same. Four settings of a bucket change concurrently |
| Policies | A session stays within each policy of its chain. Only a valid web identity gets a role | Nested sessions, a foreign token, and JWTs of an issuer on loopback |
| Security | The audit log has every change and refusal, and no secret | Each such response's request ID is looked up, unless its node was killed or paused within 1 s |
| Encryption | An object keeps its encryption, also across a rotation. SSE-C needs its key. No disk has the plaintext | Half of all bodies are encrypted and begin with a marker, for which changed files are searched every 20 s |
| S3 API | An object keeps its storage class | Each read |
| Erasure coding | Encoded data stays readable, also without a zone and two disks | Reads of objects that an inspection has shown without replicas |
| Deployment | A draining node fails its health check and no request. Memory stays within its bound | Requests in the second after SIGTERM; each process's peak RSS |
| Compaction | Dead bytes are freed | After the deletion of all buckets, no fragment and no large extent remains |

## What such a record cannot check

| Promise | Why | Checked by |
|---|---|---|
| Bytes are on four disks, and the entry on five voters, before the acknowledgment | A client sees only the consequence, and a killed process loses no unsynced write | The promise test with `-power-loss` |
| The required rates and sizes, latency under repair, bounded invalidations, behaviour under overload | One machine, at about 2,000 requests a second | [Performance](../../docs/performance.md) |
| Reboots, `tyto recover`, divergence, restores of all nodes, the snapshot window | They exceed the tolerated faults, or need an operator. The run sets `--snapshot-window 0` | The tests that [Guarantees](../../docs/guarantees.md) names |
| Upgrades and downgrades | One binary | `test/cluster` |
| `--coherence lease` and `validate` | The run uses the default | `-coherence mixed`, the simulation |
| The expiry of sessions and presigned URLs, the scrub period, abandoned uploads, fence files | They take from 15 minutes to 14 days | Tests in virtual time |
| The API's limits and error fields, the policy language, the public access block, the clients' behaviour | They do not depend on faults | `test/s3api`, `test/clients` |
| Descriptor limits, mutual TLS, foreign disks and clusters, a missing master key, alerts, the console, the deployment files | They need other configurations | Their own tests |

The record checks these only in part:

- A quota's refusal is required only if no fault overlaps it, since the manual lets a gateway lack the figures then.
- A suspended bucket is checked for its version IDs, and not for the replacement of the version `null`.
- No metric counts decoded reads. The reads without a zone and two disks need them for about half of the ranges.

## Finds

Each was repeated outside the record, did not occur without its trigger, and was fixed.

| Trigger | Result | Repeated | Cause |
|---|---|---|---|
| A gateway has cached a bucket before it gets a quota | Its next upload passed the quota, after any time | On nine processes, 15 s after the quota | The check trusted a cached record without a quota |
| A node resumes from a pause during a GET of a deleted key | The 404 lacked `x-amz-delete-marker`, once in 21,048 requests | In a unit test that empties the bucket cache: 100 of 200 | An emptied cache counted as "no versioning" |
| A gateway is paused while PutBucketEncryption runs, and resumes within 4.5 s | It wrote a later PUT's plaintext to five or more files, and then wrote it again encrypted | On nine processes | The call waited for a lease of 1 s, and the gateway relied on one of 4.5 s. With a stopped clock it remains possible, which is now a limit |
| One disk stalls within 30 s of a short outage | Three GETs of encoded objects got 503 | On nine processes: 6 of 12, and none after the fix | The unfinished hedges of the outage held both slots, and a read without a slot waited for the stalled disk |
| A key is created while a node is paused with a stopped clock | That node gave 403 for the key, and 400 for a policy that named it | On nine processes: 2 of 2, and none after the fix | It judged the age of its keys by the stopped clock |

The third began as a false alarm. A paused node encrypted a PUT after the default had been removed, which the manual does not forbid, so that direction is no longer probed.
The same stale cache in the other direction was the fault.

One wrong guess: 37 rows were "restored for a referenced extent" without any recovery. That was while one zone was paused and another corrupt. By the code, the orphan check
then cannot confirm two copies of moved frames and keeps their old files, as the manual says. No read failed afterwards.

## The checker can fail

`go test ./test/record` gives the checks valid records and falsified ones. A build with `-tags failpoints` also broke one rule at a time, in one run each of 45 s on nine nodes with four faults. Without a failpoint that run passed.

| Failpoint | Violations |
|---|---|
| `ignore-session-policy` | 86 of sessions |
| `keep-earlier-grants` | 1 of grants |
| `keep-earlier-policy`; `look-up-under-earlier-policy` | 50 of policies and 96 of CORS rules; 15 of policies |
| `overwrite-version` | 17 of versions, 7 of restores and 8 of expiry |
| `join-sent-relay-request` | 9 of linearizability |
| `store-plaintext-in-cached-bucket` | 53 of default encryption, which then included its removal |
| `omit-last-byte` | Nine kinds, with 18,884 of bytes |
| `commit-plaintext-under-default`, `expire-without-recheck`, `expire-retained-version`, `revoke-without-floors`, `count-writes-after-cursor` | **None.** Each removes a second defence or needs a narrow race, so the record is weak evidence for those rules; `test/mutation` covers them |

## Trials

All had 18 nodes and two gateways. The first five ran on 8 to 12 cores that other programs shared. The machine's load was 40 to 190 on 32 cores.

| Build | Load | Faults | Violations |
|---|---|---|---|
| `c1215da` | 2 min | 10 | The quota |
| `8ac67a9` | 14 min | 75 | The quota, four times, and the marker. One recovery took over 30 s while another program exhausted the memory |
| `f6d15b6` | 14 min | 70 | 637 failed requests and a recovery of 33 s, after a node returned. The median request already took 0.25 s before that, and 119 merges followed. The checker's own timer did not stall |
| `df41ef7` | 11 min | 70 | The stalled disk. The first scrub could not verify two files, because a merge blocked a shard for 5 s while a test suite ran on the same cores; the second scrub passed |
| `ee6916c` | 10 min | 66 | Failed requests for about 30 s after a zone returned from 75 s away. About 200 postponed merges ran in 40 s, and the nodes saturated their eight cores |
| `a4bd745`, on 14 cores of its own | 14 min | 90 | The new key. The run was stopped for that fix, so its histories and its availability were not checked |

I first blamed other programs for the failures on `f6d15b6`. In the fifth trial the cluster itself used all of its cores, so three trials point to merges, which do not yield to clients.
That was not fixed or repeated in isolation; the manual states it as a limit.

## Changes to the earlier record

| Change | Reason |
|---|---|
| `--shard-split-load` 300, not 150 | The flag now counts validated reads too, and a shard splits into up to eight. At 150 the map changed so often that the status was seldom healthy, which the checker needs before it damages another zone. Replicas still applied 9,717 splits in 11 minutes, against 10,002 in 14 at 150 |
| Kinds of fault are shuffled, not drawn independently | So that each occurs |
| Silently damaged nodes are scrubbed in the background | Under load, the scrub of a zone outlasted its 30 s, so all damage stayed in one zone |
| A read that may need fragments may fail while more than a zone and a node are down or damaged | Encoded data does not survive that. Five copies did |
| A drain delay of 2 s, which a stop may take in addition to its 20 s | Draining was off |

## The final run

It ran once, on `575b48c9`, and was not repeated. Of 40 promises, 39 held. The run failed, because 225 requests to healthy nodes got 503 after 4.5 s.

| Requests | Circumstances |
|---|---|
| 210 | A node was killed for a second while 228 shards merged to 59. The cluster used all 14 cores. The merges began 8 s after a zone had returned |
| 15 | Seven other episodes and one interval without a fault. In five of the episodes the number of shards also fell by about half. Up to three reads timed out early in long outages of a zone. No cause was established |

Pacing the merges is the next thing to try, and then the same command.

After all buckets were deleted, 333 MiB of extents remained. The checker excused nearly all of it, because their seals may have missed a disk that was later wiped, so the run is weak evidence that those bytes are ever freed.
