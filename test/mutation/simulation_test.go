//go:build mutation

package mutation

import "testing"

// TestSimulationChecks shows that the simulation's random faults find each of these defects. It takes several minutes:
//
//	go test -tags mutation -run TestSimulationChecks -timeout 1h ./test/mutation
func TestSimulationChecks(t *testing.T) {
	const lostWrite = "not linearizable|every key is readable"
	const lostShard = "every gateway serves requests|shards without a leader|live voters|has diverged"
	newMutant := func(failpoint, plan, expected string) mutant {
		return mutant{
			failpoint: failpoint, directory: "test/simulation", run: "TestSeeds", expected: expected,
			flags: []string{"-test.timeout=50m", "-test.parallel=2", "-seeds=300", "-plan=" + plan, "-failures=" + t.TempDir()},
		}
	}
	checkMutants(t, []mutant{
		newMutant("recovery-trusts-five-reports", "rolled-back zone", lostWrite+"|"+lostShard),
		newMutant("recovery-trusts-five-reports", "corrupt last frames", lostWrite+"|"+lostShard),
		newMutant("abandon-needed-store", "fill journal disks", lostShard),
		newMutant("rebuild-without-fence", "rebuild", lostWrite+"|"+lostShard),
		newMutant("scrub-deletes-without-proof", "lost extent rows", "every key is readable"),
		newMutant("liveness-skips-versions", "versioning", "every version is readable|every key is readable"),
		newMutant("trust-local-clock", "", "not linearizable"),
		newMutant("delete-standby-after-timeout", "stop clocks", "which has no row"),
	})
}
