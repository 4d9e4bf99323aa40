# Encodings of merged small objects used up the reserves of a full zone

**Found by** a tester (a model), in [the new account of space](../decisions/one-account-of-space.md), in 2 of 2 runs without a fault.

**Symptom.** One zone was full before the others, and small objects kept arriving. Their encodings took its disks to between 0.25 and 0.56 of the reserve.
When the cluster was full, deleting half of the old objects freed nothing for 240 s, and PUT kept getting 507.

**Cause.** An encoding may use three quarters of the reserve if it completes an expansion, whose source has returned its fragments to the same disks. The test for that was `Row.is_merged`.
But a merge of new, replicated data has that flag too, and frees nothing in a zone in which it has no replica. Below 3/8 of the reserve no expansion starts, and only an expansion would free that zone.

**Fix.** `Row.is_expanded` marks the extents that hold frames of an encoded one. Only those may use the deeper reserve, and only those count as temporary replicas.
The second part matters as much: a merged extent that can no longer be encoded would otherwise count against every later expansion. Release 0.4 does not set the field, which only makes an encoding stop earlier.

**Test.** `TestOnlyAnExpandedExtentIsEncodedInTheSecondHalfOfTheReserve`.
