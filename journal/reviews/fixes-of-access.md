# Independent test of the fixes to policies, web identity keys, the audit log and response headers

Model-written. Commits 964949ba, efcb13ad and c14ef671, built at 354f7e43, on nine `tyto server` processes. No node was killed under load, and nothing was checked against Amazon S3.

## Finds

Both are regressions of 964949ba. Each showed in 2 of 2 runs, and was absent in its control and on release 0.4.

| Directory | Result |
|---|---|
| `non-ascii-headers-fail-sync` | Tyto refuses the RFC 2047 metadata that it returns, from about 1,260 bytes, so `sync-bucket.py`, `mc mirror -a` and `rclone copy -M` cannot copy the object. A migration from a store that returns raw bytes fails for every object with a non-ASCII header |
| `owner-full-control-policy-allows-no-put` | The S3 user guide's `Allow` of `s3:PutObject` with the ACL `bucket-owner-full-control` allows no write. Editions of the guide differ |

## The goals of the fixes

| Point | Seen |
|---|---|
| Each script is absent | Yes: 6 of 6 of group D, one run each |
| An accepted policy is enforced | Yes for public reports 2 and 3, and specifications 3 and 6. Exceptions are under "Smaller observations" |
| Stored policies keep parsing | Yes: five policies of 0.4, with one node upgraded and with all. Four of them give other answers; see below |
| The actions of S3 | Yes for public report 6 and the rows of specification 7 on actions. See the second find |
| No answer from replaced settings | Yes. In 40 s with 241 changes of the target's policy, and changes of the source's: 928 DeleteObjects, 763 copies and part copies, and 76 completions. The checker found no escape, wrong refusal, second marker or wrong version ID |
| K20 | Yes. A long copy did not commit after a `Deny` on its source, on either side's tags, or narrowed grants. A long part copy did not after a `Deny` on its source |
| Encryption leaks nothing | Specification 2: yes. K25: yes for a completion. K23: no clear secret in a new cluster. After an upgrade, a secret of 0.4 was still in journal files 10 s later, as the manual says |
| K22 | Yes for anonymous requests: a flood added 64.0 MiB, and a later PUT had its line |
| Responses | Yes for public reports 4 and 5. Of 60 copies with slow disks, 58 were long and succeeded; their headers were right. The other two got 503 at the 4.5 s deadline. Report 7: the headers are ASCII; Polars was not run. See the first find |
| Other items | Public report 1 and specifications 4 and 5: yes. Specification 7: yes, except that the issuer without `kid` was not run |
| A line in CHANGELOG.md for each new refusal | **No.** "Unreleased" has none at 354f7e43 |
| Failing test and journal file | The commits have both. The tests were not run without the fixes |

`tyto restore` and a self-copy kept 1,800 bytes of non-ASCII metadata, with no double encoding. Multipart SSE-C uploads worked with the AWS CLI, `mc` and rclone.
So did writes of those three with a session policy shaped like a catalog's. s5cmd did not accept the test certificate, so it has no result.

## Changed tests

By reading, all are as strict as before. `test/record/encryption.go` and `test_encryption.py` replace one exact answer (400) with another (403), as specification 7 asks; N4 in PROMISES.md still says 400.
`permissions_test.go` splits one row into three. `roles_test.go` keeps every assertion. The other changes add cases.

## Smaller observations

Each was seen once, and has no script.

- **Stored policies change their effect at the upgrade,** although journal/decisions/policy-validation.md says "A stored policy keeps its meaning until it is stored again". These went from 2xx to 403:
  - A plain DELETE in a bucket without versioning, under a `Deny` of `s3:DeleteObjectVersion`. The manual describes this.
  - The same DELETE under a `Deny` of `s3:DeleteObject*` if `s3:versionid` is present, although the request has no version ID.
  - GetObjectAttributes, a copy of a tagged object and a PUT with an ACL, under an `Allow` of get, put, delete and list.
- Under a `Deny` of only `s3:DeleteObjectTagging`, a self-copy with the tagging directive `REPLACE` removes the tags. The manual requires only `s3:PutObjectTagging` for it.
- Of 37 policies, most shaped like Amazon's examples, 32 were accepted. Four refusals follow the manual, among them the common `StringNotLike` of `aws:userid` with `ID` and `ID:*`.
  The fifth is wrong: `StringEqualsIgnoreCase` and `StringNotEquals` of `s3:prefix`, both with `Secret/`, is said to "hold for no request", but `secret/` satisfies both.
- Accepted, although they cannot match: `NotPrincipal` of a key with `aws:userid` equal to it, and `StringEquals` of `aws:Referer` with an empty value.
- GetObjectAcl returns no version ID.

## Leads

- One DeleteObjectTagging of an object from before versioning returned no version ID, without a concurrent write, seconds after the cluster's start. It did not repeat in over 800 tries, two of them on new clusters.
- A blocked audit log now stops lifecycle sweeps without a limit, by reading. Does the status say so?
- Not run: specification 1, K18, a self-copy over 5 GiB, the rotation and loss of a master key, an issuer's outage, and the real catalogs.
