# Storage classes, bucket tags, CORS and access settings

## Problem

A trial migration found that `rclone copy -M` failed on any object of another storage class, and that OpenTofu applied 2 of 9 resources. Most of the refused
requests asked for what Tyto does anyway. The rule for the fix was that no response may acknowledge a protection or a grant that is not enforced.

## Storage classes

A listing must return the class, but the leader cuts each record after its first four fields.

| Option | Verdict |
|---|---|
| A new field of the record | The low numbers are taken, so each listing would step over all fields of every record. A copy onto itself would need a new command. Not built. |
| A 17th byte of the MD5 field | It is in the summary, but every comparison of ETags would have to know it. Not built. |
| **The first stored header** | Chosen. GET, HEAD, uploads, versions and copies onto themselves carry it without a change to the state machine. A `STANDARD` record does not grow. |

The listing looks at the start of the headers. That costs 38 to 67 ns for each entry, beside 71 to 73 ns for cutting the summary (a microbenchmark, three runs on an overloaded machine).
The main job was not timed. A shard inserts `is_date_shared` before the headers, so the search cannot stop at the first higher field number.

A copy does not inherit the class, as in S3. `tyto restore` restores by copying, so it now sends the class; without that, it would have found the same difference in every run.

## Access settings

- **The public access block** is stored, because Terraform compares it. Three of its settings hold in any case. Storing `BlockPublicPolicy` without enforcing it was rejected:
  `"Principal": "*"` opens a bucket to every team's key, which is what the setting is meant to prevent. The check runs inside the change of the configuration, so it cannot race the block.
  GetBucketPolicyStatus used to report no policy as public, and now uses the same definition.
- **Ownership controls** are stored too, including their absence, which the provider reads back after a deletion. With one owner, all three values are true.
- **Tags in CreateBucket** are part of the row's creation. A repeated creation succeeds in `us-east-1`, which would have acknowledged tags without storing them, so it is a 409 if they differ.
- **S3 Control.** With an account ID, AWS provider 6.46 manages tags through that API, under the host name `000000000000.HOST`. The first trial had `skip_requesting_account_id` and never called it.
  A second, with the cluster as the HTTP proxy for that name, used all three calls and planned no change.

## CORS

Gateways cache buckets, and only a shard's reply shows that an entry is outdated.

| Option | Verdict |
|---|---|
| Always the cached rules | A node that gets only preflights would keep deleted rules for ever. |
| Read the bucket for each request with `Origin` | Correct, but it doubles the calls of a query engine in a browser. |
| **The cached rules for a success, a read for a preflight or a 4xx** | Chosen. The policy check has already confirmed that entry. A 5xx uses the cached rules, so that it does not wait for the cluster twice. |

These reads precede authentication, so a node runs at most 64, and an absent bucket gets the same 403 as a refused origin. A request without `Origin` pays one search of its headers.
In headless Chromium, a presigned PUT, a suffix range and a 404 were readable from another origin with a rule, and all three were blocked without one.

## The API model

A list of field names would not notice a known name in a new operation, so `api_model.txt` lists each type. A test also sends every input field that is a single value, and compares the 501s with the list.
Documents and responses are classified from reading the code. The review found three refused headers that ask for nothing (`x-amz-confirm-remove-self-bucket-access`, `x-amz-bucket-namespace: global`,
`x-amz-skip-destination-validation`), and the missing abort headers of uploads.

With `service/s3` 1.119.10 in place of the pinned 1.116.1, the test failed for three new operations and no new field: GetPart, and the Get and Put of a default storage class. All three get 501.
The pin stayed, because that version also replaces the SDK core under every fault test. boto3 1.43.107 and the JavaScript SDK 3.1205.0 passed a script of the common operations with their default headers.

## ceph/s3-tests

| Build | Passes of 886 |
|---|---|
| With the settings above | 445. Two lifecycle cases failed while the machine was out of memory, and passed alone |
| A denial precedes the refusal of a header; values and ACL users that S3 would refuse too get its 400 | 460 |
| A gateway forgets a bucket that it has configured | 461 |

The last step came from a case that expected 403 and got 400: the node still had the earlier policy, and the request failed before it reached a shard. Another node can still answer so.
In each of the last two runs, one lifecycle case lost its race with the sweep. The 16 gained cases are error codes and timing, not features.

**Not built: browser POST uploads,** which have 33 failing cases. Their forms are signed with Signature Version 2, so passing them means adding HMAC-SHA1 authentication for the sake of a count.
