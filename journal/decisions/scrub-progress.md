# Scrub keeps its progress

Found by reading. A pass visited the replicas in random order, and started over at each restart. A node that restarts daily with a period of 14 days
leaves (13/14)^14, or 35%, of its replicas unverified in a period, and nothing showed it. The journal's first scrub came 30 to 60 minutes after a start, so a store that restarted
more often was never scrubbed.

| Option | Verdict |
|---|---|
| A time in each row of the extent table | One Raft write for each replica and pass |
| A time for each file | An exact age, but one more write for each replica, and a read of all of them at each start |
| A position for each disk, in the order of IDs | Chosen: one small file, written at most every 5 s within a pass, and at its end |

The exported age is therefore an upper bound: the time since the last complete pass started. It reaches two periods when scrub is on time.
A pass that could not look up or verify a replica does not lower it; otherwise an outage of the table would look like a fast pass.
Such a pass still ends, so that one bad replica cannot stop the scrub of the others.

The file lies on the disk that it describes, so it is rolled back or replaced with the data. The release ignores it.
