package expiry

import (
	"context"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	// commandsPerEntry bounds the time for which the application of one journal entry delays a client's write.
	commandsPerEntry = 250
	// uploadsPerEntry is lower, because an abort can delete 64 rows one by one.
	uploadsPerEntry = 16
	// bytesPerCommand is what a command counts against the node's limit on background traffic: about its size times
	// the eight followers.
	bytesPerCommand = 512
	// maxPageAttempts bounds the reads of a page whose records change before their commands, as by compaction.
	// Those that remain wait for the next sweep.
	maxPageAttempts = 3
)

var errTimeUnconfirmed = errors.New("the clocks of two zones have not confirmed the time recently")

// sweep is one pass over a part of a bucket, under one configuration.
type sweep struct {
	*Service
	bucket *metadata.Bucket
	policy *lifecycle.Policy
	// now is the confirmed time for the current page, in Unix milliseconds.
	now int64
	// pageStart and pageEnd count the noncurrent versions before the current page, and up to its end.
	pageStart, pageEnd versionCount
}

// tableSweep describes how a sweep treats one table.
type tableSweep struct {
	table            journal.Table
	targets          []lifecycle.Target
	commandsPerEntry int
	// selectExpired returns the commands for a page.
	selectExpired func(rows []*metadata.KeyValue) ([]expiration, error)
}

// expiration is a command and the label of its metric.
type expiration struct {
	command *metadata.Command
	kind    string
}

func (s *Service) sweepBucket(ctx context.Context, name string, span keys.Span) error {
	err := s.config.Metadata.RunInCurrentBucket(ctx, name, func(bucket *metadata.Bucket) error {
		var configuration metadata.BucketConfiguration
		if err := bucket.DecodeConfiguration(&configuration); err != nil || len(configuration.Lifecycle) == 0 {
			return err
		}
		policy, err := lifecycle.ParsePolicy(configuration.Lifecycle, s.config.Day)
		if err != nil {
			return err
		}
		return (&sweep{Service: s, bucket: bucket, policy: policy}).sweepTables(ctx, span)
	})
	if errors.Is(err, metadata.ErrNoSuchBucket) {
		return nil
	}
	return err
}

func (s *sweep) sweepTables(ctx context.Context, span keys.Span) error {
	for _, swept := range []tableSweep{
		{metadata.UploadTable, []lifecycle.Target{lifecycle.IncompleteUpload}, uploadsPerEntry, s.selectUploads},
		{metadata.MainTable, []lifecycle.Target{lifecycle.CurrentVersion}, commandsPerEntry, s.selectObjects},
		{metadata.VersionTable, []lifecycle.Target{lifecycle.NoncurrentVersion, lifecycle.LoneMarker}, commandsPerEntry, s.selectVersions},
	} {
		for _, prefix := range s.policy.ListPrefixes(swept.targets...) {
			if err := s.sweepSpan(ctx, &swept, span.Intersect(keys.GetPrefixSpan(keys.EncodeObject(s.bucket.Id, prefix)))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sweep) sweepSpan(ctx context.Context, swept *tableSweep, span keys.Span) error {
	for attempt := 1; !span.IsEmpty(); attempt++ {
		page, err := s.readPage(ctx, swept.table, span)
		if err != nil {
			return err
		}
		if s.now = s.config.Clock.GetConfirmedTime(); s.now == 0 {
			return errTimeUnconfirmed
		}
		expirations, err := swept.selectExpired(page.Rows)
		if err != nil {
			return err
		}
		hasConflict := false
		for entry := range slices.Chunk(expirations, swept.commandsPerEntry) {
			conflictCount, err := s.commitEntry(ctx, entry)
			if hasConflict = hasConflict || conflictCount > 0; err != nil {
				return err
			}
		}
		if hasConflict && attempt < maxPageAttempts {
			continue
		}
		s.pageStart = s.pageEnd
		if span.Start, attempt = page.ResumeKey, 0; len(span.Start) == 0 {
			break
		}
	}
	return nil
}

func (s *sweep) readPage(ctx context.Context, rowTable journal.Table, span keys.Span) (*metadata.ReadResponse, error) {
	readContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	page, err := s.config.Metadata.Read(readContext, table.NewPageRequest(rowTable, span))
	if err != nil {
		return nil, err
	}
	s.scannedRows.Add(float64(len(page.Rows)))
	return page, s.config.Throttle.Wait(ctx, flow.DirectionOut, page.SizeVT())
}

// commitEntry returns the number of commands whose record had changed.
func (s *sweep) commitEntry(ctx context.Context, entry []expiration) (conflictCount int, err error) {
	if err := s.config.Throttle.Wait(ctx, flow.DirectionOut, len(entry)*bytesPerCommand); err != nil {
		return 0, err
	}
	// It dates a delete marker, from which the expired version ages.
	gatewayTime := max(s.now, s.config.Clock.Wall().UnixMilli())
	commands := make([]*metadata.Command, len(entry))
	for index, expired := range entry {
		commands[index], expired.command.GatewayTime = expired.command, gatewayTime
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for index, result := range s.config.Metadata.CommitUnderConfiguration(ctx, s.bucket, commands) {
		switch {
		case result == nil:
			s.expiredCounts.WithLabelValues(entry[index].kind).Inc()
		case errors.Is(result, metadata.ErrObjectReplaced):
			conflictCount++
		case !errors.Is(result, metadata.ErrNoSuchUpload) && !errors.Is(result, metadata.ErrPreconditionFailed):
			err = result
		}
	}
	return conflictCount, err
}
