package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// Deletion is one key of DeleteObjects.
type Deletion struct {
	Key string
	// VersionID, if not nil, selects a version or a delete marker to remove for good. Conditions are then about that.
	VersionID  []byte
	Conditions *metadata.Conditions
}

// DeletionResult is the outcome of one Deletion.
type DeletionResult struct {
	// MarkerID is the version ID of the delete marker that the deletion has added, or nil.
	MarkerID []byte
	Err      error
}

func (c *Client) newDeleteCommand(conditions *metadata.Conditions) *metadata.Command {
	return &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Conditions: conditions, GatewayTime: c.clock.Wall().UnixMilli()}
}

// PutObject makes object the current version of key. Its frames must name bucket.Id as their owner.
// conditions may be nil.
func (c *Client) PutObject(ctx context.Context, bucket *metadata.Bucket, key string, object *metadata.Object, conditions *metadata.Conditions) error {
	_, err := c.PutVersion(ctx, bucket, key, object, conditions, nil)
	return err
}

// PutVersion is PutObject that also describes the stored version. body is nil, or else the only part of object has no segments yet.
func (c *Client) PutVersion(
	ctx context.Context, bucket *metadata.Bucket, key string, object *metadata.Object, conditions *metadata.Conditions, body *Body,
) (Receipt, error) {
	command := newCommand(bucket, metadata.Operation_OPERATION_PUT_OBJECT, key)
	command.Conditions, command.ExtentIds = conditions, metadata.GetExtentIDs(object.Parts...)
	if !metadata.IsLayoutInline(object.Parts) {
		object = object.CloneVT()
		command.Parts, object.Parts, object.ExternalPartCount = object.Parts, nil, uint32(len(object.Parts))
	}
	command.Value, command.GatewayTime = metadata.EncodeRecord(object), object.ModifiedTime
	if failpoint.IsEnabled("refuse-writes-with-node-down") &&
		slices.ContainsFunc(c.view.Snapshot().Nodes, func(node *topology.Node) bool { return c.view.GetDowntime(node.Id) > 0 }) {
		return Receipt{}, metadata.ErrUnavailable
	}
	storedTime, err := c.commitInBucket(ctx, bucket, command, body, object.Encryption != nil)
	if failpoint.IsEnabled("acknowledge-failed-commit") && (ctx.Err() != nil || errors.Is(err, metadata.ErrOutcomeUnknown)) {
		err = nil
	}
	return newReceipt(command, object.WriteId, storedTime), err
}

// commitByName resolves the bucket and commits command for key.
func (c *Client) commitByName(ctx context.Context, bucketName, key string, command *metadata.Command) error {
	_, err := c.commitVersionByName(ctx, bucketName, key, nil, command)
	return err
}

func (c *Client) commitVersionByName(ctx context.Context, bucketName, key string, versionID []byte, command *metadata.Command) (storedTime int64, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		if err := c.addressCommand(command, bucket, key, versionID); err != nil {
			return err
		}
		storedTime, err = c.commitVersion(ctx, bucket, command, nil)
		return err
	})
	return storedTime, err
}

// readByName resolves the bucket and sends request for key.
func (c *Client) readByName(ctx context.Context, bucketName, key string, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		request.Key, request.BucketGeneration = keys.EncodeObject(bucket.Id, key), bucket.Generation
		if response, err = c.Read(ctx, request); err != nil {
			return c.confirmAbsence(ctx, bucket, err)
		}
		return nil
	})
	return response, err
}

// DeleteObject succeeds for an absent key, unless an If-Match condition makes that ErrNoSuchKey.
func (c *Client) DeleteObject(ctx context.Context, bucketName, key string, conditions *metadata.Conditions) error {
	return c.DeleteVersion(ctx, bucketName, Deletion{Key: key, Conditions: conditions}).Err
}

// DeleteVersion is DeleteObject for a bucket that may have versioning.
func (c *Client) DeleteVersion(ctx context.Context, bucketName string, deletion Deletion) DeletionResult {
	command := c.newDeleteCommand(deletion.Conditions)
	_, err := c.commitVersionByName(ctx, bucketName, deletion.Key, deletion.VersionID, command)
	return newDeletionResult(command, err)
}

func newDeletionResult(command *metadata.Command, err error) DeletionResult {
	if err != nil {
		return DeletionResult{Err: err}
	}
	return DeletionResult{MarkerID: newReceipt(command, command.NewWriteId, 0).VersionID}
}

// DeleteObjects returns the result of DeleteVersion for each deletion, or one error for the bucket. That error is
// ErrNoSuchBucket only if no deletion can have had an effect.
func (c *Client) DeleteObjects(ctx context.Context, bucketName string, deletions []Deletion) ([]DeletionResult, error) {
	results := slices.Repeat([]DeletionResult{{Err: metadata.ErrBucketClosed}}, len(deletions))
	err := c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		var commands []*metadata.Command
		var indexes []int
		for index, deletion := range deletions {
			if errors.Is(results[index].Err, metadata.ErrBucketClosed) {
				command := c.newDeleteCommand(deletion.Conditions)
				if err := c.addressCommand(command, bucket, deletion.Key, deletion.VersionID); err != nil {
					return err
				}
				commands, indexes = append(commands, command), append(indexes, index)
			}
		}
		for position, result := range c.commitAllInBucket(ctx, bucket, commands) {
			if results[indexes[position]] = newDeletionResult(commands[position], result); errors.Is(result, metadata.ErrBucketClosed) {
				err = result
			}
		}
		return err
	})
	if err == nil {
		return results, nil
	}
	if !slices.ContainsFunc(results, func(result DeletionResult) bool { return result.Err == nil }) {
		if index := slices.IndexFunc(results, func(result DeletionResult) bool { return errors.Is(result.Err, metadata.ErrOutcomeUnknown) }); index >= 0 {
			return nil, results[index].Err
		}
		return nil, err
	}
	for index, deletion := range deletions {
		switch {
		case !errors.Is(results[index].Err, metadata.ErrBucketClosed):
		case !errors.Is(err, metadata.ErrNoSuchBucket):
			results[index].Err = err
		case deletion.Conditions.IsEmpty():
			// The bucket was deleted during this call, so the key was absent.
			results[index].Err = nil
		default:
			results[index].Err = deletion.Conditions.Check(nil)
		}
	}
	return results, nil
}

// SetTags replaces the tags of the version of key with versionID or, if that is nil, of the current one.
func (c *Client) SetTags(ctx context.Context, bucketName, key string, versionID, tags []byte) error {
	_, err := c.commitVersionByName(ctx, bucketName, key, versionID, &metadata.Command{Operation: metadata.Operation_OPERATION_SET_TAGS, Value: tags})
	return err
}

// SetAttributes stores the headers, tags and modification time of update in the record of key. With versioning, it adds a
// version that shares the bytes of the one with versionID, or else of the current one. It returns ErrObjectReplaced unless
// the source has the write ID and revision of update, and bucket is current. conditions are about the current version.
func (c *Client) SetAttributes(
	ctx context.Context, bucket *metadata.Bucket, key string, versionID []byte, update *metadata.Object, conditions *metadata.Conditions,
) (Receipt, error) {
	command := &metadata.Command{
		Operation: metadata.Operation_OPERATION_SET_ATTRIBUTES, Value: metadata.EncodeRecord(update), Conditions: conditions,
		GatewayTime: update.ModifiedTime,
	}
	if err := c.addressCommand(command, bucket, key, versionID); err != nil {
		return Receipt{}, err
	}
	storedTime, err := c.commitVersion(ctx, bucket, command, nil)
	if errors.Is(err, metadata.ErrBucketClosed) {
		// The caller has chosen to share the bytes under the replaced configuration, so it must start again.
		_, err = c.reopenBucket(ctx, bucket)
		return Receipt{}, cmp.Or(err, metadata.ErrObjectReplaced)
	}
	return newReceipt(command, command.NewWriteId, storedTime), err
}

// GetObject returns the current version of key, which is shared and must not be modified. Under a key
// lease it waits only for a clock probe, which it shares with other reads.
func (c *Client) GetObject(ctx context.Context, bucketName, key string) (*metadata.Object, error) {
	return c.GetObjectForRange(ctx, bucketName, key, coherence.Range{})
}

// GetObjectForRange is GetObject for a caller that will read byteRange. If that lies in one block, the block
// may arrive with the record, and is then in the block cache.
func (c *Client) GetObjectForRange(ctx context.Context, bucketName, key string, byteRange coherence.Range) (object *metadata.Object, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		object, err = c.lookups.GetObject(ctx, coherence.Key{BucketID: bucket.Id, BucketGeneration: bucket.Generation, Name: key}, byteRange)
		if err != nil {
			return c.confirmAbsence(ctx, bucket, err)
		}
		return nil
	})
	return object, err
}

// ReadObject returns the current version of key from the shard's leader, bypassing every cache.
func (c *Client) ReadObject(ctx context.Context, bucketName, key string) (*metadata.Object, error) {
	return c.readObject(ctx, bucketName, key, 0)
}

// ReadObjectWithLayout is ReadObject that moves the layout rows into the result if one reply holds them all, so that
// no overwrite can come between two calls. It can return ErrObjectReplaced.
func (c *Client) ReadObjectWithLayout(ctx context.Context, bucketName, key string) (*metadata.Object, error) {
	return c.readObject(ctx, bucketName, key, math.MaxInt32)
}

func (c *Client) readObject(ctx context.Context, bucketName, key string, maxLayoutRows uint32) (*metadata.Object, error) {
	response, err := c.readByName(ctx, bucketName, key, &metadata.ReadRequest{Query: metadata.Query_QUERY_OBJECT, Limit: maxLayoutRows})
	if err != nil {
		return nil, err
	}
	object := &metadata.Object{}
	err = metadata.DecodeRecord(response.Value, object)
	if len(response.Parts) > 0 && len(response.Parts) == int(object.ExternalPartCount) {
		object.Parts, object.ExternalPartCount = response.Parts, 0
	}
	return object, err
}

// ReadParts returns the parts of object that overlap length bytes at offset, with at least the
// segments that do. The result must not be modified. If the parts are not in the record and object
// no longer exists, it returns ErrObjectReplaced.
func (c *Client) ReadParts(ctx context.Context, bucketName, key string, object *metadata.Object, offset, length uint64) ([]*metadata.Part, error) {
	end := min(offset+length, object.Size)
	if offset >= end {
		return nil, nil
	}
	parts := object.Parts
	if object.ExternalPartCount == 0 {
		parts = parts[sort.Search(len(parts), func(index int) bool { return parts[index].Offset+parts[index].Size > offset }):]
		return parts[:sort.Search(len(parts), func(index int) bool { return parts[index].Offset >= end })], nil
	}
	for offset < end {
		page, err := c.readLayout(ctx, bucketName, key, object, &metadata.ReadRequest{Limit: object.ExternalPartCount, Offset: offset, Length: end - offset})
		if err != nil {
			return nil, err
		}
		parts = append(parts, page...)
		offset = page[len(page)-1].Offset + page[len(page)-1].Size
	}
	return parts, nil
}

// ReadPartsByIndex is like ReadParts, for up to count parts from index first. A part that HasSegmentRow comes without its segments.
func (c *Client) ReadPartsByIndex(ctx context.Context, bucketName, key string, object *metadata.Object, first, count int) ([]*metadata.Part, error) {
	end := min(first+count, len(object.Parts)+int(object.ExternalPartCount))
	if object.ExternalPartCount == 0 {
		return object.Parts[min(first, end):end], nil
	}
	var parts []*metadata.Part
	for first < end {
		page, err := c.readLayout(ctx, bucketName, key, object, &metadata.ReadRequest{FirstPart: uint32(first), Limit: uint32(end - first)})
		if err != nil {
			return nil, err
		}
		parts, first = append(parts, page...), first+len(page)
	}
	return parts, nil
}

// readLayout returns at least one part.
func (c *Client) readLayout(ctx context.Context, bucketName, key string, object *metadata.Object, request *metadata.ReadRequest) ([]*metadata.Part, error) {
	request.Query, request.WriteId, request.ContentId = metadata.Query_QUERY_LAYOUT, object.WriteId, object.ContentId
	response, err := c.readByName(ctx, bucketName, key, request)
	if err != nil {
		return nil, err
	}
	if len(response.Parts) == 0 {
		return nil, fmt.Errorf("layout of key %q has no part at index %d or offset %d", key, request.FirstPart, request.Offset)
	}
	return response.Parts, nil
}

// ListObjects returns one page. It is current for every key, and a snapshot only within a shard.
func (c *Client) ListObjects(ctx context.Context, bucketName string, query metadata.ListQuery) (*metadata.ListPage, error) {
	return c.listByName(ctx, bucketName, metadata.Query_QUERY_OBJECT_PAGE, query)
}

func (c *Client) listByName(ctx context.Context, bucketName string, kind metadata.Query, query metadata.ListQuery) (page *metadata.ListPage, err error) {
	err = c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) (err error) {
		page, err = c.listBucket(ctx, bucket, kind, query)
		return c.confirmAbsence(ctx, bucket, err)
	})
	return page, err
}

// getListSpan returns the routing keys that can produce an entry after query.StartAfter.
func getListSpan(bucketID uint64, query metadata.ListQuery) keys.Span {
	span := keys.GetPrefixSpan(keys.EncodeObject(bucketID, query.Prefix))
	if query.StartAfter == "" {
		return span
	}
	var commonPrefix []byte
	if strings.HasPrefix(query.StartAfter, query.Prefix) {
		commonPrefix = metadata.FindCommonPrefix([]byte(query.StartAfter), len(query.Prefix), []byte(query.Delimiter))
	}
	start := keys.EncodeObject(bucketID, query.StartAfter)
	switch {
	case commonPrefix != nil:
		start = metadata.EncodePrefixEnd(start, bucketID, commonPrefix)
	case len(query.StartAfterUploadID) > 0:
		start = keys.GetSuccessor(keys.EncodeUpload(start, query.StartAfterUploadID))
	case query.StartAfterSequence != nil:
		start = keys.GetSuccessor(keys.EncodeVersion(start, *query.StartAfterSequence))
	default:
		start = keys.GetRowSpan(start).End
	}
	return span.Intersect(keys.Span{Start: start})
}

// listBucket reads one entry more than the limit, so that IsTruncated is exact.
func (c *Client) listBucket(ctx context.Context, bucket *metadata.Bucket, kind metadata.Query, query metadata.ListQuery) (*metadata.ListPage, error) {
	span := getListSpan(bucket.Id, query)
	if span.IsEmpty() {
		_, err := c.Read(ctx, newRead(bucket, metadata.Query_QUERY_BUCKET_IS_OPEN, ""))
		return &metadata.ListPage{}, err
	}
	request := &metadata.ReadRequest{
		Query: kind, Key: span.Start, EndKey: span.End, BucketGeneration: bucket.Generation,
		Limit: uint32(query.Limit + 1), PrefixSize: uint32(len(query.Prefix)), Delimiter: []byte(query.Delimiter),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prefetcher := listPrefetcher{client: c, encodedPrefixSize: len(keys.EncodeObject(bucket.Id, query.Prefix)), prefetchByStart: map[string]*listPrefetch{}}
	var entries []metadata.ListEntry
	for {
		response, err := prefetcher.readPage(ctx, request, getMinStartKey(bucket.Id, entries, request.Key))
		if err != nil {
			return nil, err
		}
		if entries, err = appendShardEntries(entries, response, kind); err != nil {
			return nil, err
		}
		if len(entries) > query.Limit {
			return &metadata.ListPage{Entries: entries[:query.Limit], IsTruncated: true}, nil
		}
		if len(response.ResumeKey) == 0 {
			return &metadata.ListPage{Entries: entries}, nil
		}
		request.Key, request.Limit = response.ResumeKey, uint32(query.Limit+1-len(entries))
	}
}

// getMinStartKey returns the lowest key from which a read can continue entries. If resumeKey ends their last common
// prefix, a read from inside that prefix differs only by repeating it.
func getMinStartKey(bucketID uint64, entries []metadata.ListEntry, resumeKey []byte) []byte {
	if count := len(entries); count > 0 && entries[count-1].IsPrefix {
		if span := keys.GetPrefixSpan(keys.EncodeObject(bucketID, entries[count-1].Key)); bytes.Equal(span.End, resumeKey) {
			return span.Start
		}
	}
	return resumeKey
}

// appendShardEntries omits a first entry of response that repeats the common prefix at the end of entries.
func appendShardEntries(entries []metadata.ListEntry, response *metadata.ReadResponse, kind metadata.Query) ([]metadata.ListEntry, error) {
	count := len(entries)
	entries, err := metadata.DecodeListEntries(slices.Grow(entries, int(response.EntryCount)), response.Value, kind)
	if count > 0 && count < len(entries) && entries[count].IsPrefix && entries[count].Key == entries[count-1].Key {
		entries = slices.Delete(entries, count, count+1)
	}
	return entries, err
}
