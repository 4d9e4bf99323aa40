# A delayed read grant was accepted after a resigned leader's snapshot

**Found by** a review of the read leases, and reproduced by an independent tester (a model) in a unit test that injects the three events.
Signals cannot time them on real processes.

**Symptom.** One follower returned the new version, and then an isolated roster member returned the old one.

**Cause.** A leader that resigns applies its unreleased entries, so its snapshot holds a write that a lease holder lacks. Installing the snapshot
ended the receiver's lease but kept its nonce, so a grant that it had requested earlier still gave it a lease.

**Fix.** A replica draws a new nonce when it installs a snapshot. A grant for the new nonce needs a round that a majority confirms afterwards.

**Cost.** The leader ends a lease early only for a matching nonce, so that follower gets no new lease for up to 800 ms.

**Test.** `TestSnapshotOfAResignedLeaderShowsNoUnreleasedWrite` failed 5 of 5 runs before, and passed 100 of 100 after.
