# Independent test of the fixes to restores

A tester (a model) ran 648bd820 and 6edb7f3f. The machine was overloaded, so times are upper bounds. A reboot is SIGKILL and deletion of the markers; unsynced writes were not dropped.

## Finds

| directory | result | runs |
|---|---|---|
| `restore-across-merge-leaves-keys-without-leader` | With all nodes started within 0.5 s, the two sides of a merge choose different histories, and the left range has no leader | 4 of 4; control and 8b3806e7 pass |
| `recovered-bucket-ignores-deny` | A key reads deleted objects that their policy always denied. The manual admits the missing policy | 2 of 2; control and 8b3806e7 pass |
| `five-dead-former-voters-stop-reboot` | With five dead former voters, a reboot stops every shard although its nine voters run (A18). The manual admits it | 2 of 2; control and 8b3806e7 pass |

## Without a find

- `reboot_record.py`, 15 nodes: nine rounds of kills, voter moves, splits, merges and a reboot of all, two with an erased journal. No wrong answer in 2,918 acknowledged PUTs and 3,959 successful GETs, and no divergence. The status became healthy, and the scrub passed.
- The same during an upgrade from 8b3806e7: five reboots, with 12, 9, 6, 3 and 0 old nodes. No error.
- Both created and deleted buckets with racing PUTs and uploads (74 deletions in the first). No `recovered-ID` appeared.
- `restore_record.py`: six restores with splits or merges, in four orders of starts, under load and with a further reboot. No wrong answer. One showed the first find, and one had a leaderless shard at its end while the cores were starved. Two more were starved and are not counted.

## Review

| subject | verdict |
|---|---|
| Port of `restore-leaves-undeletable-lost-objects` | Same trigger and verdict. Shows on 8b3806e7, and is absent now |
| Port of `restore-across-split-needs-forced-recovery` | Same trigger, but it is absent on 8b3806e7 too: it runs the forced recovery that the find objected to. It tests the new procedure, and shows no fix of the server |
| Ports of `restore-across-voter-moves-forks-shards` | By reading: same trigger and verdict expression, with checks of 20 and 10 s in place of 45 s. They add to the original, and cannot replace it. `repro-set-aside` gives ERROR, not SHOWS, if the status stays unhealthy. Neither was run |
| `TestMergeRemovesNoReplicaWhoseLogIsUnapplied` | As strict: the assertions are unchanged. It passes 5 of 5, and fails 10 of 10 under `remove-merged-replica-before-apply` with "the replica was removed" |

## Leads

- After the first find's forced recovery, 2 of 3 runs still gave 503 after 20 s. Possibly routers keep the merged shard's range.
- Two reboots with all nodes present took 16 and 21 s, where A18 says 2 s. The load may explain it.
- By reading: a poll during a replica's replay of its log can set `isAbsorbed` for good, if a diverged history has absorbed that shard.
- By reading: a rebuild clears the former voters, but fences only the present ones.
- Not run: a reboot after a finished decommission, loss of unsynced writes, nine moved voters, and the record check with thousands of buckets.
