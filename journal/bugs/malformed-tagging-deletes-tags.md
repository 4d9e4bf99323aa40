# Malformed XML was applied in part

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** PutObjectTagging without `TagSet` got 200 and deleted every tag. `<Key>a<x>z</x>b</Key>` in DeleteObjects deleted `ab`.

**Cause.** encoding/xml skips unknown elements and keeps the last of repeated ones. A completion with a misspelled `<Part>` would have lost
that part in the same way.

**Fix.** Tagging, DeleteObjects and completion documents get `MalformedXML` for an unknown, repeated or nested element, for stray text and
for a second root. A `Part` may still repeat the other fields of a ListParts entry.

**Cost.** None measured.

**Test.** `TestDocumentWithUnknownOrRepeatedElementIsRefused`.
