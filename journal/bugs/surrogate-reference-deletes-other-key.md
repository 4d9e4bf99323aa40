# DeleteObjects with a reference to a surrogate deleted another key

**Found by** an independent tester (a model), on real processes. A request for `report-&#55357;&#56832;` got `Deleted`, and deleted the key
with two U+FFFD in place of the references. No SDK was shown to send this.

**Cause.** Such a reference is not well-formed XML 1.0, but `encoding/xml` decodes it as U+FFFD.

**Fix.** `decodeRootElement`, which decodes every request document, refuses it in text with `MalformedXML`. Refusing U+FFFD in the result was rejected, because keys may contain it.
So was a plain search of the body, because the same bytes are valid in a CDATA section or a comment. Attributes are not checked; no value is read from one.

**Cost.** One search for `&#` in each document, and a second pass of the tokenizer only if that finds a surrogate.

**Test.** `TestReferenceToASurrogateIsRefused`. The tester's script now gets 400, and the other key remains.
