package usage

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// The numbers of Object.size, Object.is_delete_marker and Part.size.
const (
	objectSizeField   = 1
	deleteMarkerField = 33
	partSizeField     = 2
)

// GetTotalBytes returns what counts against a quota of bytes.
func (c *Counts) GetTotalBytes() int64 {
	return c.GetObjectBytes() + c.GetNoncurrentBytes() + c.GetUploadBytes()
}

// GetTotalObjects returns what counts against a quota of objects.
func (c *Counts) GetTotalObjects() int64 { return c.GetObjects() + c.GetNoncurrentVersions() }

func (c *Counts) add(other *Counts) {
	c.Objects += other.Objects
	c.ObjectBytes += other.ObjectBytes
	c.NoncurrentVersions += other.NoncurrentVersions
	c.NoncurrentBytes += other.NoncurrentBytes
	c.DeleteMarkers += other.DeleteMarkers
	c.UploadBytes += other.UploadBytes
	for id, count := range other.VersionsByMasterKey {
		c.VersionsByMasterKey = addMasterKeyUses(c.VersionsByMasterKey, id, count)
	}
	for id, count := range other.UploadsByMasterKey {
		c.UploadsByMasterKey = addMasterKeyUses(c.UploadsByMasterKey, id, count)
	}
}

// addMasterKeyUses returns counts, which may be nil, with count added for id. It ignores ID 0.
func addMasterKeyUses(counts map[uint64]int64, id uint64, count int64) map[uint64]int64 {
	switch {
	case id == 0:
	case counts == nil:
		return map[uint64]int64{id: count}
	case counts[id]+count == 0 && len(counts) == 1:
		return nil
	case counts[id]+count == 0:
		delete(counts, id)
	default:
		counts[id] += count
	}
	return counts
}

// ListMasterKeys returns the sorted IDs of the keys that the counted rows need. c may be nil.
func (c *Counts) ListMasterKeys() []uint64 {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(c.GetVersionsByMasterKey())), maps.Keys(c.GetUploadsByMasterKey()))
	slices.Sort(ids)
	return slices.Compact(ids)
}

// addRow adds a row of one of writelog.Tables if sign is 1, and subtracts it if sign is -1.
func (c *Counts) addRow(table journal.Table, value []byte, sign int64) {
	if table == metadata.MainTable || table == metadata.VersionTable {
		c.VersionsByMasterKey = addMasterKeyUses(c.VersionsByMasterKey, metadata.FindNeededMasterKey(table, value), sign)
	}
	switch {
	case table == metadata.UploadTable:
		c.UploadsByMasterKey = addMasterKeyUses(c.UploadsByMasterKey, metadata.FindNeededMasterKey(table, value), sign)
	case table == metadata.MainTable:
		c.Objects += sign
		c.ObjectBytes += sign * findNumber(value, objectSizeField)
	case table == metadata.PartTable:
		c.UploadBytes += sign * findNumber(value, partSizeField) // A segment row has no size.
	case findNumber(value, deleteMarkerField) != 0:
		c.DeleteMarkers += sign
	default:
		c.NoncurrentVersions += sign
		c.NoncurrentBytes += sign * findNumber(value, objectSizeField)
	}
}

// findNumber returns a varint field of a stored record without decoding the rest, or 0 if it is absent or the record is malformed.
func findNumber(value []byte, field protowire.Number) int64 {
	rest, _ := metadata.StripFormatVersion(value)
	found, _ := protowire.ConsumeVarint(metadata.FindField(rest, field))
	return int64(found)
}

// CheckQuota returns an error for a client if c has reached a quota of configuration.
func (c *Counts) CheckQuota(configuration *metadata.BucketConfiguration) error {
	if quota := configuration.QuotaBytes; quota != 0 && uint64(c.GetTotalBytes()) >= quota {
		return fmt.Errorf("it holds %d bytes, and its quota is %d", c.GetTotalBytes(), quota)
	}
	if quota := configuration.QuotaObjects; quota != 0 && uint64(c.GetTotalObjects()) >= quota {
		return fmt.Errorf("it holds %d objects and versions, and its quota is %d", c.GetTotalObjects(), quota)
	}
	return nil
}
