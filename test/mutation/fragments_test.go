//go:build mutation

package mutation

import "testing"

// I19
func TestFragmentRules(t *testing.T) {
	const encoder, repair = "internal/extent/encoder", "internal/repair"
	checkMutants(t, []mutant{
		{failpoint: "encode-with-too-little-parity", directory: encoder, run: "TestI19FragmentsSurvive"},
		{failpoint: "skip-fragment-fsync", directory: encoder, run: "TestI19FragmentsSurvive"},
		{failpoint: "decode-from-corrupt-fragment", directory: encoder, run: "TestI19CorruptSectors"},
		{failpoint: "encode-unverified-bytes", directory: encoder, run: "TestI19DamageDuring"},
		{failpoint: "finish-fragment-without-read-back", directory: encoder, run: "TestI19DamageDuring"},
		{failpoint: "ignore-fragment-checksum", directory: encoder, run: "TestI19DamageDuring"},
		{failpoint: "switch-layout-after-failure", directory: encoder, run: "TestI19DamageDuring"},
		{failpoint: "switch-superseded-attempt", directory: encoder, run: "TestI19Superseded"},
		{failpoint: "delete-listed-fragment", directory: encoder, run: "TestI19Superseded"},
		{failpoint: "encode-growable-extent", directory: encoder, run: "TestI19ExtentThatCanGrow"},
		{failpoint: "unbound-fragment-checksums", directory: repair, run: "TestI19DamagedFragments"},
		{failpoint: "drop-without-confirmed-fragments", directory: repair, run: "TestI19ReplicasStay"},
		{failpoint: "trust-listed-fragments", directory: repair, run: "TestI19ReplicasStay"},
		{failpoint: "delete-fragment-without-proof", directory: repair, run: "TestI19FragmentsRestore"},
		{failpoint: "never-adopt-fragments", directory: repair, run: "TestI19FragmentsRestore"},
		{failpoint: "drop-replicas-without-retention", directory: "internal/node", run: "TestI19SnapshotsWithinTheWindow/encoded"},
		{failpoint: "delete-evacuated-extent-without-retention", directory: "internal/node", run: "TestI19SnapshotsWithinTheWindow/merged"},
		{failpoint: "delete-evacuated-extent-without-retention", directory: "internal/node", run: "TestI19SnapshotsWithinTheWindow/compacted"},
		{failpoint: "end-retention-by-clock", directory: "internal/extent", run: "TestI19Retention"},
	})
}
