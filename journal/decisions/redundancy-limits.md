# Admitted limits of redundancy and of reports

**Found by** a review of the project's own records (a model). Each was run as a test and compared with the requirements. None of the fixes below was built.

| Limit | Result | Why it stays |
|---|---|---|
| A zone and two journal disks leave four voters | `TestKnownIssueZoneAndTwoJournalDisksStopTheShards` | The five lost voters may be the only ones with a write. It takes 15 voters to tolerate that, and so five nodes in each zone |
| A zone and two data disks before the fifth copy exists | `TestKnownIssueZoneAndTwoDisksBeforeTheFifthCopyLoseAnObject` | [Fixed later](fifth-copy.md). Beyond a zone and a disk. The acknowledgment would have to wait for the third zone, which may be down |
| Five of nine voters can lie in two zones | No bug | Writes must continue with a zone down, and a zone plus a disk hold at most four of the five |
| After `tyto recover` with five voters or fewer, one zone can be a majority | [Fixed later](../bugs/rebuilt-shard-commits-in-one-zone.md) | The rebuild and the controller would both have to leave a survivor out, or commits need a rule for zones beside Raft's majority. A rebuild from one zone must still serve. See [the later attempt](../bugs/rebuilt-zone-rollback.md) |
| Unread damage waits for the scrub, and a down zone's copies for 2 h | No bug: `TestObjectWithUnnoticedDamageSurvivesTheLossOfAZoneAndADisk` | Five copies cover one damaged replica besides a zone and a disk, and a third copy is made at once |
| Two directories on one disk count as two disks | `TestKnownIssueDirectoriesOfOneFileSystemCountAsSeparateDisks` | A write uses both only if fewer than two zones have two writable nodes. A refusal would stop `tyto dev`, and miss partitions of one device |
| A dishonest fsync; `--fault-injection` | No bug | A process cannot detect the first, and the second is off by default |
| A journal without a free byte refuses DELETE | [Fixed later](ballast.md) | A deletion must be logged. Replicas leave the journal its reserve, but its own growth and other programs do not |
| Nothing names the objects of a lost block, or the writes of a divergence | [Fixed later](naming-lost-objects.md) | It needed a new command |
| A scrub does not count damage behind a read that timed out | [Fixed later](../bugs/scrub-misses-damage-behind-timeout.md) | The unit is rewritten unread, so it is intact afterwards. Counting every timeout reported damage after each pause |
| `healthy` with a failed disk that has been repaired around | No bug | It means nine voters and five copies, and the status lists the disk |

A second look at the fifth copy found no small fix, and built none. Sending it at once only narrows the window. Waiting for it while its zone is reachable
puts every write behind a fifth disk, needs a timeout for a slow one, and leaves the window open after that timeout.
