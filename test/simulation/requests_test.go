package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/object"
)

var errMachineDown = errors.New("the machine is down")

// action performs a request on a gateway. A history key is the bucket, a slash and the object key.
type action func(ctx context.Context, objects *object.Service, bucket, key string) (history.Response, error)

// call runs perform on a machine. The result of a process that has crashed meanwhile is discarded,
// because it may rest on writes to disks that the next process does not see.
func call(gateway *machine, perform func(*object.Service) error) error {
	running := gateway.process.Load()
	if running == nil {
		return errMachineDown
	}
	objects, err := running.node.GetObjects()
	if err != nil {
		return err
	}
	err = perform(objects)
	if gateway.process.Load() != running {
		return errMachineDown
	}
	return err
}

// send records one request and its response. The error is nil unless the outcome is unknown.
func (w *workload) send(ctx context.Context, gateway *machine, request history.Request, perform action) (history.Response, error) {
	var response history.Response
	id := -1
	err := call(gateway, func(objects *object.Service) (err error) {
		bucket, key, _ := strings.Cut(request.Key, "/")
		request.Client = w.getClientNumber(gateway)
		id = w.recorder.Begin(request)
		response, err = perform(ctx, objects, bucket, key)
		return err
	})
	switch {
	case err == nil:
		response.Outcome = history.OK
	case errors.Is(err, object.ErrNoSuchKey):
		response, err = history.Response{Outcome: history.NotFound}, nil
	case errors.Is(err, object.ErrPreconditionFailed):
		response, err = history.Response{Outcome: history.PreconditionFailed}, nil
	default:
		response = history.Response{Outcome: history.Unknown}
		w.cluster.logger.Debug("request failed", "machine", gateway.name, "kind", request.Kind, "key", request.Key, "error", err)
		if isClientError(err) {
			w.cluster.t.Errorf("valid %s of %s through %s was refused: %v", request.Kind, request.Key, gateway.name, err)
		}
	}
	if id >= 0 {
		w.recorder.End(id, response)
	}
	return response, err
}

func isClientError(err error) bool {
	var failure *object.Error
	return errors.As(err, &failure) && !failure.Is(object.ErrUnavailable) && !failure.Is(object.ErrOverloaded) &&
		!failure.Is(object.ErrInternal) && !failure.Is(object.ErrClusterFull)
}

// createBody returns unique bytes and their ETag, and remembers them for the check of every read.
func (w *workload) createBody(random *rand.Rand, size int, isMultipart bool) (body []byte, etag string) {
	body = make([]byte, size)
	for index := range body {
		body[index] = byte(random.Uint32())
	}
	tag := object.ETag{MD5: md5.Sum(body)}
	if isMultipart {
		tag = object.ETag{MD5: md5.Sum(tag.MD5[:]), PartCount: 1}
	}
	w.bodies.Store(tag.String(), body)
	return body, tag.String()
}

func getConditions(request history.Request) object.Conditions {
	if request.IfAbsent {
		return object.Conditions{IfNoneMatch: "*"}
	}
	return object.Conditions{IfMatch: request.IfMatch}
}

// put writes a new body under the key and the conditions of request, in one of the three ways.
func (w *workload) put(ctx context.Context, gateway *machine, random *rand.Rand, request history.Request) error {
	return w.putBytes(ctx, gateway, random, request, pick(random, 16, 100, 100, 100, 1000, 1000, 4096, 5000, 5000, 20_000, 70_000, 140_000))
}

func (w *workload) putBytes(ctx context.Context, gateway *machine, random *rand.Rand, request history.Request, size int) error {
	isMultipart, isStreamed := random.IntN(8) == 0, random.IntN(4) == 0
	body, etag := w.createBody(random, size, isMultipart)
	payload := object.Payload{Data: body, Size: int64(size)}
	if isStreamed {
		payload.Data, payload.Reader = nil, bytes.NewReader(body)
	}
	request.Kind, request.Value = history.Put, etag
	_, err := w.send(ctx, gateway, request, func(ctx context.Context, objects *object.Service, bucket, key string) (_ history.Response, err error) {
		if isMultipart {
			_, err = uploadOnePart(ctx, objects, bucket, key, payload, getConditions(request))
		} else {
			_, err = objects.PutObject(ctx, object.PutInput{Bucket: bucket, Key: key, Conditions: getConditions(request), Payload: payload})
		}
		return history.Response{}, err
	})
	return err
}

func uploadOnePart(ctx context.Context, objects *object.Service, bucket, key string, payload object.Payload, conditions object.Conditions) (object.WriteOutput, error) {
	upload, err := objects.CreateUpload(ctx, object.CreateUploadInput{Bucket: bucket, Key: key})
	if err != nil {
		return object.WriteOutput{}, err
	}
	name := object.UploadName{Bucket: bucket, Key: key, UploadID: upload.UploadID}
	part, err := objects.UploadPart(ctx, object.UploadPartInput{UploadName: name, PartNumber: 1, Payload: payload})
	if err != nil {
		return object.WriteOutput{}, err
	}
	return objects.CompleteUpload(ctx, object.CompleteUploadInput{
		UploadName: name, Parts: []object.CompletedPart{{PartNumber: 1, ETag: part.ETag.String()}}, Conditions: conditions,
	})
}

func (w *workload) delete(ctx context.Context, gateway *machine, historyKey, ifMatch string) error {
	request := history.Request{Kind: history.Delete, Key: historyKey, IfMatch: ifMatch}
	_, err := w.send(ctx, gateway, request, func(ctx context.Context, objects *object.Service, bucket, key string) (history.Response, error) {
		return history.Response{}, objects.DeleteObject(ctx, bucket, object.Deletion{Key: key, IfMatch: ifMatch}).Err
	})
	return err
}

// head returns the key's ETag, which is empty if the key is absent.
func (w *workload) head(ctx context.Context, gateway *machine, historyKey string) (string, error) {
	request := history.Request{Kind: history.Head, Key: historyKey}
	response, err := w.send(ctx, gateway, request, func(ctx context.Context, objects *object.Service, bucket, key string) (history.Response, error) {
		output, err := objects.HeadObject(ctx, object.GetInput{Bucket: bucket, Key: key})
		return history.Response{Value: output.ETag.String()}, err
	})
	return response.Value, err
}

// get reads the last suffixLength bytes, or the whole object if that is zero, and checks every byte.
func (w *workload) get(ctx context.Context, gateway *machine, historyKey string, suffixLength int) error {
	request := history.Request{Kind: history.Get, Key: historyKey}
	_, err := w.send(ctx, gateway, request, func(ctx context.Context, objects *object.Service, bucket, key string) (history.Response, error) {
		input := object.GetInput{Bucket: bucket, Key: key}
		if suffixLength > 0 {
			input.Range = object.Range{Kind: object.RangeSuffix, SuffixLength: int64(suffixLength)}
		}
		output, err := objects.GetObject(ctx, input)
		if err != nil {
			return history.Response{}, err
		}
		actual := output.Data
		if output.Body != nil {
			defer output.Body.Close()
			actual, err = io.ReadAll(output.Body)
		}
		stored, _ := w.bodies.Load(output.ETag.String())
		expected, _ := stored.([]byte)
		if suffixLength > 0 {
			expected = expected[max(0, len(expected)-suffixLength):]
		}
		if !bytes.HasPrefix(expected, actual) || err == nil && len(actual) != len(expected) {
			w.cluster.t.Errorf("GET of %s through %s returned wrong bytes for ETag %s", historyKey, gateway.name, output.ETag)
		}
		return history.Response{Value: output.ETag.String()}, err
	})
	return err
}

func (w *workload) list(ctx context.Context, gateway *machine, prefix, startAfter string, maxKeys int) error {
	request := history.Request{Kind: history.List, Key: prefix, StartAfter: startAfter}
	_, err := w.send(ctx, gateway, request, func(ctx context.Context, objects *object.Service, bucket, prefix string) (history.Response, error) {
		output, err := objects.ListObjects(ctx, object.ListInput{
			Bucket: bucket, Prefix: prefix, StartAfter: strings.TrimPrefix(startAfter, bucket+"/"), MaxKeys: maxKeys,
		})
		response := history.Response{Truncated: output.IsTruncated}
		for _, entry := range output.Objects {
			if !strings.HasPrefix(entry.Key, undoPrefix) {
				response.Entries = append(response.Entries, history.Entry{Key: fmt.Sprint(bucket, "/", entry.Key), Value: entry.ETag.String()})
			}
		}
		return response, err
	})
	return err
}
