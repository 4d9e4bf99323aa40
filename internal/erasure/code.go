// Package erasure is a systematic Reed-Solomon code over byte ranges of equal length. It does no I/O.
package erasure

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// MaxFragmentCount bounds the data and parity fragments of one code together.
const MaxFragmentCount = 64

// Code is safe for concurrent use. A parameter named fragments has one element for each fragment, data before parity.
type Code struct {
	dataCount, totalCount int
	encoder               reedsolomon.Encoder
}

// codes maps the counts of data and parity fragments to their *Code.
var codes sync.Map

// scratchPool has the *[]byte into which Encode decodes.
var scratchPool sync.Pool

// GetCode returns the code in which any dataCount of dataCount+parityCount fragments determine the others.
func GetCode(dataCount, parityCount int) (*Code, error) {
	key := [2]int{dataCount, parityCount}
	if code, found := codes.Load(key); found {
		return code.(*Code), nil
	}
	if dataCount < 1 || parityCount < 1 || dataCount+parityCount > MaxFragmentCount {
		return nil, fmt.Errorf("the code %d+%d must have both kinds of fragments, and at most %d in all", dataCount, parityCount, MaxFragmentCount)
	}
	// The matrix is part of the format on disk. The inversion cache has no bound, and a limit of one goroutine disables GFNI.
	encoder, err := reedsolomon.New(dataCount, parityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(2))
	if err != nil {
		return nil, fmt.Errorf("create the code %d+%d: %w", dataCount, parityCount, err)
	}
	code, _ := codes.LoadOrStore(key, &Code{dataCount: dataCount, totalCount: dataCount + parityCount, encoder: encoder})
	return code.(*Code), nil
}

// Encode overwrites the parity fragments, and checks that each of them restores a data fragment.
func (c *Code) Encode(fragments [][]byte) error {
	if err := c.encoder.Encode(fragments); err != nil {
		return err
	}
	scratch, _ := scratchPool.Get().(*[]byte)
	if scratch == nil {
		scratch = new([]byte)
	}
	defer scratchPool.Put(scratch)
	length := len(fragments[0])
	*scratch = slices.Grow((*scratch)[:0], min(c.dataCount, c.totalCount-c.dataCount)*length)
	// Each round replaces the first data fragments by the next parity fragments.
	for first := c.dataCount; first < c.totalCount; first += c.dataCount {
		count := min(c.dataCount, c.totalCount-first)
		decoded := make([][]byte, c.totalCount)
		for index := range count {
			decoded[index] = (*scratch)[index*length : index*length : (index+1)*length]
		}
		copy(decoded[count:], fragments[count:c.dataCount])
		copy(decoded[first:], fragments[first:first+count])
		if err := c.encoder.ReconstructData(decoded); err != nil {
			return err
		}
		for index := range count {
			if !bytes.Equal(decoded[index], fragments[index]) {
				return fmt.Errorf("data fragment %d differs from its decode from parity fragments %d to %d", index, first, first+count-1)
			}
		}
	}
	return nil
}

// AddTerms adds to sum the terms that the non-nil fragments contribute to the fragment target. inputIndexes are the
// data count of fragments that the whole sum takes. From zeros, sum equals the target once each has been added.
func (c *Code) AddTerms(sum []byte, target int, inputIndexes []uint32, fragments [][]byte) error {
	isInput, inputCount := make([]bool, c.totalCount), 0
	for _, index := range inputIndexes {
		if int(index) < c.totalCount && !isInput[index] {
			isInput[index] = true
			inputCount++
		}
	}
	if inputCount != c.dataCount || len(inputIndexes) != c.dataCount || target < 0 || target >= c.totalCount {
		return fmt.Errorf("cannot decode fragment %d of %d from %v, expected %d distinct indexes", target, c.totalCount, inputIndexes, c.dataCount)
	}
	outputs := make([][]byte, c.totalCount)
	outputs[target] = sum
	return c.encoder.(reedsolomon.Extensions).DecodeIdx(outputs, isInput, fragments)
}

// AddSum adds to sum another result of AddTerms of the same length, target and inputIndexes.
func AddSum(sum, other []byte) { subtle.XORBytes(sum, sum, other) }
