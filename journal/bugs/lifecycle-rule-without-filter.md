# A lifecycle rule with neither a filter nor a prefix emptied the bucket

**Found by** a tester (a model), who repeated a public report about an SDK with the same default.

**Symptom.** The rule `{"ID": "tmp/", "Status": "Enabled", "Expiration": {"Days": 1}}`, whose author has put the prefix into the wrong field, was stored, and deleted every object.
Amazon S3 answers `400 MalformedXML`.

**Cause.** The selector of a rule starts as "everything", and each element narrows it. The parser refused every misspelled element for that reason, but not the absence of both.

**Fix.** PutBucketLifecycleConfiguration refuses such a rule. The check is in the request's parser, because `Validate` also reads stored rules, and a failure there would disable all rules of the bucket.
A rule that 0.4 has stored keeps its meaning, and is returned with an empty `Filter`, so that reading, editing and storing the rules still works.

**Test.** `TestRuleWithoutAFilterIsRefusedAndAStoredOneReadsAsAnEmptyFilter`. The cases of `TestLifecycleParserSkipsNoElement` that had no filter got one, or the new refusal would have hidden what they check.
