// Package knownissue marks a test as expected to fail, because it shows a bug in docs/known-issues.md.
// The test runs the bug's trigger, and passes the broken promise as an error. Its name starts with TestKnownIssue.
package knownissue

import "testing"

// ExpectFailure logs violation, and fails the test if it is nil: the bug is then fixed, and the test must require that.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Error("the known issue no longer occurs: make this a regression test, and remove the issue from docs/known-issues.md")
		return
	}
	t.Logf("expected failure: %v", violation)
}

// AllowFailure is ExpectFailure for a race, which does not occur in every run.
func AllowFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Log("the known issue did not occur in this run")
		return
	}
	ExpectFailure(t, violation)
}
