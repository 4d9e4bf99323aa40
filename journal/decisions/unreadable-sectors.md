# An unreadable sector is damage to one file

Every I/O error failed its disk. That is right for a write or a sync, after which the kernel may have dropped pages. For a read it turned one latent
sector into the loss of a disk, most likely during a repair, which reads the most. `TestUnreadableSectorLeavesOtherFilesReadable` showed it.

| Question | Options | Choice |
|---|---|---|
| What does the read of a replica return? | A new status would lose the other blocks of a range of up to 4 MiB, and the release's gateways would not report it as damage. Zeros verify as padding, so that sector would never be rewritten. | Read again by sector, and substitute random bytes. The checksums then reject exactly the damaged blocks, as for any corruption. |
| How is a dead disk found? | A threshold of errors needs tuning, and a hot object in a bad sector would cross it. | After an error, read the labels from the medium; if one is damaged, rewrite both and read them back. |
| What if no other copy has the block? | Repair copies a lost unit as it is, which here would write the random bytes over a sector that may become readable. | That replica's restore stops with "unavailable". "Corrupt" would let a seal cut the extent there. |

The journal treats the error as corruption, so an unreadable last log frame is never taken for a torn write. An error in a directory or an inode still fails the disk:
the file system is damaged, and the file can be neither rewritten nor removed.

The tests inject the errors into memory disks and a wrapped file system. No real bad sector was tested. A drive that retries one read for 30 s still counts as stalled.

## Both labels at a start

A running node rewrites both labels from memory. At a start nothing else says whose disk it is, so the disk fails, and its copies are rebuilt
(`TestDiskThatStartsWithoutAReadableLabelFailsAndIsRebuilt`). The saved map names only the cluster, and paths can be swapped.
A guessed or new label on another node's disk would let the orphan check delete its replicas.
