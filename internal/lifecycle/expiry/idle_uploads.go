package expiry

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// UploadLifetime is how long a multipart upload that no rule selects may go without a new part.
	UploadLifetime = 7 * 24 * time.Hour
	// MinIdleEpochs must have passed too: a day at the default interval, whatever the wall clocks say.
	MinIdleEpochs = 144
	// idleSweepInterval is the period of the search for idle uploads, and for those of deleted buckets.
	idleSweepInterval = time.Minute
	// idleUploadsPerEntry bounds the work of one journal entry: the shard reads up to 10,000 parts of each upload.
	idleUploadsPerEntry = 8
)

// kindIdleUpload has no rule, and a counter of its own.
var kindIdleUpload = &expirationKind{auditOperation: kindUpload.auditOperation}

// runIdleSweeps aborts the uploads that no rule covers, until ctx ends.
func (s *Service) runIdleSweeps(ctx context.Context) {
	for clock.Sleep(ctx, idleSweepInterval) {
		for _, shard := range s.config.GetLedShards() {
			err := s.sweepIdleUploads(ctx, keys.GetObjectSpan().Intersect(routing.GetSpan(shard)))
			if err != nil && !errors.Is(err, errSuspended) && ctx.Err() == nil {
				s.config.Logger.Warn("cannot abort idle uploads; will retry", "shard", shard.Id, "error", err)
			}
		}
	}
}

func (s *Service) sweepIdleUploads(ctx context.Context, span keys.Span) error {
	for !span.IsEmpty() {
		now := s.getSweepTime()
		if now == 0 {
			return errSuspended
		}
		page, err := s.readPage(ctx, metadata.UploadTable, span)
		if err != nil {
			return err
		}
		if err := s.abortIdleUploads(ctx, page.Rows, now); err != nil {
			return err
		}
		span.Start = page.ResumeKey
		if len(span.Start) == 0 {
			break
		}
	}
	return nil
}

// abortIdleUploads lists the buckets after rows were read, so a bucket that is absent was deleted.
func (s *Service) abortIdleUploads(ctx context.Context, rows []*metadata.KeyValue, now int64) error {
	if len(rows) == 0 {
		return nil
	}
	listContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	buckets, err := s.config.Metadata.ListBuckets(listContext)
	if err != nil {
		return err
	}
	rowsByBucket := map[uint64][]*metadata.KeyValue{}
	for _, row := range rows {
		bucketID, _ := keys.GetBucketID(row.Key)
		rowsByBucket[bucketID] = append(rowsByBucket[bucketID], row)
	}
	var errs []error
	for _, bucket := range buckets {
		if bucketRows := rowsByBucket[bucket.Id]; bucketRows != nil {
			delete(rowsByBucket, bucket.Id)
			errs = append(errs, s.abortUploadsWithoutRule(ctx, bucket, bucketRows, now))
		}
	}
	for _, bucketRows := range rowsByBucket {
		errs = append(errs, s.abortUploadsOfDeletedBucket(ctx, bucketRows))
	}
	return errors.Join(errs...)
}

// abortUploadsWithoutRule commits under the configuration of bucket, so a rule that is added meanwhile holds.
func (s *Service) abortUploadsWithoutRule(ctx context.Context, bucket *metadata.Bucket, rows []*metadata.KeyValue, now int64) error {
	if !s.config.View.Snapshot().Supports(topology.FeatureIdleAbortGenerations) {
		return nil
	}
	policy, err := s.parsePolicy(bucket)
	if err != nil {
		return err
	}
	idleSince := &metadata.ActivityTime{
		UnixMilliseconds: now - UploadLifetime.Milliseconds(),
		Epoch:            max(s.config.View.Snapshot().Epoch, MinIdleEpochs) - MinIdleEpochs,
	}
	var expirations []expiration
	for _, row := range rows {
		upload := &metadata.Upload{}
		if err := decodeRow(row, upload); err != nil {
			return err
		}
		_, hasRule := policy.FindDeadline(lifecycle.IncompleteUpload, &lifecycle.Candidate{Key: decodeRowKey(row.Key)})
		if idleSince.IsBefore(upload.CreatedTime, upload.Epoch) || hasRule && !failpoint.IsEnabled("abort-idle-upload-under-rule") {
			continue
		}
		expirations = append(expirations, expiration{command: buildAbort(row, upload, idleSince), kind: kindIdleUpload})
	}
	bucketSweep := &sweep{Service: s, bucket: bucket}
	for entry := range slices.Chunk(expirations, idleUploadsPerEntry) {
		if _, err := bucketSweep.commitEntry(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// abortUploadsOfDeletedBucket writes no audit line, because DeleteBucket has one.
func (s *Service) abortUploadsOfDeletedBucket(ctx context.Context, rows []*metadata.KeyValue) error {
	for entryRows := range slices.Chunk(rows, uploadsPerEntry) {
		// A recovery may have lost the row of the bucket.
		if s.getSweepTime() == 0 {
			return errSuspended
		}
		var commands []*metadata.Command
		for _, row := range entryRows {
			upload := &metadata.Upload{}
			if err := decodeRow(row, upload); err != nil {
				return err
			}
			commands = append(commands, buildAbort(row, upload, &metadata.ActivityTime{UnixMilliseconds: math.MaxInt64, Epoch: math.MaxUint32}))
		}
		commitContext, cancel := context.WithTimeout(ctx, stepTimeout)
		results := s.config.Metadata.CommitAll(commitContext, commands)
		cancel()
		for _, result := range results {
			if result == nil {
				s.idleUploadCount.Inc()
			} else if !errors.Is(result, metadata.ErrNoSuchUpload) {
				return result
			}
		}
	}
	return nil
}
