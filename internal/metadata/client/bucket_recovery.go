package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// recoveredPolicyFormat takes the bucket's name. The lost policy may have denied any request, so this one permits only deletions
// until a key without grants removes it.
const recoveredPolicyFormat = `{"Version": "2012-10-17", "Statement": [{"Sid": "RecoveredBucket", "Effect": "Deny", "Principal": "*", ` +
	`"NotAction": ["s3:DeleteObject", "s3:DeleteObjectVersion", "s3:DeleteBucket"], ` +
	`"Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}]}`

// RestoreBucketRows creates the bucket "recovered-ID" for each bucket ID that has objects or versions and no row, as after
// a restore or a forced recovery. It returns the names that it has created, also with an error.
//
// A bucket is created before its first record, and deleted only when it has none and can get none (I13). So a row
// is lost if it is absent between two reads that each find a record.
func (c *Client) RestoreBucketRows(ctx context.Context) (names []string, err error) {
	ids, err := c.listBucketIDsWithRecords(ctx)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	buckets, err := c.ListBuckets(ctx)
	if err != nil {
		return nil, err
	}
	for _, bucket := range buckets {
		delete(ids, bucket.Id)
	}
	for id := range ids {
		bucket, err := c.restoreBucketRow(ctx, id)
		if err != nil && !errors.Is(err, metadata.ErrBucketExists) {
			return names, fmt.Errorf("restore the row of bucket %016x: %w", id, err)
		}
		if bucket != nil {
			names = append(names, bucket.Name)
		}
	}
	return names, nil
}

// listBucketIDsWithRecords reads one row of each bucket from each table.
func (c *Client) listBucketIDsWithRecords(ctx context.Context) (map[uint64]bool, error) {
	ids := make(map[uint64]bool)
	for _, rowTable := range []journal.Table{metadata.MainTable, metadata.VersionTable} {
		for span := keys.GetObjectSpan(); ; {
			key, err := c.findFirstKey(ctx, rowTable, span)
			if err != nil {
				return nil, err
			}
			id, isFound := keys.GetBucketID(key)
			if !isFound {
				break
			}
			ids[id] = true
			span.Start = keys.GetBucketContentSpan(id).End
		}
	}
	return ids, nil
}

// restoreBucketRow returns nil if the bucket has no record.
func (c *Client) restoreBucketRow(ctx context.Context, id uint64) (*metadata.Bucket, error) {
	name, span := fmt.Sprintf("recovered-%016x", id), keys.GetBucketContentSpan(id)
	versionKey, err := c.findFirstKey(ctx, metadata.VersionTable, span)
	if err != nil {
		return nil, err
	}
	configuration := &metadata.BucketConfiguration{Policy: fmt.Appendf(nil, recoveredPolicyFormat, name)}
	if versionKey != nil {
		configuration.Versioning = metadata.Versioning_VERSIONING_ENABLED
		return c.createBucket(ctx, name, id, metadata.EncodeMessage(configuration))
	}
	objectKey, err := c.findFirstKey(ctx, metadata.MainTable, span)
	if objectKey == nil {
		return nil, err
	}
	return c.createBucket(ctx, name, id, metadata.EncodeMessage(configuration))
}

// findFirstKey returns nil if rowTable has no row in span.
func (c *Client) findFirstKey(ctx context.Context, rowTable journal.Table, span keys.Span) ([]byte, error) {
	for len(span.Start) > 0 && !span.IsEmpty() {
		request := table.NewPageRequest(rowTable, span)
		request.Limit = 1
		response, err := c.Read(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.Rows) > 0 {
			return response.Rows[0].Key, nil
		}
		span.Start = response.ResumeKey
	}
	return nil, nil
}
