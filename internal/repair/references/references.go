// Package references compares the records with the extents, and decides which bytes no record needs (I12).
package references

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/repair/rows"
)

const (
	// PassInterval is the pause between two passes of a background check.
	PassInterval = 30 * time.Second
	// pollInterval is the pause before a condition or a failed page is tried again.
	pollInterval = time.Second
)

// Table is the queries of the records.
type Table interface {
	KeyTable
	// FenceAndFindLiveFrames reports which frames a record references. The others never will be.
	FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error)
	// FenceAndFindReferences examines one page of all records, from startKey or, if that is empty, from the first.
	// It returns the end of the page's last segment in each of ids, and an empty resumeKey after the last page.
	FenceAndFindReferences(ctx context.Context, ids []extent.ID, startKey []byte) (referenceEnds []uint64, resumeKey []byte, err error)
	// ListReferencedExtents returns the extents that such a page references, without a fence.
	ListReferencedExtents(ctx context.Context, startKey []byte) (ids []uint64, resumeKey []byte, err error)
}

// Config is shared by the types of this package.
type Config struct {
	*rows.Editor
	Table Table
	// Store has the disk on which progress is saved.
	Store *store.Store
}
