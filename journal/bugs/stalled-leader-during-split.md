# A leader whose disk stalled during a split kept the shard

**Found by** an independent tester of the core (a model).

**Symptom.** Both halves were unavailable for as long as the stall lasted, with eight healthy voters.

**Cause.** A split closes the replica's handle, and then flushes. A handover needs the handle, so none started, and heartbeats need no disk, so
no follower campaigned.

**Fix.** A leader without a handle resigns if its disk is stalled and a successor exists. That covers a merge and a freeze too, which close the same
handle. A closed handle alone is no reason, or every split would cause an election.

**Cost.** None without a stall.

**Test.** `TestLeaderWhoseDiskStallsDuringARangeChangeResigns`: the split failed 5 of 5 runs before. The absorption passed before as well, and stays as a
guard. A third case, a stall before a freeze, was dropped: in most runs the merge blocked in its first read, and froze nothing.
