# Two clocks that were behind made correct nodes date objects in the past

**Found by** an independent tester (a model), in a review of [the check of wall clocks](clock-ahead-dates-key.md), which caused it.

**Symptom.** With b1 and c1 set back by 30 days and the rest of their zones down, a write through a1 got a `LastModified` 30 days in the past.

**Cause.** `findMajorityTime` divided each zone's weight among its reporting nodes, so b1 and c1 had two thirds of the total.

**Fix.** A silent node's weight no longer passes to the others of its zone. A node that queries only the root shard's voters divides each zone's weight among those,
because weights by the full zone sizes would let the smallest zone set the time.

The tester also noted that `confirmMap` could renew the key lease without a time of the majority. It now checks that on every return.
This reproduced only in a unit test, with a response that has no wall clock.

**Limit.** Wrong clocks with half of the reporting weight still set the time: at least half if they are ahead, and more than half if they are behind.
Nothing tells them from the correct ones. That time only dates objects, parts and uploads, and gives the age of a record to the caches. A shard orders a key's times itself, the expiry of an upload also counts epochs,
and access keys and signatures use the node's own clock. So the dates are wrong, but no data is lost and no older version's date gives 304.
`TestKnownIssueMajorityOfWrongClocksDatesObjects` shows the dates, and requires the content, the order and both date conditions, with two zones 1,000 hours ahead or behind.

**Cost.** It let [one of two zones lower the time](one-slow-zone-dates-objects.md). No format or message changes.

**Tests.** `TestSoleReportersOfTwoZonesDoNotSetTheMajorityTime`, `TestVotersOfTheSmallestZoneDoNotSetTheMajorityTime`, `TestVotersConfirmTheMapOnlyWithTheirWallClocks`. The tester's script passes (one run).
