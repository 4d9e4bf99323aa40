// Package floor makes every shard of a key range refuse something, such as the old generations of a bucket.
//
// A floor is shard-local state that only rises. A split copies it to both halves, and a merge keeps the higher one. So a
// key that one read has found behind the floor stays so in every shard that owns it later. Only a rebuild can lower it.
package floor

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	// minParallelShards is the lowest limit on concurrent visits.
	minParallelShards = 16
	// maxRoundCount bounds the shards that are visited in sequence, because a deadline does not grow with their number.
	maxRoundCount = 8
)

// Shards sends requests to the leader of their key, and retries them until the context ends.
type Shards interface {
	Read(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error)
	Commit(ctx context.Context, command *metadata.Command) error
	// FindShardSpan returns the presumed range of the shard of key. It only divides work, so it may be outdated.
	FindShardSpan(key []byte) keys.Span
}

// Floor describes one kind and value of a floor. Raise sends copies of its messages, with their keys set.
type Floor struct {
	// Check must read the stored floor. It gets STATUS_CONFLICT if that is too low, and otherwise the resume_key of the shard.
	Check *metadata.ReadRequest
	// Command raises the floor, and has no effect on a higher one.
	Command *metadata.Command
	// OnConfirmed may be nil. It is called concurrently with each successful reply to Check, and its error ends Raise.
	OnConfirmed func(context.Context, *metadata.ReadResponse) error
}

// Raise returns nil once every key of span is in a shard that has floor, whatever splits and merges happen meanwhile.
// After an error, any of the shards may have it.
func Raise(ctx context.Context, shards Shards, span keys.Span, floor Floor) error {
	return VisitSpans(ctx, shards, span, func(ctx context.Context, span keys.Span) error {
		for span.Start = keys.PadToBucketPrefix(span.Start); !span.IsEmpty(); {
			response, err := raiseInShard(ctx, shards, span, floor)
			if err == nil && floor.OnConfirmed != nil {
				err = floor.OnConfirmed(ctx, response)
			}
			if err != nil || len(response.ResumeKey) == 0 {
				return err
			}
			span.Start = keys.PadToBucketPrefix(response.ResumeKey)
		}
		return nil
	})
}

// raiseInShard raises floor at span.Start. Only the reply to Check counts, because it alone names the range of the shard.
func raiseInShard(ctx context.Context, shards Shards, span keys.Span, floor Floor) (*metadata.ReadResponse, error) {
	check, command := floor.Check.CloneVT(), floor.Command.CloneVT()
	check.Key, check.EndKey, command.Key = span.Start, span.End, span.Start
	for {
		if response, err := shards.Read(ctx, check); !errors.Is(err, metadata.ErrConflict) {
			return response, err
		}
		if err := shards.Commit(ctx, command); err != nil {
			return nil, err
		}
	}
}

// VisitSpans runs visit concurrently for the part of span in each presumed shard. The parts cover span without a gap,
// whatever the real shards are.
func VisitSpans(ctx context.Context, shards Shards, span keys.Span, visit func(context.Context, keys.Span) error) error {
	var parts []keys.Span
	for !span.IsEmpty() {
		part := span.Intersect(shards.FindShardSpan(span.Start))
		if parts, span.Start = append(parts, part), part.End; len(part.End) == 0 {
			break
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(minParallelShards, (len(parts)+maxRoundCount-1)/maxRoundCount))
	for _, part := range parts {
		group.Go(func() error { return visit(ctx, part) })
	}
	return group.Wait()
}
