package state

import (
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// versionedBucketSet has the ID of each bucket in which the shard may have a version that was written with versioning.
// With it, the commands for other buckets need not look for versions.
type versionedBucketSet map[uint64]bool

// loadVersionedBuckets skips the rows that a split copied from the other half.
func loadVersionedBuckets(reader localReader, span keys.Span) (versionedBucketSet, error) {
	buckets := make(versionedBucketSet)
	return buckets, scanLocalRows(reader, versionedPrefix, func(id uint64, _ []byte) error {
		if !span.Intersect(keys.GetBucketContentSpan(id)).IsEmpty() {
			buckets[id] = true
		}
		return nil
	})
}

func (v versionedBucketSet) add(batch journal.Batch, id uint64) error {
	if v[id] {
		return nil
	}
	v[id] = true
	return setLocalNumber(batch, versionedPrefix, id, 1)
}

func (v versionedBucketSet) merge(batch journal.Batch, absorbed versionedBucketSet) (err error) {
	for id := range absorbed {
		if err == nil && !failpoint.IsEnabled("merge-without-versioned-buckets") {
			err = v.add(batch, id)
		}
	}
	return err
}

// removeIfEmpty runs when the bucket is closed, as it is before its deletion.
func (v versionedBucketSet) removeIfEmpty(batch journal.Batch, id uint64) error {
	if !v[id] {
		return nil
	}
	if hasVersions, err := hasAnyVersion(batch, keys.GetBucketContentSpan(id)); err != nil || hasVersions {
		return err
	}
	delete(v, id)
	return batch.DeleteLocal(encodeLocalKey(versionedPrefix, id))
}

// hasAnyVersion reports whether a key in span has an object or a delete marker.
func hasAnyVersion(reader journal.Reader, span keys.Span) (hasVersions bool, err error) {
	stopScan := func(_, _ []byte) error {
		hasVersions = true
		return errStopScan
	}
	err = reader.ReadSnapshot(func(snapshot journal.Reader) error {
		if err := scanRows(snapshot, metadata.MainTable, span, stopScan); err != nil || hasVersions || failpoint.IsEnabled("drain-ignores-versions") {
			return err
		}
		return scanRows(snapshot, metadata.VersionTable, span, stopScan)
	})
	return hasVersions, err
}
