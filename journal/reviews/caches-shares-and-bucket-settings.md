# Independent test of the caches, the memory shares and the bucket settings

A tester (a model) that had not written the code read the changes since `c1215da` and ran 9 or 15 real servers on four cores of an
overloaded machine, with disks in memory. **No acknowledged write was lost, no answer was wrong, and no key or tag leaked.**
The builds were from `a2ad3788` to `bae4cba5`. Each row is one run.

The client compared every body with the bytes of its write ID, and every read of an overwritten key with the last acknowledged write.
Sizes lay at and beside the limits of chunks, blocks and segments. Three quarters of the objects had SSE-S3, except in the upgrade and on
the filling disks. Caches had 16 or 32 MiB.

## Finds

| Find | Evidence | Outcome |
|---|---|---|
| `tyto fault restart` could not start a node in a running `tyto dev` cluster of 0.3 whose binary was replaced | 9 of 9 nodes exited, because only `tyto dev` creates `master.key`. None did with the command of 0.3. | Fixed in `ee6916c8`: `TestNodeRestartsInADirectoryWithoutAMasterKey` |
| Retained sources of compaction are deleted about 40 s after a disk has less than 20% free | Overwrites filled 20% of nine 220 MiB disks in 15 s, and 161 of 4,711 PUTs got 507, all within one half minute. `c1215da` refused 0 of 4,693, and `--snapshot-window 0` 0 of 2,366. | Not changed, and stated in the manual. The map's report of the space and the next pass take that long, and filling a fifth of real disks takes far longer. |

## What held

| Target | Trial | Result |
|---|---|---|
| Partial sums and decodes | Code 6+6 with a zone killed, then a node paused, then a disk corrupted | 17,262 reads right, one 503 |
| Rebuilds from partial sums | Four disks replaced while a source was slow, one paused and one killed. Then another zone and two disks failed, so that the rebuilt fragments were needed. | 4,495 reads right, no 503 |
| Pooled plaintext | Clients that pipelined 200 ranges and read nothing for 3 s, beside uploads that paused | All bytes right |
| Cache of plaintext, storage classes | 1,335 random PUTs, copies, copies to the same key, multipart uploads and changes of tags on six keys, each with six reads and two listings | Equal to a model |
| Slots under overload | 3,000 clients on two nodes, with a zone killed and a node paused | 19% got 503, none a timeout or an old version; no 503 right afterwards |
| Memory shares | `tyto_memory_share_used_bytes` after the faults above, with limits of 300 and 400 MiB | All back at 0 |
| Races | A build with `-race`, 3 minutes of that load with a zone killed | No report |
| Lost objects | 17 of 50 versions damaged in every copy; keys with markup, line breaks and escapes | `tyto lost` named exactly those. The user `console` saw no key on ten paths. Deleting them ended the finding. |
| CORS and bucket tags | 12 changes, each followed by allowed, refused and unsigned requests on random nodes | No outdated answer |
| Public access block | 11 policies that try to admit every key: lists of principals, variables, `Null`, mapped IPv4 | All refused |
| Grants and policies | Five kinds of grant on nine operations for settings; tags in a GET right after a `Deny`; a `Deny` of one class | As documented |
| Quota | Set and lifted while all 15 nodes had cached the bucket | All refused, then all accepted |
| Headers and routes | 9,316 random combinations of method, path, query and headers | No 500 and no closed connection |
| Rolling upgrade from `5292a6e` | Under load, with the new settings and classes tried at three stages | No 503. They got 400 until the last node was upgraded. |
| Data of `c1215da` | Replicated and encrypted objects opened, then encoded | All right |
| Compaction in steps of 64 frames | 5,000 small objects read during 27,434 overwrites, while 19 MiB were moved and 33 extents deleted | 199,073 reads right |

## False alarms, and gaps

Two clients that started in the same second shared a key prefix, and reported each other's writes as stale. With distinct prefixes the same
faults gave no report.

Not tried: the console in a browser (its scripts assign no HTML), diverged nodes in `tyto lost`, SSE-C, power loss, and fragments that
`c1215da` had encoded. No metric counts partial sums, so their use is inferred from the code, the lengths and the faults.
