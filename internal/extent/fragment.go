package extent

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/erasure"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Data fragment i has the i-th of DataCount equal ranges of the extent, with zeros after the extent's end. A fragment's
// file is a sequence of sectors, each SectorContentSize bytes of content and their checksum. The file's name has
// the FragmentSet and the index, so the files alone describe the extent. Every checksum depends on that name (I19).
const (
	// SectorContentSize is the content of one sector of Alignment bytes.
	SectorContentSize = Alignment - ChecksumSize
	// maxEncodedLength keeps the offsets of fragments far from overflow.
	maxEncodedLength = 1 << 40

	fragmentNameFormat = "%016x-%016x-%d-%d+%d.%d"
	partialSuffix      = ".partial"
)

// NewFragmentSet returns a new attempt for the extent of row, whose code survives the loss of one of three zones with
// fragmentsPerZone fragments each, and of any two other fragments.
func NewFragmentSet(row *Row, fragmentsPerZone int) *FragmentSet {
	dataCount := (topology.ZoneCount-1)*fragmentsPerZone - toleratedDiskCount
	if failpoint.IsEnabled("encode-with-too-little-parity") {
		dataCount++
	}
	return &FragmentSet{
		ExtentId: row.Id, Attempt: rand.Uint64(), Length: row.Length,
		DataCount: uint32(dataCount), ParityCount: uint32(topology.ZoneCount*fragmentsPerZone - dataCount),
	}
}

// CheckFormat returns an error unless the other methods can use s, which may be nil.
func (s *FragmentSet) CheckFormat() error {
	if s.GetDataCount() == 0 || s.ParityCount == 0 || uint64(s.DataCount)+uint64(s.ParityCount) > erasure.MaxFragmentCount ||
		s.GetFragmentCount()%topology.ZoneCount != 0 || s.Length == 0 || s.Length > maxEncodedLength {
		return fmt.Errorf("%w: the code %d+%d for %d bytes", ErrUnknownFormat, s.GetDataCount(), s.GetParityCount(), s.GetLength())
	}
	return nil
}

// GetCode returns the code of the fragments.
func (s *FragmentSet) GetCode() (*erasure.Code, error) {
	return erasure.GetCode(int(s.DataCount), int(s.ParityCount))
}

// GetFragmentCount returns the number of data and parity fragments.
func (s *FragmentSet) GetFragmentCount() int { return int(s.DataCount + s.ParityCount) }

// GetContentLength returns the content of each fragment, a multiple of SectorContentSize.
func (s *FragmentSet) GetContentLength() uint64 {
	stripeSize := uint64(s.DataCount) * SectorContentSize
	return (s.Length + stripeSize - 1) / stripeSize * SectorContentSize
}

// GetFileLength returns the length of each fragment's file.
func (s *FragmentSet) GetFileLength() uint64 { return GetSectorOffset(s.GetContentLength()) }

// GetSectorOffset returns the offset in a file of the sector that has the content at contentOffset.
func GetSectorOffset(contentOffset uint64) uint64 {
	return contentOffset / SectorContentSize * Alignment
}

// GetWindowSize returns the whole sectors' content that fits in transferSize bytes, and at least one sector's.
func GetWindowSize(transferSize int) uint64 {
	return uint64(max(1, transferSize/Alignment)) * SectorContentSize
}

// UpdateChecksum extends the CRC32C of a fragment's content by content.
func UpdateChecksum(checksum uint32, content []byte) uint32 {
	return crc32.Update(checksum, castagnoli, content)
}

// CheckFormat returns an error unless the other methods can use f, which may be nil.
func (f *FragmentFile) CheckFormat() error {
	err := f.GetSet().CheckFormat()
	if err == nil && f.Index >= uint32(f.Set.GetFragmentCount()) {
		return fmt.Errorf("fragment index %d must be below %d", f.Index, f.Set.GetFragmentCount())
	}
	return err
}

// GetName returns the name of the file in its directory.
func (f *FragmentFile) GetName() string {
	name := fmt.Sprintf(fragmentNameFormat, f.Set.ExtentId, f.Set.Attempt, f.Set.Length, f.Set.DataCount, f.Set.ParityCount, f.Index)
	if f.IsPartial {
		return name + partialSuffix
	}
	return name
}

// ParseFragmentName returns nil unless name is a result of GetName.
func ParseFragmentName(name string) *FragmentFile {
	set := &FragmentSet{}
	file := &FragmentFile{Set: set, IsPartial: strings.HasSuffix(name, partialSuffix)}
	_, err := fmt.Sscanf(name, fragmentNameFormat, &set.ExtentId, &set.Attempt, &set.Length, &set.DataCount, &set.ParityCount, &file.Index)
	if err != nil || file.CheckFormat() != nil || file.GetName() != name {
		return nil
	}
	return file
}

func (f *FragmentFile) getSectorSeed(contentOffset uint64) uint32 {
	if failpoint.IsEnabled("unbound-fragment-checksums") {
		return 0
	}
	code := uint64(f.Set.DataCount)<<48 | uint64(f.Set.ParityCount)<<32 | uint64(f.Index)
	return MixSeed(uint64(MixSeed(f.Set.ExtentId, f.Set.Attempt, f.Set.Length)), code, contentOffset/SectorContentSize)
}

// AppendSectors appends the sectors of content, which starts at contentOffset. Both are multiples of SectorContentSize.
func (f *FragmentFile) AppendSectors(buffer []byte, contentOffset uint64, content []byte) []byte {
	for piece := range slices.Chunk(content, SectorContentSize) {
		buffer = AppendUnit(buffer, f.getSectorSeed(contentOffset), piece)
		contentOffset += SectorContentSize
	}
	return buffer
}

// ExtractContent verifies sectors, the first of which has contentOffset, and moves their content to the start of sectors.
func (f *FragmentFile) ExtractContent(sectors []byte, contentOffset uint64) ([]byte, error) {
	content := sectors[:0]
	for sector := range slices.Chunk(sectors, Alignment) {
		if len(sector) < Alignment || !VerifyUnit(sector, f.getSectorSeed(contentOffset)) && !failpoint.IsEnabled("decode-from-corrupt-fragment") {
			return nil, fmt.Errorf("fragment %s, sector at %d: %w", f.GetName(), GetSectorOffset(contentOffset), ErrCorrupt)
		}
		content, contentOffset = append(content, sector[:SectorContentSize]...), contentOffset+SectorContentSize
	}
	return content, nil
}
