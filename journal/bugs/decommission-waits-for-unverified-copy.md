# A decommission waited for ever where it should have been refused

**Found by** a developer (a model): `TestDecommissionRefusesADownNodeWithTheOnlyCopy` failed in 6 of 100 runs.

**Cause.** In those runs the extent was sealed while the nodes stopped, so the down node's replica was listed as unverified. Such a replica kept the node from
being removed, but did not count as a possible last copy, so the command gave no reason.

**Fix.** If no intact replica is reachable, every needed replica of a down node counts.

**Cost.** The command is also refused if that replica is in fact damaged. It waited before.

**Test.** `TestUnverifiedReplicaOfADownNodeMayBeTheOnlyCopy`. The first test then passed 120 of 120 runs.
