package references

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/rows"
)

// ErrRetained means that unreferenced bytes must stay for now, because they may be all that is left of an object.
var ErrRetained = errors.New("the unreferenced bytes are retained")

// LossState says whether records reference bytes that the disks lack.
type LossState int

const (
	// LossUnchecked means that the records have not been compared with the extents since a restart of all nodes or a rebuild.
	LossUnchecked LossState = iota
	// LossPossible means that some referenced extent lacks bytes, or that some extents could not be examined.
	LossPossible
	// LossNone means that every referenced extent has an intact replica.
	LossNone
)

// KeyTable is what a DeletionGuard reads of the records and the extent table.
type KeyTable interface {
	GetExtent(ctx context.Context, id extent.ID) (*extent.Row, error)
	// ListExtentsOfKey returns the extents that the object and the uploads of one key reference.
	ListExtentsOfKey(ctx context.Context, bucketID uint64, key string) ([]uint64, error)
}

// DeletionGuard decides whether bytes that no record references may be deleted (I12). After a restore or a rebuild, a record
// can reference bytes that the disks lack, while they still have another version of its key or the source of its move.
// See journal/decisions/retention-after-a-loss.md.
type DeletionGuard struct {
	Table        KeyTable
	Client       *extent.Client
	GetLossState func(context.Context) LossState
}

// CheckFrames returns ErrRetained if the key of one of frames, which are unreferenced, may be unreadable.
func (g *DeletionGuard) CheckFrames(ctx context.Context, frames []*extent.Frame) error {
	if len(frames) == 0 || failpoint.IsEnabled("delete-last-version") {
		return nil
	}
	if state, err := g.getCheckedState(ctx); state != LossPossible {
		return err
	}
	isKeyChecked, isExtentChecked := make(map[extent.Owner]bool), make(map[uint64]bool)
	for _, frame := range frames {
		owner := extent.Owner{BucketID: frame.Owner.BucketID, Key: frame.Owner.Key}
		// The record has the bytes of a moved frame, and the liveness check has confirmed that copy.
		if frame.Relocation != nil || isKeyChecked[owner] {
			continue
		}
		isKeyChecked[owner] = true
		if err := g.checkKey(ctx, owner, isExtentChecked); err != nil {
			return fmt.Errorf("key %q of bucket %d: %w", owner.Key, owner.BucketID, err)
		}
	}
	return nil
}

// checkKey skips the extents in isExtentChecked, and adds the others.
func (g *DeletionGuard) checkKey(ctx context.Context, owner extent.Owner, isExtentChecked map[uint64]bool) error {
	listContext, cancel := context.WithTimeout(ctx, rows.TableTimeout)
	defer cancel()
	ids, err := g.Table.ListExtentsOfKey(listContext, owner.BucketID, owner.Key)
	for index := 0; index < len(ids) && err == nil; index++ {
		if !isExtentChecked[ids[index]] {
			isExtentChecked[ids[index]] = true
			err = g.checkExtent(ctx, extent.ID(ids[index]))
		}
	}
	return err
}

func (g *DeletionGuard) checkExtent(ctx context.Context, id extent.ID) error {
	lookupContext, cancel := context.WithTimeout(ctx, rows.TableTimeout)
	defer cancel()
	row, err := g.Table.GetExtent(lookupContext, id)
	if errors.Is(err, extent.ErrNotFound) || err == nil && !g.Client.HasReferencedBytes(ctx, row) {
		return fmt.Errorf("%w: the disks lack bytes of extent %v, which the key references", ErrRetained, id)
	}
	return err
}

// CheckUnknownOwner is CheckFrames for a frame whose header or key is damaged, and which can therefore belong to any key.
func (g *DeletionGuard) CheckUnknownOwner(ctx context.Context) error {
	state, err := g.getCheckedState(ctx)
	if state == LossPossible && !failpoint.IsEnabled("delete-unknown-owner-after-loss") {
		return fmt.Errorf("%w: the owner of a frame is unknown, and the disks may lack bytes of some key", ErrRetained)
	}
	return err
}

func (g *DeletionGuard) getCheckedState(ctx context.Context) (LossState, error) {
	state := g.GetLossState(ctx)
	if state == LossUnchecked && !failpoint.IsEnabled("delete-before-record-check") {
		return state, fmt.Errorf("%w until the records have been compared with the extents", ErrRetained)
	}
	return state, nil
}
