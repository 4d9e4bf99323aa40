package extent

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testExtentID ID = 42

func encodeBatch(owner Owner, start uint64, payload []byte) []byte {
	batch := PadBatch(AppendFrame(nil, &owner, start, slices.Collect(slices.Chunk(payload, BlockSize))))
	StampBatch(batch, testExtentID, 0)
	return batch
}

func scanBytes(id ID, data []byte) ([]*Frame, error) {
	source := &ScanSource{GetWindowSize: func() int { return Alignment }, Read: func(_ context.Context, offset uint64, length int) ([]byte, error) {
		return data[offset:][:length], nil
	}}
	frames := &Scanner{ID: id, Sources: []*ScanSource{source}, Limit: uint64(len(data))}
	var scanned []*Frame
	for frames.Offset < frames.Limit {
		frame, err := frames.ScanFrame(context.Background(), true)
		if err != nil {
			return scanned, err
		}
		if frame != nil {
			scanned = append(scanned, frame)
		}
	}
	return scanned, nil
}

// FuzzFrameRoundTrip also checks that no byte of a batch can change unnoticed.
func FuzzFrameRoundTrip(f *testing.F) {
	for _, length := range []uint32{1, 3990, 3991, 4037, 4038, 4039, BlockSize, BlockSize + 1} {
		f.Add("k", []byte("payload"), length, uint16(3), length*7, byte(1))
	}
	f.Fuzz(func(t *testing.T, key string, pattern []byte, length uint32, startBlock uint16, position uint32, mask byte) {
		pattern, length = append(pattern, 0), max(1, length%(3*BlockSize))
		expected := &Frame{
			Owner: Owner{BucketID: uint64(position), Key: key[:min(len(key), MaxKeySize)], WriteID: WriteID{mask}},
			Start: uint64(startBlock) * BlockSize, Length: length, payload: bytes.Repeat(pattern, int(length)/len(pattern)+1)[:length],
		}
		batch := encodeBatch(expected.Owner, expected.Start, expected.payload)
		require.Zero(t, len(batch)%Alignment)
		actual, err := scanBytes(testExtentID, batch)
		require.NoError(t, err)
		require.Equal(t, []*Frame{expected}, actual)

		batch[int(position)%len(batch)] ^= max(mask, 1)
		_, err = scanBytes(testExtentID, batch)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

// FuzzScanner gives arbitrary headers a valid checksum, so that their fields are interpreted.
func FuzzScanner(f *testing.F) {
	f.Add(encodeBatch(Owner{Key: "key"}, 0, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= headerSize {
			data = append(AppendUnit(nil, getHeaderSeed(testExtentID, 0), data[:headerSize-ChecksumSize]), data[headerSize:]...)
		}
		frames, _ := scanBytes(testExtentID, data)
		for _, frame := range frames {
			require.Len(t, frame.Payload(), int(frame.Length))
			require.LessOrEqual(t, int(frame.Offset)+GetFrameSize(int(frame.Length), len(frame.Owner.Key)), len(data))
		}
	})
}

func TestScannerRejectsFramesOfAnotherLocation(t *testing.T) {
	batch := encodeBatch(Owner{Key: "key"}, 0, []byte("payload"))
	_, err := scanBytes(testExtentID+1, batch)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = scanBytes(testExtentID, slices.Concat(batch, batch))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestScannerNamesAnUnknownVersion(t *testing.T) {
	batch := encodeBatch(Owner{Key: "key"}, 0, []byte("payload"))
	batch[2] = frameVersion + 1
	StampBatch(batch, testExtentID, 0)
	_, err := scanBytes(testExtentID, batch)
	require.ErrorContains(t, err, "frame version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}
