# A date with a zone name such as `CET` was read as UTC

**Found by** a reviewer of the S3 changes (a model).

**Symptom.** `If-Modified-Since` with a local time in CET got 304 for every version of the next hour.

**Cause.** The fix of [empty conditions](empty-if-match-unconditional.md) accepted the dates of RFC 5322, and package time gives an unknown
zone name the offset 0. The RFC 850 format had that fault before.

**Fix.** A date must end in `GMT`, `UTC` or a numeric offset, or have the asctime format. Any other is malformed: a read ignores it, and a
copy gets 400.

**Cost.** One pattern match for each date condition.

**Test.** `TestConditionDateFormats`.
