package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// Receipt describes the version or the delete marker that a command has added.
type Receipt struct {
	// StoredTime is the modification time of a version. It is 0 if the reply to the first attempt was lost.
	StoredTime int64
	// VersionID is nil if the bucket has no versioning, or if the command has added nothing.
	VersionID []byte
}

// newReceipt takes the last attempt of a successful command, and the write ID that it gave to a version.
func newReceipt(command *metadata.Command, writeID []byte, storedTime int64) Receipt {
	return Receipt{storedTime, command.Versioning.SelectVersionID(writeID)}
}

// setVersioningFields is a part of setBucketFields.
func setVersioningFields(command *metadata.Command, bucket *metadata.Bucket) {
	command.Versioning, command.NewWriteId = bucket.GetVersioning(), nil
	if command.Versioning == metadata.Versioning_VERSIONING_UNSPECIFIED {
		return
	}
	if command.Operation == metadata.Operation_OPERATION_SET_ATTRIBUTES {
		writeID := extent.NewWriteID()
		command.NewWriteId = writeID[:]
	} else if command.Operation == metadata.Operation_OPERATION_DELETE_OBJECT && len(command.VersionId) == 0 {
		writeID := extent.NewWriteID()
		command.NewWriteId = writeID[:metadata.MarkerIDSize]
	}
}

// mayHaveVersions returns false only while the cluster is being upgraded. A shard that accepts the generation of bucket then has
// only null versions in it, however old this node's map is.
func (c *Client) mayHaveVersions(bucket *metadata.Bucket) bool {
	return c.view.Snapshot().Supports(topology.FeatureVersioning) || bucket.GetVersioning() != metadata.Versioning_VERSIONING_UNSPECIFIED
}

// addressCommand prepares command for an attempt in bucket. versionID may be nil.
func (c *Client) addressCommand(command *metadata.Command, bucket *metadata.Bucket, key string, versionID []byte) error {
	if command.Key, command.VersionId = keys.EncodeObject(bucket.Id, key), versionID; len(versionID) > 0 && !c.mayHaveVersions(bucket) {
		if command.VersionId = nil; !bytes.Equal(versionID, metadata.NullVersionID) {
			return fmt.Errorf("%w: version %x of key %q", metadata.ErrUpgradePending, versionID, key)
		}
	}
	setBucketFields(command, bucket)
	return nil
}

// IsVersioned reports whether the bucket of ResolveBucket has versioning. That is current after a request that found a key absent.
func (c *Client) IsVersioned(ctx context.Context, bucketName string) (bool, error) {
	bucket, err := c.ResolveBucket(ctx, bucketName)
	return err == nil && bucket.GetVersioning() != metadata.Versioning_VERSIONING_UNSPECIFIED, err
}

// ReadVersion returns the version of key with versionID or, if that is nil, the newest. Either can be a delete marker. It bypasses
// every cache, and returns ErrNoSuchKey if there is none.
func (c *Client) ReadVersion(ctx context.Context, bucketName, key string, versionID []byte) (version *metadata.Object, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		if version, err = c.readVersionInBucket(ctx, bucket, key, versionID); err != nil {
			return c.confirmAbsence(ctx, bucket, err)
		}
		return nil
	})
	return version, err
}

func (c *Client) readVersionInBucket(ctx context.Context, bucket *metadata.Bucket, key string, versionID []byte) (*metadata.Object, error) {
	request := newRead(bucket, metadata.Query_QUERY_VERSION, key)
	if request.VersionId = versionID; !c.mayHaveVersions(bucket) {
		request.Query = metadata.Query_QUERY_OBJECT
	}
	response, err := c.Read(ctx, request)
	if err != nil {
		return nil, err
	}
	version := &metadata.Object{}
	if err := metadata.DecodeRecord(response.Value, version); err != nil || len(versionID) > 0 && !bytes.Equal(version.GetVersionID(), versionID) {
		return nil, cmp.Or(err, metadata.ErrNoSuchKey)
	}
	return version, nil
}

// ListVersions returns one page of versions and delete markers. If startAfterID is not nil and query has no StartAfterSequence,
// the page begins after that version of key query.StartAfter, or with its newest if that version is absent.
func (c *Client) ListVersions(ctx context.Context, bucketName string, query metadata.ListQuery, startAfterID []byte) (page *metadata.VersionPage, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		if c.mayHaveVersions(bucket) {
			page, err = c.listBucketVersions(ctx, bucket, query, startAfterID)
		} else {
			page, err = c.listNullVersions(ctx, bucket, query)
		}
		return c.confirmAbsence(ctx, bucket, err)
	})
	return page, err
}

func (c *Client) listBucketVersions(ctx context.Context, bucket *metadata.Bucket, query metadata.ListQuery, startAfterID []byte) (*metadata.VersionPage, error) {
	if len(startAfterID) > 0 && query.StartAfterSequence == nil {
		query.StartAfterSequence = new(uint64(math.MaxUint64))
		if version, err := c.readVersionInBucket(ctx, bucket, query.StartAfter, startAfterID); err == nil {
			query.StartAfterSequence = &version.VersionSequence
		} else if !errors.Is(err, metadata.ErrNoSuchKey) {
			return nil, err
		}
	}
	span, page := getListSpan(bucket.Id, query), &metadata.VersionPage{}
	if span.IsEmpty() {
		_, err := c.Read(ctx, newRead(bucket, metadata.Query_QUERY_BUCKET_IS_OPEN, ""))
		return page, err
	}
	request := &metadata.ReadRequest{
		Query: metadata.Query_QUERY_VERSION_PAGE, Key: span.Start, EndKey: span.End, BucketGeneration: bucket.Generation,
		PrefixSize: uint32(len(query.Prefix)), Delimiter: []byte(query.Delimiter),
	}
	// One entry beyond the limit makes IsTruncated exact.
	for len(request.Key) > 0 && len(page.Entries) <= query.Limit {
		request.Limit = uint32(query.Limit + 1 - len(page.Entries))
		response, err := c.readWithinListLimits(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, row := range response.Rows {
			entry := metadata.VersionEntry{Key: string(row.Key)}
			if len(row.Value) > 0 {
				entry.Version = &metadata.Object{}
				if err := metadata.DecodeRecord(row.Value, entry.Version); err != nil {
					return nil, err
				}
			}
			page.Entries = append(page.Entries, entry)
		}
		request.Key = response.ResumeKey
	}
	page.Entries, page.IsTruncated = page.Entries[:min(len(page.Entries), query.Limit)], len(page.Entries) > query.Limit
	return page, nil
}

// listNullVersions needs no topology.FeatureVersioning. Its entries lack headers and tags.
func (c *Client) listNullVersions(ctx context.Context, bucket *metadata.Bucket, query metadata.ListQuery) (*metadata.VersionPage, error) {
	objects, err := c.listBucket(ctx, bucket, metadata.Query_QUERY_OBJECT_PAGE, query)
	if err != nil {
		return nil, err
	}
	page := &metadata.VersionPage{Entries: make([]metadata.VersionEntry, len(objects.Entries)), IsTruncated: objects.IsTruncated}
	for index, entry := range objects.Entries {
		if page.Entries[index].Key = entry.Key; !entry.IsPrefix {
			page.Entries[index].Version = &metadata.Object{Size: entry.Size, Md5: entry.MD5[:], PartCount: entry.PartCount, ModifiedTime: entry.ModifiedTime}
		}
	}
	return page, nil
}
