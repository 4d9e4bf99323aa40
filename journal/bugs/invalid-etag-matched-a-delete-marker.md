# An `If-Match` that is no ETag matched a delete marker

**Found by** a tester (a model).

**Symptom.** A DELETE of a marker's version ID with `If-Match: None` removed the marker, and the deleted object returned.

**Cause.** The gateway sent text that it could not parse as an ETag without an MD5, which matches no object. A marker has no MD5 either.

**Fix.** It sends a part count that no version has. The shard is unchanged, so logged commands keep their results, and replicas of 0.4 agree.

**Cost.** None.

**Test.** `TestTextThatIsNoETagMatchesNoDeleteMarker`.
