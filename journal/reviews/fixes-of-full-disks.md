# Independent test of the ballast

A tester (a model) ran 2942acc5. Two of its scripts left their disk filler running after its file system was unmounted, which exhausted the machine's memory.
The filler now refuses file systems over 1 GiB. A harness that fills disks needs such a limit.

## Finds

| Directory | Result |
|---|---|
| `ballast-drains-on-xfs` | Every request gets 503 on XFS while another program keeps filling it; ext4 passes |
| `deletions-stop-journals-that-filled-their-disks` | Every request gets 503 on disks of 24 MiB; on 64 MiB two stores fail |
| `upgrade-of-full-cluster-takes-the-reserve` | A node that returns to 0.4 has no free byte |

## Reruns

| Script | Verdict |
|---|---|
| `full-disks-refuse-delete` | absent |
| `merge-marks-replaced-store-diverged` | absent; an earlier run, during the memory shortage, gave ERROR |
| `lost-journal-disk-stops-reclamation` | SHOWS: dcb14078 changes only the status, by decision |
| `idle-sweep-aborts-upload-under-new-rule`, `writes-skip-fifth-copy-after-zone-recovers`, `rewritten-extent-reported-as-unreadable`, `restore-over-original-skips-lost-objects` | absent |
| `decommission-advises-deleting-recoverable-objects` | absent on a real disk, judged from its output. On tmpfs, ERROR twice before the trigger |

## Recorded loads

One run each of ext4 at `ENOSPC`, XFS at `ENOSPC`, and moves of all nine stores, with kills of single nodes and of all nodes.
No read was wrong, and each read-back of 469 to 480 keys matched. Each key had one writer.
On ext4 no request got 503. With moves, two PUTs did, after space was freed. To trigger the moves, the script truncates the ballast.

## The replaced test

`ballast_test.go` asserts more than the old test: reads, a listing, 1,200 deletions, a restart and resumed writes.
Its fault differs, for a valid reason: `SetFull` refuses writes whatever is released.
It is less strict in one respect: the old known issue also covered journals that fill their own disks. The new tests model that only with a foreign file, and the case still fails.

## Leads

- A restore with `cp -a --sparse=always` leaves a ballast with a length and no blocks. That showed in 4 of 4 runs, but caused an outage in only one; the log's old segments seem to refill it. Plain `cp -a` within one XFS also copies an allocated file as a hole. Compare `st_blocks` at the start.
- Nine nodes on one full file system, upgraded from 0.4: the first ballasts take all free space, and stores without one fail. One of two runs had an outage. The control with 0.4 had one too, so this is no regression that I could show.
- 466e237f, by reading only: the claim publishes early what the merge publishes after its flush, so I see no divergence that it hides. I ran no real divergence.
- I only read the commits for the last five scripts, and saw no omission. 82d8cb6d changes a test helper, of which I read only the description.
- Not tried: `tyto dev` itself, a move with a zone down, exhausted inodes, and versioned buckets, whose delete markers grow a full journal.
