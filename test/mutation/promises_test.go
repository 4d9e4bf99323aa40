//go:build mutation

package mutation

import "testing"

// TestPromiseChecks shows that each check of test/promises can fail. It takes several minutes:
//
//	sudo unshare --mount go test -tags mutation -run TestPromiseChecks -parallel 6 -timeout 1h ./test/mutation
func TestPromiseChecks(t *testing.T) {
	checkMutants(t, []mutant{
		newPromiseMutant("acknowledge-three-copies", "PROMISE copies at acknowledgment"),
		newPromiseMutant("acknowledge-unwritten-entry", "PROMISE journal majority at acknowledgment"),
		newPromiseMutant("accept-four-copies", "PROMISE five copies in three zones"),
		newPromiseMutant("ignore-deletes", "stale answer"),
		newPromiseMutant("repeat-previous-head", "HEAD .* stale answer"),
		newPromiseMutant("omit-last-byte", "partial answer"),
		newPromiseMutant("list-key-twice", "malformed listing"),
		newPromiseMutant("ignore-conditions", "PROMISE one order per key", "-history-only"),
		newPromiseMutant("serve-deleted-bucket", "PROMISE no answer from a deleted bucket"),
		newPromiseMutant("refuse-writes-with-node-down", "PROMISE service with a zone down"),
		newPromiseMutant("double-step-timeout", "PROMISE errors without a majority"),
		newPromiseMutant("exit-on-disk-failure", "PROMISE unattended recovery"),
		newPromiseMutant("skip-extent-fsync", "PROMISE acknowledged writes survive", "-power-loss"),
		newPromiseMutant("skip-checksums", "corrupt answer"),
		newPromiseMutant("ignore-invalidations", "stale answer"),
		newPromiseMutant("keep-expired-leases", "stale answer|PROMISE errors without a majority"),
		newPromiseMutant("ignore-conditions", "wrong result of a condition"),
		newPromiseMutant("apply-retried-command", "wrong result of a condition|stale answer|PROMISE one order per key"),
		newPromiseMutant("omit-listed-key", "LIST .* stale answer"),
		newPromiseMutant("acknowledge-failed-commit", "PROMISE errors without a majority|stale answer"),
		newPromiseMutant("read-from-one-zone", "PROMISE service with a zone down|PROMISE acknowledged writes survive"),
		newPromiseMutant("never-copy-replicas", "PROMISE damage is repaired"),
		newPromiseMutant("rebuild-without-fence", "PROMISE acknowledged writes survive|stale answer", "-episodes=restored voters"),
	})
}

func newPromiseMutant(failpoint, expected string, flags ...string) mutant {
	return mutant{
		failpoint: failpoint, directory: "test/promises", run: "TestPromises", expected: expected,
		flags: append([]string{"-test.timeout=30m", "-duration=3m", "-rate=600", "-server-flags=--coherence lease"}, flags...),
	}
}
