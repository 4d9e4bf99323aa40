package object

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChecksumsHaveStandardCheckValues(t *testing.T) {
	for name, expected := range map[string]string{
		"crc32":     "cbf43926",
		"crc32c":    "e3069283",
		"crc64nvme": "ae8b14860a799888",
		"sha1":      "f7c3bc1d808e04732adf679965ccc34ca7ae3441",
		"sha256":    "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
	} {
		algorithm, ok := ParseChecksumAlgorithm(name)
		require.True(t, ok)
		checksum := computeChecksum(algorithm, []byte("123456789"))
		require.Equal(t, expected, hex.EncodeToString(checksum.Digest))

		checksum.PartCount = 3
		parsed, err := ParseChecksum(algorithm, checksum.String())
		require.NoError(t, err)
		require.Equal(t, checksum, parsed)
		require.Equal(t, checksum, decodeChecksum(encodeChecksum(checksum), 3))
		require.ErrorIs(t, getError(ParseChecksum(algorithm, "AAAA")), ErrBadDigest)
	}
}

func TestCombinedCRCEqualsCRCOfConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom([]ChecksumAlgorithm{ChecksumCRC32, ChecksumCRC32C, ChecksumCRC64NVME}).Draw(t, "algorithm")
		chunks := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 100_000), generateBytes), 1, 5).Draw(t, "chunks")
		var parts []Part
		for _, chunk := range chunks {
			parts = append(parts, Part{WriteOutput: WriteOutput{Size: int64(len(chunk)), Checksum: computeChecksum(algorithm, chunk)}})
		}
		require.Equal(t, computeChecksum(algorithm, slices.Concat(chunks...)).Digest, combineCRCs(algorithm, parts))
	})
}
