package loss

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxConcurrentKeys = 16
	versionsPerPage   = 100
)

// frameID identifies a segment.
type frameID struct{ extentID, offset uint64 }

// findDamagedObjects verifies every segment in an unrecoverable extent, because most of such an extent can be intact.
func (s *search) findDamagedObjects(ctx context.Context) error {
	isUnrecoverable, err := callWithTimeout(ctx, s.ListUnrecoverableExtents)
	if err != nil || len(isUnrecoverable) == 0 {
		return err
	}
	var last []metadata.SegmentOwner // The next page can have further parts of the last key.
	err = scanObjectSpace(ctx, func(startKey []byte) ([]byte, error) {
		owners, resumeKey, err := s.readOwners(ctx, startKey, isUnrecoverable, last)
		if err != nil || len(owners) == 0 {
			return resumeKey, err
		}
		last = owners[len(owners)-1:]
		return resumeKey, s.visitOwners(ctx, owners[:len(owners)-1])
	})
	return errors.Join(err, s.visitOwners(ctx, last))
}

// readOwners appends those of one page to owners. It sends a shard only the unrecoverable extents that the page references.
func (s *search) readOwners(ctx context.Context, startKey []byte, isUnrecoverable map[uint64]bool, owners []metadata.SegmentOwner) (_ []metadata.SegmentOwner, resumeKey []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ids, resumeKey, err := s.Metadata.ListReferencedExtents(ctx, startKey)
	if ids = slices.DeleteFunc(ids, func(id uint64) bool { return !isUnrecoverable[id] }); err == nil && len(ids) > 0 {
		owners, err = s.Metadata.AppendOwners(ctx, owners, ids, keys.Span{Start: startKey, End: resumeKey})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read the records: %w", err)
	}
	return owners, resumeKey, nil
}

func (s *search) visitOwners(ctx context.Context, owners []metadata.SegmentOwner) error {
	results := make([][]Object, len(owners))
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentKeys)
	for index, owner := range owners {
		checks.Go(func() error {
			states, err := s.verifyParts(ctx, owner.Parts)
			if err == nil && len(states) > 0 {
				results[index], err = s.findReferences(ctx, owner.Key, states)
			}
			return err
		})
	}
	err := checks.Wait()
	for _, object := range slices.Concat(results...) {
		s.visit(object)
	}
	return err
}

// verifyParts returns the state of each segment that is not readable.
func (s *search) verifyParts(ctx context.Context, parts []*metadata.Part) (map[frameID]State, error) {
	states, rows := make(map[frameID]State), make(map[uint64]*extent.Row)
	for _, part := range parts {
		for _, segment := range part.Segments {
			row, isKnown := rows[segment.ExtentId]
			if !isKnown {
				var err error
				row, err = callWithTimeout(ctx, func(ctx context.Context) (*extent.Row, error) {
					return s.Metadata.GetExtent(ctx, extent.ID(segment.ExtentId))
				})
				if err != nil && !errors.Is(err, extent.ErrNotFound) {
					return nil, fmt.Errorf("read the row of extent %v: %w", extent.ID(segment.ExtentId), err)
				}
				rows[segment.ExtentId] = row
			}
			if row == nil {
				continue // Compaction has reclaimed the extent, so no record references it any more.
			}
			if state := s.verifySegment(ctx, row, extent.WriteID(part.WriteId), segment); state != "" {
				states[frameID{segment.ExtentId, segment.Offset}] = state
			}
		}
	}
	return states, ctx.Err()
}

// verifySegment returns "" if every block is readable. As in a GET, each block may come from other disks.
func (s *search) verifySegment(ctx context.Context, row *extent.Row, writeID extent.WriteID, segment *extent.Segment) State {
	state, blockCount := s.verifyRange(ctx, row, writeID, segment), extent.CountBlocks(int(segment.Length))
	if state == "" || blockCount == 1 {
		return state
	}
	for index := range blockCount {
		start := index * extent.BlockSize
		block := &extent.Segment{
			ExtentId: segment.ExtentId, Offset: segment.Offset + uint64(extent.GetBlockOffset(index)-extent.GetBlockOffset(0)),
			Start: segment.Start + uint64(start), Length: min(extent.BlockSize, segment.Length-uint32(start)),
		}
		if state := s.verifyRange(ctx, row, writeID, block); state != "" {
			return state
		}
	}
	return ""
}

// verifyRange returns "" if one replica, or enough fragments, have all of segment. It bypasses the caches, which can outlast the disks.
func (s *search) verifyRange(ctx context.Context, row *extent.Row, writeID extent.WriteID, segment *extent.Segment) State {
	state, snapshot := StateLost, s.View.Snapshot()
	isIntact := func(err error) bool {
		if err != nil && !errors.Is(err, extent.ErrCorrupt) && !extent.HasStatus(err, extent.Status_STATUS_CORRUPT) && !extent.HasStatus(err, extent.Status_STATUS_MISSING) {
			state = StateUnverified
		}
		return err == nil
	}
	for _, id := range topology.AppendMissingDisks(slices.Clone(row.Disks), row.UnexaminedDisks) {
		switch disk, _ := snapshot.FindDisk(id); {
		case disk.GetState() == topology.DiskState_DISK_STATE_FAILED, disk == nil && id <= snapshot.LastDiskId:
		case !s.Extents.IsReachable(id):
			state = StateUnverified
		case isIntact(s.Extents.VerifySegment(ctx, id, writeID, segment)):
			return ""
		}
	}
	if row.IsEncoded() && isIntact(s.Extents.VerifyEncodedSegment(ctx, row.Encoding, writeID, segment)) {
		return ""
	}
	return state
}

// findReferences returns the versions and uploads of a key that have one of the segments in states. It reads them after the
// verification, so it omits an object that was deleted or moved meanwhile.
func (s *search) findReferences(ctx context.Context, objectKey []byte, states map[frameID]State) (objects []Object, err error) {
	template, unclaimed := s.describeKey(objectKey), maps.Clone(states)
	if bucketID, _ := keys.GetBucketID(objectKey); s.bucketNames[bucketID] != "" {
		err = s.visitVersions(ctx, template.Bucket, template.Key, func(version *metadata.Object, parts []*metadata.Part, role Role) {
			for frame := range iterateFrames(parts) {
				delete(unclaimed, frame)
			}
			if state := findWorstState(parts, states); state != "" {
				objects = append(objects, Object{
					Bucket: template.Bucket, Key: template.Key, VersionID: formatVersionID(version), Role: role, State: state,
				})
			}
		})
	}
	if err != nil || len(unclaimed) == 0 {
		return objects, err
	}
	var ids []uint64
	for frame := range unclaimed {
		ids = append(ids, frame.extentID)
	}
	owners, err := callWithTimeout(ctx, func(ctx context.Context) ([]metadata.SegmentOwner, error) {
		return s.Metadata.AppendOwners(ctx, nil, ids, keys.Span{Start: objectKey, End: keys.GetRowSpan(objectKey).End})
	})
	for _, owner := range owners {
		if state := findWorstState(owner.Parts, unclaimed); state != "" {
			objects = append(objects, Object{Bucket: template.Bucket, Key: template.Key, Role: RoleUpload, State: state})
		}
	}
	return objects, err
}

func iterateFrames(parts []*metadata.Part) iter.Seq[frameID] {
	return func(yield func(frameID) bool) {
		for _, part := range parts {
			for _, segment := range part.Segments {
				if !yield(frameID{segment.ExtentId, segment.Offset}) {
					return
				}
			}
		}
	}
}

// findWorstState returns "" if states has no segment of parts.
func findWorstState(parts []*metadata.Part, states map[frameID]State) (worst State) {
	for frame := range iterateFrames(parts) {
		if state := states[frame]; worst == "" || state == StateLost {
			worst = state
		}
	}
	return worst
}

// visitVersions visits the versions of key that have bytes, the newest first.
func (s *search) visitVersions(ctx context.Context, bucket, key string, visit func(*metadata.Object, []*metadata.Part, Role)) error {
	for query, role := (metadata.ListQuery{Prefix: key, Limit: versionsPerPage}), RoleCurrent; ; {
		page, err := callWithTimeout(ctx, func(ctx context.Context) (*metadata.VersionPage, error) {
			return s.Metadata.ListVersions(ctx, bucket, query, nil)
		})
		if err != nil {
			return ignoreAbsence(err)
		}
		for _, entry := range page.Entries {
			if entry.Key != key {
				return nil
			}
			parts, err := callWithTimeout(ctx, func(ctx context.Context) ([]*metadata.Part, error) {
				version, err := s.Metadata.ReadVersion(ctx, bucket, key, entry.Version.GetVersionID())
				if err != nil {
					return nil, err
				}
				return s.Metadata.ReadParts(ctx, bucket, key, version, 0, version.Size)
			})
			if err := ignoreAbsence(err); err != nil {
				return err
			}
			visit(entry.Version, parts, role)
			query.StartAfter, query.StartAfterSequence, role = key, &entry.Version.VersionSequence, RoleNoncurrent
		}
		if !page.IsTruncated {
			return nil
		}
	}
}

func ignoreAbsence(err error) error {
	if errors.Is(err, metadata.ErrNoSuchKey) || errors.Is(err, metadata.ErrNoSuchBucket) || errors.Is(err, metadata.ErrObjectReplaced) {
		return nil
	}
	return err
}
