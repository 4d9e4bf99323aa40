# Without a majority, a copy took over 7 s to get its 503

**Found by** an independent tester of the core (a model).

**Symptom.** A copy that read its source slowly, just before the majority was lost, answered after 7.4 s instead of 5.

**Cause.** The source's record, its first block and the destination each had 4.5 s of their own. A GET of several blocks had the first two.

**Fix.** A GET or a copy has one deadline for all steps before its transfer. The body does not inherit it.

**Not changed.** A streamed upload has 4.5 s for each step, as documented: its client's time lies between them, and a commit that had only
the time left by the last append would waste the transfer.

**Cost.** A request whose steps together take over 4.5 s now fails, although each would have succeeded. One more timer for each copy.

**Test.** `TestStepsOfOneRequestShareOneDeadline`.
