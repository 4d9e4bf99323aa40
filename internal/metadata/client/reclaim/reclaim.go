// Package reclaim is the metadata side of compaction and repair. It fences extents, finds and moves the references
// into them (I12), and deletes idle uploads and unused layouts.
package reclaim

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxParallelShards bounds the concurrent requests of one liveness check or fence.
const maxParallelShards = 16

// maxStepFrames bounds the frames that one request checks, and the moves in flight. A shard's clients wait behind each such step.
const maxStepFrames = 64

// maxUploadsPerEntry bounds the work of one journal entry: a move reads up to 10,000 rows of an upload.
const maxUploadsPerEntry = 8

// Shards is the part of the metadata client that a Reclaimer uses.
type Shards interface {
	table.Shards
	// CommitAll applies commands in any order, and returns the error of each.
	CommitAll(ctx context.Context, commands []*metadata.Command) []error
	// FindShardSpan returns the presumed range of the shard of key. It only divides work, so it may be outdated.
	FindShardSpan(key []byte) keys.Span
	// ReadLivenessHint is Read for metadata.LivenessHintMethod.
	ReadLivenessHint(ctx context.Context, frames []*metadata.FrameQuery) (*metadata.ReadResponse, error)
	ListBuckets(ctx context.Context) ([]*metadata.Bucket, error)
}

// Reclaimer is safe for concurrent use. Its methods retry until their context ends.
type Reclaimer struct {
	shards Shards
	view   *topology.View
}

// New returns a Reclaimer that takes the oldest active epoch from view.
func New(shards Shards, view *topology.View) *Reclaimer { return &Reclaimer{shards, view} }
