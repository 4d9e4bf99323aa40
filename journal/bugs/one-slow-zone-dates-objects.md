# The clocks of one zone that were behind made correct nodes date objects in the past

**Found by** an independent tester of the core (a model). [An earlier fix](two-slow-clocks-date-objects.md) caused it.

**Symptom.** With zone a 30 days behind, and zone c and b3 down, a write through b1 got a `LastModified` 30 days in the past.

**Cause.** Zone a had a weight of 1 against 2/3. Before that fix the two zones tied, and the later time won.

**Fix.** If exactly two zones report, the majority needs a node of each.

**Cost.** In that state, a zone whose reporting clocks are all ahead is not capped, as before the earlier fix. Its writes need a client whose clock is as far ahead.

**Limit.** A whole zone that is behind still outweighs one reporter in each of the others. Those reports look like two clocks that are ahead (`TestSoleReportersOfTwoZonesDoNotSetTheMajorityTime`).

**Tests.** `TestOneOfTwoReportingZonesDoesNotLowerTheMajorityTime`. The tester's script passes (one run).
