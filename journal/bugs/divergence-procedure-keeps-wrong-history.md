# The procedure for the returning history kept the serving one

**Found** by an independent tester (a model). One voter had diverged. After the steps of the manual, GET still returned the serving value.

**Cause.** The steps assumed that a whole zone diverges. The voter's two neighbors stayed, and one of them became the origin of the rebuild.

**Fix.** The [procedure](../../docs/operations.md#diverged-replicas) rebuilds while only the named nodes run, and then replaces the other side's stores one at a time.

| attempt | result |
|---|---|
| Set aside all other stores at once | Not tried on more than nine nodes, where it leaves no replica of a shard that the named nodes lack. |
| Rebuild from the named node, on twelve nodes | A spare had replaced its voter, so it was no survivor. A diverged replica now is one, if no voter is reachable. That needs `--accept-data-loss`. |
| The same, with that change | In one run no node found the root shard's leader. Routers asked only the listed voters, so after a second they now also ask a random node. |
| The same with real processes | The former voters restarted and led for 0.8 s, until they got the new map. Compaction could have asked them which bytes are dead. The origin of a rebuild from a minority now polls the former voters, which stops them before their first election. It forgets them if it restarts. |
| Replace the nodes of one `tyto status` | A diverged node is not always named at first. The procedure repeats the command. |

**Cost.** One field in a survey, and five more probes a second from each node while the root shard does not answer. The origin polls each former voter twice a second until its replica or store is gone. A rebuilt shard can have one voter for some minutes.

**Limit.** In two early runs of the test, the bytes of a lost PUT were gone before the procedure ended, which the manual allows. The test therefore loses a DELETE.
On twelve real nodes, the PUT was readable after the rebuild, and its extent was deleted within three minutes in two of three runs.
The likely cause is a reference scan of the abandoned history, whose result stays in the extent's row.
Compaction now checks readable frames again despite that result (`TestLiveFrameIsMovedAlthoughAnEarlierScanFoundNoReference`), which costs one read of such an extent.
Of three further runs, one kept the PUT. In two, its extent was already deleted at the first read after the rebuild.
A scrub [reports that loss](reclaimed-extent-is-not-reported.md).

**Tests.** `TestOperatorKeepsTheHistoryOfOneReturningVoter`, `TestOperatorKeepsTheHistoryOfAReturningZone`, `TestFormerVotersElectNoLeaderAfterARebuildFromADivergedReplica` and `TestCallFindsARootShardWithNoneOfItsListedVoters`.
With real processes the steps brought back a lost PUT on nine nodes (two runs), and its record on twelve with a replaced voter.
