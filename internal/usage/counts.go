package usage

import (
	"fmt"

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
}

// addRow adds a row of one of writelog.Tables if sign is 1, and subtracts it if sign is -1.
func (c *Counts) addRow(table journal.Table, value []byte, sign int64) {
	switch {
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
	for len(rest) > 0 {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if number == field {
			found, _ := protowire.ConsumeVarint(rest[protowire.SizeTag(number):])
			return int64(found)
		}
		rest = rest[size:]
	}
	return 0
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
