# A control character in a tag made all tags of the object unreadable

**Found by** an independent tester (a model), on real processes. After a PUT with `x-amz-tagging: note=a%1Bb`, GetObjectTagging failed in boto3.

**Cause.** `validateTags` accepted characters that XML 1.0 forbids even as references, and GetObjectTagging has no `encoding-type`.

**Fix.** Every operation that takes `x-amz-tagging` refuses them with `InvalidTag`. In a document they get `MalformedXML`. For tags that are already stored, or that a node of `b42705b` accepts during an upgrade,
GetObjectTagging writes `?` for each such character, as error documents do. Omitting the tag was rejected, because it would hide that the tag exists.

**Cost.** The stored bytes are unchanged and a copy keeps them, but a client with a lenient parser no longer gets them. Two stored keys that differ only in such characters read alike.

**Tests.** `TestKeyAndTagLimits`, `TestStoredTagWithACharacterThatXMLForbidsIsReadable`. On real processes, the tester's script gets `InvalidTag`,
and boto3 reads `a?b` from an upgraded node for a tag that `b42705b` stored.
