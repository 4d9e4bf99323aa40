package expiry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	// commandsPerEntry bounds the time for which the application of one journal entry delays a client's write.
	commandsPerEntry = 250
	// uploadsPerEntry is lower, because an abort can delete 64 rows one by one.
	uploadsPerEntry = 16
	// bytesPerCommand is what a command counts against the node's limit on background traffic: about its size times
	// the eight followers.
	bytesPerCommand = 512
	// maxEntriesInFlight lets a shard apply one entry while it replicates the next.
	maxEntriesInFlight = 2
	// These bound the repetition of entries with changed records. The rows that remain wait for the next sweep.
	maxAttempts        = 3
	maxRepeatedEntries = 10_000
)

var errSuspended = errors.New("the cluster has a deletion hold, or the clocks of two zones have not confirmed the time recently")

// sweep is one pass over a part of a bucket, under one configuration.
type sweep struct {
	*Service
	bucket *metadata.Bucket
	policy *lifecycle.Policy
	// now is the confirmed time for the current page, in Unix milliseconds.
	now            int64
	passedVersions versionCount
}

// tableSweep describes how a sweep treats one table.
type tableSweep struct {
	table            journal.Table
	targets          []lifecycle.Target
	commandsPerEntry int
	// selectExpired returns the commands for a page.
	selectExpired func(rows []*metadata.KeyValue) ([]expiration, error)
}

// expirationKind names what a command removes.
type expirationKind struct{ metricLabel, auditOperation string }

var (
	kindObject  = &expirationKind{"object", "ExpireObject"}
	kindVersion = &expirationKind{"version", "ExpireNoncurrentVersion"}
	kindMarker  = &expirationKind{"marker", "ExpireDeleteMarker"}
	kindUpload  = &expirationKind{"upload", "ExpireMultipartUpload"}
)

// expiration is a command and the rule that calls for it.
type expiration struct {
	command *metadata.Command
	kind    *expirationKind
	ruleID  string
}

// parsePolicy returns a policy that selects nothing for a bucket without rules.
func (s *Service) parsePolicy(bucket *metadata.Bucket) (*lifecycle.Policy, error) {
	var configuration metadata.BucketConfiguration
	if err := bucket.DecodeConfiguration(&configuration); err != nil {
		return nil, err
	}
	if len(configuration.Lifecycle) == 0 {
		return &lifecycle.Policy{}, nil
	}
	return lifecycle.ParsePolicy(configuration.Lifecycle, s.config.Day)
}

func (s *Service) sweepBucket(ctx context.Context, name string, span keys.Span) error {
	err := s.config.Metadata.RunInCurrentBucket(ctx, name, func(bucket *metadata.Bucket) error {
		policy, err := s.parsePolicy(bucket)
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

// sweepSpan reads the rows of an entry again if one of them has changed before its command, as by compaction.
func (s *sweep) sweepSpan(ctx context.Context, swept *tableSweep, span keys.Span) error {
	spans := []keys.Span{span}
	for range maxAttempts {
		var mutex sync.Mutex // Guards conflicts.
		var conflicts []keys.Span
		commits, commitContext := errgroup.WithContext(ctx)
		commits.SetLimit(maxEntriesInFlight)
		startCommit := func(entry []expiration) {
			commits.Go(func() error {
				hasConflict, err := s.commitEntry(commitContext, entry)
				mutex.Lock()
				defer mutex.Unlock()
				if hasConflict && len(conflicts) < maxRepeatedEntries {
					conflicts = append(conflicts, keys.Span{Start: bytes.Clone(entry[0].command.Key), End: keys.GetRowSpan(entry[len(entry)-1].command.Key).End})
				}
				return err
			})
		}
		var scanErr error
		for index := 0; index < len(spans) && scanErr == nil; index++ {
			scanErr = s.scanSpan(commitContext, swept, spans[index], startCommit)
		}
		if err := cmp.Or(commits.Wait(), scanErr); err != nil {
			return err
		}
		spans = conflicts
	}
	return nil
}

// scanSpan passes the commands for span, which must start with the first row of a key, to startCommit.
func (s *sweep) scanSpan(ctx context.Context, swept *tableSweep, span keys.Span, startCommit func([]expiration)) error {
	for s.passedVersions = (versionCount{}); !span.IsEmpty(); {
		page, err := s.readPage(ctx, swept.table, span)
		if err != nil {
			return err
		}
		s.scannedRows.Add(float64(len(page.Rows)))
		if s.now = s.getSweepTime(); s.now == 0 {
			return errSuspended
		}
		expirations, err := swept.selectExpired(page.Rows)
		if err != nil {
			return err
		}
		for entry := range slices.Chunk(expirations, swept.commandsPerEntry) {
			if err := s.config.Throttle.Wait(ctx, flow.DirectionOut, len(entry)*bytesPerCommand); err != nil {
				return err
			}
			startCommit(entry)
		}
		if span.Start = page.ResumeKey; len(span.Start) == 0 {
			break
		}
	}
	return nil
}

func (s *Service) readPage(ctx context.Context, rowTable journal.Table, span keys.Span) (*metadata.ReadResponse, error) {
	readContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	page, err := s.config.Metadata.Read(readContext, table.NewPageRequest(rowTable, span))
	if err != nil {
		return nil, err
	}
	return page, s.config.Throttle.Wait(ctx, flow.DirectionOut, page.SizeVT())
}

// commitEntry reports whether the record of a command had changed.
func (s *sweep) commitEntry(ctx context.Context, entry []expiration) (hasConflict bool, err error) {
	now := s.getSweepTime()
	if now == 0 {
		return false, errSuspended
	}
	// It dates a delete marker, from which the expired version ages.
	gatewayTime := max(now, s.config.Clock.Wall().UnixMilli())
	commands := make([]*metadata.Command, len(entry))
	for index, expired := range entry {
		commands[index], expired.command.GatewayTime = expired.command, gatewayTime
	}
	commitContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for index, result := range s.config.Metadata.CommitUnderConfiguration(commitContext, s.bucket, commands) {
		switch {
		case result == nil:
			s.countExpiration(entry[index].kind)
			s.auditExpiration(ctx, &entry[index], http.StatusNoContent, "")
		case errors.Is(result, metadata.ErrOutcomeUnknown):
			// If the command was applied, the next sweep finds nothing to record.
			s.auditExpiration(ctx, &entry[index], http.StatusServiceUnavailable, object.ErrUnavailable.Code)
			err = result
		case errors.Is(result, metadata.ErrObjectReplaced):
			hasConflict = true
		case errors.Is(result, metadata.ErrConflict): // The upload has a recent part.
		case !errors.Is(result, metadata.ErrNoSuchUpload) && !errors.Is(result, metadata.ErrPreconditionFailed):
			err = result
		}
	}
	return hasConflict, err
}

func (s *Service) countExpiration(kind *expirationKind) {
	if kind == kindIdleUpload {
		s.idleUploadCount.Inc()
	} else {
		s.expiredCounts.WithLabelValues(kind.metricLabel).Inc()
	}
}

func (s *sweep) auditExpiration(ctx context.Context, expired *expiration, status int, errorCode string) {
	if s.config.Audit == nil {
		return
	}
	s.config.Audit.RecordWhenRoom(ctx, &audit.Event{
		Time: s.config.Clock.Wall(), Operation: expired.kind.auditOperation, RuleID: expired.ruleID, Status: status, ErrorCode: errorCode,
		Bucket: s.bucket.Name, Key: string(keys.DecodeObject(expired.command.Key)), VersionID: object.FormatVersionID(expired.command.VersionId),
	})
}
