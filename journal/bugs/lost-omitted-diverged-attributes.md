# `tyto lost` omitted a copy onto itself that only diverged nodes held

**Found by** a tester (a model).

**Symptom.** After a forced recovery, the list had an overwritten key, but not one whose metadata a copy onto itself had replaced. The exit code was 0.

**Cause.** The search took two records with one write ID for the same version. Without versioning, such a copy and PutObjectTagging keep that ID.

**Fix.** Records with the same time must also have the same headers and tags, and a diverged record with a later time is always listed. Among the diverged nodes, the highest revision of one version counts.

**Cost.** Tags have no time, so a key that was tagged only after the recovery is listed too.

**Test.** `TestDivergedAttributesOfOneWriteAreLost`.
