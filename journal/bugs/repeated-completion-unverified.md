# A repeated completion was not verified

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** Repeating CompleteMultipartUpload with a wrong checksum or size got 200.

**Cause.** The repetition compared only the ETag with the completed object.

**Fix.** It also checks the size, the checksum and its type, and each part's number and checksum. It still skips `If-Match` and
`If-None-Match`, so that the retry of a conditional completion succeeds.

**Cost.** A repetition reads the part list if that is outside the record.

**Test.** `TestRepeatedCompletionIsVerified`.
