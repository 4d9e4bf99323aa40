# The holder of a presigned PUT could drop signed tags

**Found by** a tester (a model).

**Symptom.** `x-amz-tagging: owners=a,b&retention=short`, sent as two lines, kept its signature and stored one tag. A signed `Range` could be shortened in the same way.

**Cause.** The signature joins repeated lines with commas, and most handlers read the first. Earlier fixes had joined single headers at their uses.

**Fix.** `checkHeaders` joins every repeated header once, and validates both the lines and the joined value. The lines are needed because two empty conditions would join to a non-empty one.

**Cost.** Each request compares its header names pairwise. That was not measured.

**Tests.** `TestSplittingAnySignedHeaderChangesNothing`.
