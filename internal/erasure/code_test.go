package erasure

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeRandomFragments(t testing.TB, dataCount, parityCount, length int) (*Code, [][]byte) {
	code, err := GetCode(dataCount, parityCount)
	require.NoError(t, err)
	fragments, random := make([][]byte, dataCount+parityCount), rand.NewChaCha8([32]byte{})
	for index := range fragments {
		fragments[index] = make([]byte, length)
		_, _ = random.Read(fragments[index])
	}
	require.NoError(t, code.Encode(fragments))
	return code, fragments
}

func TestPartialSumsOfAnyInputsGiveAnyFragment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for perZone := 2; perZone <= 7; perZone++ {
		dataCount := 2*perZone - 2
		code, fragments := encodeRandomFragments(t, dataCount, perZone+2, 1001)
		for range 50 {
			order := random.Perm(len(fragments))
			target, groups := order[dataCount], [2][][]byte{make([][]byte, len(fragments)), make([][]byte, len(fragments))}
			var inputIndexes []uint32
			for position, index := range order[:dataCount] {
				groups[position%2][index], inputIndexes = fragments[index], append(inputIndexes, uint32(index))
			}
			actual := make([]byte, 1001)
			for _, group := range groups {
				sum := make([]byte, len(actual))
				require.NoError(t, code.AddTerms(sum, target, inputIndexes, group))
				AddSum(actual, sum)
			}
			require.Equal(t, fragments[target], actual, "fragment %d from %v", target, inputIndexes)
		}
	}
}

// A new version of the library must decode what is on the disks.
func TestParityIsPartOfTheFormat(t *testing.T) {
	_, fragments := encodeRandomFragments(t, 8, 7, 1)
	var actual []byte
	for _, fragment := range fragments {
		actual = append(actual, fragment...)
	}
	require.Equal(t, "d9877ece6d368aacf73b09e8d55394", hex.EncodeToString(actual))
}

func TestInvalidCodesAndInputsAreRefused(t *testing.T) {
	for _, counts := range [][2]int{{0, 3}, {3, 0}, {MaxFragmentCount, 1}} {
		_, err := GetCode(counts[0], counts[1])
		require.Error(t, err, "%v", counts)
	}
	code, _ := encodeRandomFragments(t, 2, 4, 1)
	for _, inputIndexes := range [][]uint32{{1}, {1, 1}, {1, 6}, {1, 2, 3}, {0, 1}} {
		require.Error(t, code.AddTerms([]byte{0}, 0, inputIndexes, [][]byte{nil, {1}, nil, nil, nil, nil}), "%v", inputIndexes)
	}
}

func BenchmarkCode(b *testing.B) {
	for _, counts := range [][2]int{{2, 4}, {8, 7}, {12, 9}, {30, 18}} {
		code, fragments := encodeRandomFragments(b, counts[0], counts[1], 128*4092)
		b.Run(fmt.Sprintf("encode-and-check/%d+%d", counts[0], counts[1]), func(b *testing.B) {
			b.SetBytes(int64(counts[0] * len(fragments[0])))
			for b.Loop() {
				require.NoError(b, code.Encode(fragments))
			}
		})
		b.Run(fmt.Sprintf("decode-64KiB/%d+%d", counts[0], counts[1]), func(b *testing.B) {
			inputs, inputIndexes := make([][]byte, len(fragments)), []uint32(nil)
			for index := len(fragments) - counts[0]; index < len(fragments); index++ {
				inputs[index], inputIndexes = fragments[index][:64<<10], append(inputIndexes, uint32(index))
			}
			for b.Loop() {
				require.NoError(b, code.AddTerms(make([]byte, 64<<10), 0, inputIndexes, inputs))
			}
		})
	}
}
