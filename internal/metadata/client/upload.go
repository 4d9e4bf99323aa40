package client

import (
	"context"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// CreateUpload starts a multipart upload of key. upload.Id must never have been used for that key.
func (c *Client) CreateUpload(ctx context.Context, bucketName, key string, upload *metadata.Upload) error {
	epoch := c.view.Snapshot().Epoch
	command := &metadata.Command{Operation: metadata.Operation_OPERATION_CREATE_UPLOAD, UploadId: upload.Id, Value: metadata.EncodeExtendedRecord(upload, &metadata.Upload{Epoch: epoch})}
	requireActiveEpoch(command, epoch)
	return c.commitByName(ctx, bucketName, key, command)
}

// PutPart adds part to an upload, or replaces the part with its number. Its frames must name
// bucket.Id as their owner.
func (c *Client) PutPart(ctx context.Context, bucket *metadata.Bucket, key string, uploadID []byte, part *metadata.Part) error {
	return c.PutPartOfCall(ctx, bucket, key, uploadID, part, nil)
}

// PutPartOfCall is PutPart for the call that conditions identify. They are nil or have stores_result, and are not evaluated.
func (c *Client) PutPartOfCall(
	ctx context.Context, bucket *metadata.Bucket, key string, uploadID []byte, part *metadata.Part, conditions *metadata.Conditions,
) error {
	command := newCommand(bucket, metadata.Operation_OPERATION_PUT_PART, key)
	if conditions != nil {
		command.Conditions, command.GatewayTime = conditions, part.ModifiedTime
	}
	command.UploadId, command.PartNumber, command.ExtentIds = uploadID, part.Number, metadata.GetExtentIDs(part)
	epoch := c.view.Snapshot().Epoch
	command.Value = metadata.EncodeExtendedRecord(part, &metadata.Part{Epoch: epoch})
	if len(command.Value) > metadata.MaxPartRowSize && c.view.Snapshot().Supports(topology.FeatureLongLayouts) {
		command.Operation = metadata.Operation_OPERATION_PUT_LONG_PART
	}
	requireActiveEpoch(command, epoch)
	_, err := c.commitInBucket(ctx, bucket, command, nil, part.IsEncrypted)
	return err
}

// ListParts returns an upload and up to limit of its parts above afterNumber.
func (c *Client) ListParts(ctx context.Context, bucketName, key string, uploadID []byte, afterNumber uint32, limit int) (*metadata.PartPage, error) {
	response, err := c.readByName(ctx, bucketName, key, &metadata.ReadRequest{
		Query: metadata.Query_QUERY_PART_PAGE, UploadId: uploadID, FirstPart: max(afterNumber, afterNumber+1), Limit: uint32(limit + 1),
	})
	if err != nil {
		return nil, err
	}
	return &metadata.PartPage{
		Upload: response.Upload, Completed: response.Completed,
		Parts: response.Parts[:min(len(response.Parts), limit)], IsTruncated: len(response.Parts) > limit,
	}, nil
}

// CompleteUpload replaces the upload by object, in one journal entry. parts come from ListParts and
// ascend by number; the shard fills in object's parts and upload ID. Repeating a completion
// changes nothing. Without versioning, it succeeds for as long as its object is current. It returns
// ErrEncryptionRequired for plaintext under a default encryption.
func (c *Client) CompleteUpload(ctx context.Context, bucketName, key string, uploadID []byte, object *metadata.Object, parts []*metadata.Part, conditions *metadata.Conditions) (Receipt, error) {
	command := &metadata.Command{Operation: metadata.Operation_OPERATION_COMPLETE_UPLOAD, UploadId: uploadID, Value: metadata.EncodeRecord(object), Conditions: conditions}
	command.GatewayTime = object.ModifiedTime
	for _, part := range parts {
		command.Parts = append(command.Parts, &metadata.Part{Number: part.Number, WriteId: part.WriteId})
	}
	var storedTime int64
	err := c.runInBucket(ctx, bucketName, func(bucket *metadata.Bucket) error {
		if object.Encryption == nil && bucket.EncryptsByDefault() {
			return metadata.ErrEncryptionRequired
		}
		err := c.addressCommand(command, bucket, key, nil)
		if err == nil {
			storedTime, err = c.commitVersion(ctx, bucket, command, nil)
		}
		return err
	})
	return newReceipt(command, object.WriteId, storedTime), err
}

// AbortUpload deletes an upload and its parts.
func (c *Client) AbortUpload(ctx context.Context, bucketName, key string, uploadID []byte) error {
	return c.commitByName(ctx, bucketName, key, &metadata.Command{Operation: metadata.Operation_OPERATION_ABORT_UPLOAD, UploadId: uploadID})
}

// ListUploads is like ListObjects, with one entry for each upload in progress.
func (c *Client) ListUploads(ctx context.Context, bucketName string, query metadata.ListQuery) (*metadata.ListPage, error) {
	return c.listByName(ctx, bucketName, metadata.Query_QUERY_UPLOAD_PAGE, query)
}

// requireActiveEpoch makes a shard that has fenced epoch refuse the command. A gateway whose clock has stopped
// has an old wall time and an old epoch, and an upload with those dates would expire at once (I14).
func requireActiveEpoch(command *metadata.Command, epoch uint32) {
	if !failpoint.IsEnabled("date-upload-in-fenced-epoch") {
		command.ExtentIds = append(command.ExtentIds, uint64(extent.GetEpochID(epoch)))
	}
}
