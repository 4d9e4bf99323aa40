package extenttest

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/extent"
)

// Table is an extent table in memory.
type Table struct {
	// IsUnavailable makes every operation wait until its context ends.
	IsUnavailable atomic.Bool
	// FailsLookups makes GetExtent return extent.ErrUnavailable at once.
	FailsLookups atomic.Bool
	// CreatedCount counts the calls of CreateExtent.
	CreatedCount atomic.Int64

	mutex sync.Mutex
	rows  map[extent.ID]*extent.Row
}

func (t *Table) run(ctx context.Context, operation func() error) error {
	if t.IsUnavailable.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rows == nil {
		t.rows = make(map[extent.ID]*extent.Row)
	}
	return operation()
}

// CreateExtent implements extent.Table.
func (t *Table) CreateExtent(ctx context.Context, row *extent.Row) error {
	t.CreatedCount.Add(1)
	return t.run(ctx, func() error {
		if t.rows[extent.ID(row.Id)] != nil {
			return extent.ErrExists
		}
		t.rows[extent.ID(row.Id)] = row.CloneVT()
		return nil
	})
}

// GetExtent implements extent.Table.
func (t *Table) GetExtent(ctx context.Context, id extent.ID) (row *extent.Row, err error) {
	if t.FailsLookups.Load() {
		return nil, extent.ErrUnavailable
	}
	err = t.run(ctx, func() error {
		if row = t.rows[id].CloneVT(); row == nil {
			return extent.ErrNotFound
		}
		return row.CheckFormat()
	})
	return row, err
}

// UpdateExtent implements extent.Table.
func (t *Table) UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error {
	return t.run(ctx, func() error {
		if t.rows[id] == nil {
			return extent.ErrNotFound
		}
		if err := t.rows[id].CheckFormat(); err != nil {
			return err
		}
		row, err := update(t.rows[id].CloneVT())
		if err == nil && row == nil {
			delete(t.rows, id)
		} else if err == nil {
			row.Version++
			t.rows[id] = row.CloneVT()
		}
		return err
	})
}

// ListRows returns a copy of every row.
func (t *Table) ListRows() []*extent.Row {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var rows []*extent.Row
	for _, row := range t.rows {
		rows = append(rows, row.CloneVT())
	}
	return rows
}
