# A copy with its own seed and seeds of the original replaces its stopped original (a limit)

**Found by** an independent tester (a model), in a review of the [check of callers' seeds](restored-copy-joins-original.md).

**Symptom.** a3 was stopped, and its copy started in isolation with `--join copy-a3,b1,c1`. Once connected, it was registered as a3, and the original exited with 78.
The manual said that a copy with `join` addresses of its own is refused.

**Cause.** One known seed admits a caller that no controller has registered at its address.

**Why no check can fix it.** A seed that is restored onto a new machine has the same disks, token and flags, and its former process is silent too. It must be admitted:
addresses may change if the `join` lists share one node. Requiring all seeds would refuse the move of `TestAllAddressesChangeWithJoinListsThatShareOneNode`.
Likewise, a copy of two zones that lists a seed of the third presents what [two moved zones](common-seed-refuses-moved-members.md) present.
Only the operator knows whether the original will return, and can say so with another token.

**Change.** The README's known issue and docs/deployment.md now state the real condition: any `join` address of the original cluster.

**Test.** `TestLimitCopyWithTheOriginalJoinListCountsAsAMove` has a case for the mixed list, and one for two zones.
