// Package md5lanes computes the MD5 of several streams in the lanes of vector registers. One stream cannot be split, and
// takes about half as long as sixteen together. See journal/decisions/bytes-per-byte.md and md5-library.md.
package md5lanes

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"math"
	"slices"
	"sync"
)

const (
	laneCount = 16
	// minLaneCount is the number of streams from which lanes cost less than crypto/md5.
	minLaneCount = 3
	// The marshaled form of crypto/md5 has a prefix, the state, the buffered bytes and the length. Its integers are big-endian.
	stateOffset  = 4
	lengthOffset = stateOffset + md5.Size + md5.BlockSize
)

// laneStates has the words A to D of each lane.
type laneStates [4][laneCount]uint32

// sines is the table T of RFC 1321.
var sines = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// Group hashes the pending writes of its digests together. The zero value is ready, and is safe for concurrent use.
type Group struct {
	mutex sync.Mutex
	// pending has the writes that no goroutine is hashing, oldest first.
	pending []*write
}

// Digest is the MD5 of one stream. It is not safe for concurrent use.
type Digest struct {
	group  *Group
	scalar hash.Hash
	length uint64
}

type write struct {
	digest *Digest
	// chunks are those that remain.
	chunks [][]byte
	// released gets a token when the goroutine that has taken the write from Group.pending no longer uses it.
	released chan struct{}
}

// NewDigest returns the digest of an empty stream.
func (g *Group) NewDigest() *Digest { return &Digest{group: g, scalar: md5.New()} }

// Sum returns the MD5 of the bytes so far.
func (d *Digest) Sum() []byte { return d.scalar.Sum(nil) }

// WriteChunks adds chunks, which it neither modifies nor retains. Until due is closed, unless that is nil, it waits for another write to hash them with its
// own. Only leading chunks of one size, a multiple of 64 bytes, share lanes.
func (d *Digest) WriteChunks(chunks [][]byte, due <-chan struct{}) {
	own := &write{digest: d, chunks: chunks, released: make(chan struct{}, 1)}
	for hasLanes && due != nil && own.getLaneChunkSize() > 0 {
		companions, isDue := d.group.waitUntilDue(own, due)
		if isDue && len(companions) == 0 {
			break
		} else if isDue {
			hashTogether(append(companions, own))
			for _, companion := range companions {
				companion.released <- struct{}{}
			}
		}
	}
	for _, chunk := range own.chunks {
		d.scalar.Write(chunk)
		d.length += uint64(len(chunk))
	}
}

// getLaneChunkSize returns the size of the next chunk, or 0 if that cannot be in a lane.
func (w *write) getLaneChunkSize() int {
	if len(w.chunks) == 0 || len(w.chunks[0])%md5.BlockSize != 0 || w.digest.length%md5.BlockSize != 0 {
		return 0
	}
	return len(w.chunks[0])
}

// waitUntilDue returns false after another goroutine has advanced own. Otherwise it takes enough companions for lanes, or none.
func (g *Group) waitUntilDue(own *write, due <-chan struct{}) (companions []*write, isDue bool) {
	g.mutex.Lock()
	g.pending = append(g.pending, own)
	g.mutex.Unlock()
	select {
	case <-own.released:
		return nil, false
	case <-due:
	}
	g.mutex.Lock()
	index := slices.Index(g.pending, own)
	if index < 0 {
		g.mutex.Unlock()
		<-own.released
		return nil, false
	}
	defer g.mutex.Unlock()
	g.pending = slices.Delete(g.pending, index, index+1)
	for _, other := range g.pending {
		if len(companions) < laneCount-1 && other.getLaneChunkSize() == own.getLaneChunkSize() {
			companions = append(companions, other)
		}
	}
	if len(companions)+1 < minLaneCount {
		return nil, true
	}
	g.pending = slices.DeleteFunc(g.pending, func(other *write) bool { return slices.Contains(companions, other) })
	return companions, true
}

// hashTogether advances writes, whose next chunks have one size, until the last of them or all but a few have no such chunk.
func hashTogether(writes []*write) {
	var states laneStates
	marshaled := make([][]byte, len(writes))
	for lane, w := range writes {
		marshaled[lane] = w.digest.exportState(&states, lane)
	}
	own := writes[len(writes)-1]
	chunkSize, running := own.getLaneChunkSize(), slices.Clone(writes)
	for runningCount, isLast := len(writes), false; !isLast; {
		var inputs [laneCount]*byte
		for lane := range inputs {
			if inputs[lane] = &own.chunks[0][0]; lane < len(running) && running[lane] != nil {
				inputs[lane] = &running[lane].chunks[0][0]
			}
		}
		hashLanes(&states, &inputs, &sines, chunkSize)
		for _, w := range running {
			if w != nil {
				w.chunks, w.digest.length = w.chunks[1:], w.digest.length+uint64(chunkSize)
				if w.getLaneChunkSize() != chunkSize {
					runningCount--
				}
			}
		}
		isLast = runningCount < minLaneCount || own.getLaneChunkSize() != chunkSize
		for lane, w := range running {
			if w != nil && (isLast || w.getLaneChunkSize() != chunkSize) {
				w.digest.importState(marshaled[lane], &states, lane)
				running[lane] = nil
			}
		}
	}
}

func (d *Digest) exportState(states *laneStates, lane int) (marshaled []byte) {
	marshaled, err := d.scalar.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil || len(marshaled) != lengthOffset+8 {
		panic(fmt.Sprintf("md5lanes: crypto/md5 has marshaled %d bytes, expected %d: %v", len(marshaled), lengthOffset+8, err))
	}
	for word := range states {
		states[word][lane] = binary.BigEndian.Uint32(marshaled[stateOffset+4*word:])
	}
	return marshaled
}

func (d *Digest) importState(marshaled []byte, states *laneStates, lane int) {
	for word := range states {
		binary.BigEndian.PutUint32(marshaled[stateOffset+4*word:], states[word][lane])
	}
	binary.BigEndian.PutUint64(marshaled[lengthOffset:], d.length)
	if err := d.scalar.(encoding.BinaryUnmarshaler).UnmarshalBinary(marshaled); err != nil {
		panic(fmt.Sprintf("md5lanes: crypto/md5 refuses its own state: %v", err))
	}
}
