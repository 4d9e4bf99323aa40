# A refusal showed that a bucket exists

**Found by** a tester (a model).

**Symptom.** DeleteObjects without a grant got 200 for a bucket with a policy, and 403 for an absent one. A response had `Vary` only if the bucket had CORS rules.

**Cause.** Both decisions depended on whether a setting was present, before its content was evaluated. The refusal of a public ACL in DeleteObjects would have shown a public access block likewise.

**Fix.** DeleteObjects always reads its body, and gets 403 if the caller has no grant in the bucket and no key is allowed. Every response to a request with `Origin` has `Vary`.

**Cost.** Any valid key can make a node parse such a body, within its share of the budget for XML.

**Tests.** `TestRefusalIsTheSameForABucketWithSettings`.
