# Independent test of policies, tokens, the audit log and encryption

A tester (a model) that had not written the code read it, and then used nine real servers on loopback with a SigV4 client of its own, from `b361745` on.
**No request read or changed an object against a policy, a grant, a token or a revocation. No plaintext or key was on a disk, and no object was lost.**

## Found and fixed

| Find | Cause |
|---|---|
| During an upgrade from 0.3, `key import` of an existing ID succeeded, and the key kept its secret and wider grants. A `read-put` key was accepted too | Only an upgraded controller had the checks. The admin API now asks first |
| The audit line of a copy lost the end of its source and the version ID, from 123 CJK characters on | The limit for a key applied to percent-encoded text |
| U+0085, U+2028 and U+2029 in a key split an audit line for Python's `splitlines` | They are valid JSON unescaped |
| A PUT of a bucket's setting that changed nothing got 200 although a `Deny` had been stored while its body arrived | Only a closure checked the current policy |

## What held

| Test | Result |
|---|---|
| 68 requests, each a warm gateway's first after a `Deny`, a removed `Allow`, `set-grants` or a revocation; 10 also with the change in mid-body. Keys, sessions and presigned URLs, in all three coherence modes | 312 checks a mode. All refused except the last find, and the state never changed |
| 18 readers of one key, partly through relays, while its policy and grants alternated | All 6,511 reads inside a denied period got 403 |
| `read-put` on a versioned bucket: deletes, tags, settings, and copies onto the same key with a tag that a lifecycle rule expires | The original versions and their tags remained |
| Sessions for one prefix: neighbouring names, foreign version and upload IDs, spellings of a copy's source, markers of listings | Nothing outside the prefix |
| Each character of a token altered, mixed credentials, an expired parent, 12 invalid JWTs for a loopback issuer | All refused |
| A change during a copy of 10 s | The target's policy, the grants and a revocation stop its commit. The source's policy did not, which the manual now says |
| The audit log against 13,861 recorded changes and refusals, and a SIGTERM right after a PUT | No line missing |
| SSE-S3 and SSE-C from 0 bytes to 21 MiB, with parts, copies and restored versions: fresh, after a wrong key file on all nodes and a rotation, partly erasure-coded with a zone down, and after retiring the old key | 1,858 reads and ranges, all correct. 130 requests without the right SSE-C key got 400 |
| A search of every file for the plaintext and four keys, three times | No match; an unencrypted control object was found |
| Constant plaintexts, with a killed node and changes of the bucket | No keystream served two plaintexts in 155,000 sampled windows. Equal ciphertext can be stored twice, after a failed append |
| A rolling upgrade from 0.3 | STS, policies and encryption are refused until the last node |

The log has no line for a request that gets 400 or 501 before it is routed, for a read with a wrong SSE-C key (unless `--audit-reads`), or for a lifecycle deletion.
The changed tests of this area are as strict as before, except that `router_test.go` checked an unsupported `versionId` only on PutObject. A new test covers every operation again. The HMAC of `b361745` follows RFC 2104.

**Not tried:** a forced recovery or a restored backup, partitions and wrong clocks during a change of policy, 10,000 keys, a full audit disk, and the real catalogs.
