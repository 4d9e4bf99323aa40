# Downloads that outlast their version

An evacuated extent was deleted after 10 s, whoever was reading it. With `curl` against `tyto dev`, a GET of 60 MiB
read at 1 MiB/s ended after 54 MiB when its key was overwritten, and after 55 MiB when the key and the bucket were deleted.
With the changes below, both finished with the right MD5. There were four causes.

## The extents were deleted

| Option | Verdict |
|---|---|
| A longer delay | No delay covers every download, and all garbage pays for it. |
| Disks remember recent reads | They cannot know the extents that a download reaches in an hour. |
| Leases in the extent rows | A download of 5 TiB renews 20,000 rows, and each renewal fails the compare-and-set of a running repair. |
| Leases in the memory of the table's leaders | Every long download sends messages, although few versions are replaced during one. Each election and split must wait for a lease period, and a former leader still deletes. |
| Pins in the gateway's memory, which the deleting node polls | Chosen. A GET sends nothing, and a change of leader has no state to lose. |

No record references an evacuated extent, so a node that has no pin on it never will, and is not asked again. One call
covers all waiting extents. A leader polls at most 50 nodes a second, so by calculation a round takes 2.4 s on 120 nodes and
20 s on 1,000, and a node receives at most about 50 polls a second even if every node leads a shard of the table.

The costs: a node that stops answering delays all deletions by up to a minute, because nobody knows its pins. A download
also pins the old extents of a current version that compaction has moved, since that version can still be replaced.

## The layout rows were replaced

A download loaded the locations of 4 GiB at a time, and an overwrite replaces those rows. Keeping them by write ID would
change the state machine and the stored format, and need pins of their own. A download now loads its whole range before it
responds, and keeps all windows but one encoded. A range of up to 4 GiB makes the same calls as before.

## One failed fetch ended the response

A wait of 4.5 s, an overloaded disk, or a read-ahead that had failed long before a slow client reached it, aborted the
response. Such a fetch is now repeated for 30 s. The first version would have delayed a node's shutdown by that time.

## A slow client looked stalled

The documented minimum was 256 KiB in 30 s. But Linux wakes a blocked writer only when a third of its send buffer is free. On
loopback, a client that read 20 KiB/s of an unchanged object of 24 MiB was cut off, and received 5.4 MiB. After a timeout the
server now tries the write once more, and continues if the socket has taken 4 KiB, as for uploads. The same client then finished.
`TCP_NOTSENT_LOWAT` or a small send buffer would also wake the writer, but would affect fast transfers too; neither was measured.

That still cut off clients that read 0.5 to 2 KiB/s. Their kernel reopens its window only after about 128 KiB have been read, so the server sees no byte for minutes.
No signal tells such a client from one that has stopped reading. A longer timeout for all would let the downloads of lost machines hold the read budget as long.
`TCP_INFO` does tell those apart: a lost peer has repeated retransmissions or unanswered window probes. So only a live peer with a closed window gets 32 timeouts, which is one step at the minimum rate.

Tests: `TestDownloadOutlastsItsBucketTheTableLeaderAndItsDisks`, `TestBodyOfSeveralWindowsNeedsNoLayoutRowsAfterItBegins`,
`TestBodyResumesAfterAnOutage`, `TestWriteTimesOutOnlyWithoutProgress`.
The first of these failed with `-race -cpu 1`. It expected the first extent to be freed after the first segment, but one
batch had put two segments there, so the pin was rightly kept. It now reads through the last segment of that extent.
