# `mc mv` deleted the sources of copies that had failed

**Found by** an independent tester of clients (a model).

**Symptom.** With its gateway cut off for 6 s, `mc mv` lost 6 to 21 of 200 objects and exited with 0, in four of four runs.

**Cause.** A copy that fails after its early 200 sent a whole `Error` document, and only then aborted the body. minio-go 7.0.90 stops reading at the end
of the root element and does not check its name, so it saw neither the error nor the abort.

**Fix.** The abort comes before the end tag.

**Cost.** A client with a streaming decoder reports a broken connection in place of the error's code.

**Test.** `TestFailedLongCopyNeverAppearsComplete`. The tester's script lost nothing in two runs.
