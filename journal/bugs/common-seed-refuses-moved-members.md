# A seed that missed a change of addresses refused the moved members

**Found by** an independent tester (a model), in a review of the [check of callers' seeds](restored-copy-joins-original.md).

**Symptom.** Zones a and b moved, with `--join NEW_A1,NEW_B1,c1`, while zone c was down. Zone c started with its old list and never rejoined, even after a restart of all nodes.

**Causes.**
- A regression: c1 required all seeds of a registered caller to be known, and only those callers had the map that lists them.
- An older defect: only nodes without a controller sent discovery requests. While zones a and b had one, nobody told c1 of the newer map.

**Fix.** The controller also invites seeds that are down. A seed that has missed heartbeats for five rounds of discovery checks the sender like any caller, and asks it for the map.
In that state it admits a caller that has it as a seed, unless the caller's map lists it elsewhere, as a map with a copy of it does. That admission is not cached.

Two leads of the same review were confirmed by tests, and fixed:
- A later process at a verified address skipped the check. The cache now includes the incarnation. A probe that times out still leaves a verified address connected until the next check.
- Any seed of an older release counted as known. It must now advertise a known address; protocol version 1 advertises none, and still counts.

**Rejected.** Discovery requests from the controller to its seeds: the controller of a copy could then install its map on a node that has a controller.

**Cost.** Such a zone rejoins 5 to 10 s late. A moved caller is probed every second until the map lists it. A copy of two zones that lists a seed of the third is
[admitted while that seed has no controller](copy-with-mixed-seeds-replaces-original.md).

**Tests.** `TestZoneThatMissedAChangeOfAddressesRejoinsThroughItsSeed`, `TestLaterProcessAtAVerifiedAddressIsChecked` and `TestSeedWithoutTheProbeMethodIsKnownByItsAdvertisedAddress` fail without the fix.
`TestSeedWithAControllerRefusesACopyThatListsIt` and `TestZoneWithoutAControllerRefusesACopyThatHasReplacedItsSeed` cover the limits of the exemption.
