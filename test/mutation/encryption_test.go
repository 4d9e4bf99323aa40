//go:build mutation

package mutation

import "testing"

func TestEncryptionRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "store-plaintext-in-cached-bucket", directory: "internal/node", run: "TestNoNodeWritesPlaintextOnceADefaultIsSet", expected: "files with plaintext"},
		{failpoint: "commit-plaintext-under-default", directory: "internal/object", run: "TestNoPlaintextIsCommittedUnderADefault"},
	})
}
