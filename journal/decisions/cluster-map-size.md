# The size of the cluster map

## Problem

The map was one row, written by one command of at most 8 MiB. With 1,024-byte keys, 7,400 shards take 15.4 MB. From then
on no change commits: no registration, access key or epoch. Three more limits followed from reading the code. A whole map
travelled in one frame of at most 64 MiB, on Raft's connection and within a timeout of 1 to 3 s. The reports for `tyto status`
held every descriptor twice. And every disk rewrote the whole map after each change.

## Options

| Option | Verdict |
|---|---|
| Compress, omit end keys, shorten split keys | A constant factor that the users' keys decide |
| One row per entry, with a multi-row command | A new journal command, and the conversion or a rebuilt root is again one large command |
| A log of deltas with chunked checkpoints | Two formats, periodic full rewrites, and a third mechanism for transfers |
| Pages named by their hash, and a manifest | Chosen. Storage and transfer share it, and it needs only the existing row swap |

Page boundaries come from the entries' IDs. With boundaries by count, one insertion would shift every later page.
A split in that 15.4 MB map writes 81 KB to the root shard (`TestSplitRewritesAFractionOfTheStoredMap`). The manifest
takes 34 bytes per page, so one command holds that of about 7 million shards.

## Cases that shaped it

- **Delayed deletion.** A page with the same content can be needed again while a deposed controller's deletion of it is
  pending. Row versions order the two; see `storedMap`.
- **Rebuilt root.** The surviving rows are a prefix of the log, so their manifest has its pages. The controller keeps no
  state about stored pages: each change lists them, and writes any that is missing.
- **Mixed versions.** The first plan was to use pages only once every node has protocol version 2. But the map records
  those versions, so a cluster that is already at the limit could never get there. An oversized map is paged at once, and
  a version 1 controller, which could not have written it either, fails to decode the row.
- **A map that changes during a transfer.** The source keeps no old pages. It answers with its new manifest, and the
  receiver keeps the pages that it has.
- **The router.** A run with `-map-shards 62000` spent 60% of its CPU time in `loadDirectory`, which copied the route
  table for each new shard. It now copies the table once per map.

## Tests

`TestLargeMapIsCommittedDistributedAndReloaded` reports 7,400 descriptors to a running cluster, adds a gateway, and restarts
every node without its copy of the map. Those shards have no replicas. `TestMapLargerThanAFrameIsTransferredWhileItChanges`
transfers 62,000.
