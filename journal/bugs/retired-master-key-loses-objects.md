# Retiring a master key as the manual said lost objects, and nothing reported it

**Found by** a tester (a model), in two ways.

**Symptom.** After the old line was removed, GETs got 503. The status was healthy, and `tyto scrub` and `tyto lost` exited with 0.

1. A completion, a change of metadata and a restore give an object a new date and keep its key. The manual selected objects by their dates.
2. A stopped gateway blocked the rotation. Every self-copy with `AES256` got 200 and kept the old key, so all 20 objects were lost.

**Cause.** Only the files held the keys, and the cluster did not know which of them its records needed.

**Fix.** The map [keeps each replaced key](../decisions/wrapped-master-keys.md), so its line is not needed. The status counts the uses of each key, and names the nodes that block a rotation.
A needed key that no node has is a problem in the status and in `tyto scrub`, and `tyto lost` lists its objects. A self-copy with `AES256`, or in parts, gets 503 while a rotation is pending.

**Cost.** That 503 also meets a client that changes metadata and always sends `AES256`, for the length of a rolling restart. A status makes one more call to the controller. Destroying an old key erases nothing.

**Tests.** `TestRemovingReplacedMasterKeysLosesNothing`, `TestBlockedRotationIsReportedAndRefusesReencryption`, `TestLostMasterKeyIsReportedWithItsObjects`, `TestWhichMasterKeysAreWrapped`.
