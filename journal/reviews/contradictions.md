# Twenty contradictions in the documents

An independent reviewer (a model) compared the manual, the command help and `deploy/` of release `b42705b`.

| | Contradiction | Resolution |
|---|---|---|
| 1 | The README promised freshness without its conditions | Code: the default mode needs no clock. The README's limits name the other modes and the rollback |
| 2 | A loss was said to need two zones, but a zone and two nodes sufficed | Code: a shard outwaits at most one voter. Both pages state the remaining case |
| 3 | That loss needed 15 s of absence, or 4 s | The guarantees give both: 4 s apply only to a voter that another shard has just outwaited |
| 4 | The wait after a restart began at five restarts, or at two | Code: the marker. One table in the guarantees has every case. The changelog's entry for `b42705b` is corrected |
| 5 | Restarts with a zone down were both forbidden and promised | Code: processes may restart. The manual warns of reboots |
| 6 | I9 required two nodes, and placement allowed two disks of one | I9 says two disks, as the durability promise does |
| 7 | A partial partition meant waiting, or 503 | The guarantees link to the limit on waiting requests |
| 8 | 503 within 5 s, but an upload can wait longer | The guarantee names streamed uploads, whose time includes their transfer |
| 9 | `recover --confirm` promised every write, except after a rollback | Code: it refuses without proof |
| 10 | `recover` was for a majority "lost for good", or one that "will not return soon" | The help and the manual say the latter |
| 11 | The read-only console's password could create keys | Code: a separate, read-only password |
| 12 | Most alerts had no procedure | `docs/alerts.md` has one for each |
| 13 | A shard "stops with 4" voters, but also with five | The alert says that a restart can need more |
| 14 | SIGTERM finishes requests, but has 10 s | The manual states the 10 s |
| 15 | A rolling restart fails no request, but did with 120 nodes on one machine | The guarantee names stalled machines |
| 16 | A gap in invalidations ended a session, or cost nothing | I8 says that later messages wait until the gap is filled |
| 17 | Key expiry was missing from the uses of wall clocks | It is listed |
| 18 | Compaction yields to clients, but has a floor | The architecture names the floor |
| 19 | Absent features give `NotImplemented`, but reads of them do not | The README says "requests to set or use them" |
| 20 | The admin port belongs on loopback, but Kubernetes opens it | The probes need it. The manifest and the security page say how to protect it |
