package promises_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/test/versiontest"
)

var versionedBucket = aws.String("versioned")

const (
	versionClientCount    = 3
	versionRequestPause   = 100 * time.Millisecond
	versionRequestTimeout = 2 * time.Second
)

func (s *scenario) createVersionedBucket() {
	client := s.cluster.NewS3Client(s.nodes[0].Name)
	s.waitFor(promiseAvailability, func() error {
		_, err := client.CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: versionedBucket})
		if err = ignoreCodes(err, "BucketAlreadyOwnedByYou"); err == nil {
			_, err = client.PutBucketVersioning(s.t.Context(), &s3.PutBucketVersioningInput{
				Bucket: versionedBucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})
		}
		return err
	})
	s.versions = versiontest.NewChecker([]string{"a", "b", "c", "d"}, []int{16, 5000, 70_000}, func(format string, arguments ...any) {
		s.t.Errorf(promiseVersions+": "+format, arguments...)
	})
}

// startVersionClients draws nothing from s.random, which decides the faults.
func (s *scenario) startVersionClients() (stop func()) {
	var stores []versionStore
	for _, node := range s.nodes {
		stores = append(stores, versionStore{s.cluster.NewS3Client(node.Name)})
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	for range versionClientCount {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(rand.Uint64(), 0)); clock.Sleep(ctx, versionRequestPause); {
				requestContext, cancel := context.WithTimeout(ctx, versionRequestTimeout)
				s.versions.SendRandomRequest(requestContext, draw(random, stores), random)
				cancel()
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

func (s *scenario) readEveryVersion() {
	s.waitFor(promiseVersions, func() error {
		versionCount, err := s.versions.ReadEveryVersion(s.t.Context(), versionStore{s.cluster.NewS3Client(s.nodes[0].Name)})
		if err == nil {
			s.t.Logf("read %d versions and delete markers", versionCount)
		}
		return err
	})
}

// versionStore implements versiontest.Store.
type versionStore struct{ client *s3.Client }

func toOptional(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

func (v versionStore) Put(ctx context.Context, key string, body []byte) (id string, err error) {
	output, err := v.client.PutObject(ctx, &s3.PutObjectInput{Bucket: versionedBucket, Key: &key, Body: bytes.NewReader(body)})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

func (v versionStore) Delete(ctx context.Context, key, id string) (markerID string, err error) {
	output, err := v.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: versionedBucket, Key: &key, VersionId: toOptional(id)})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

func (v versionStore) Restore(ctx context.Context, key, sourceID string) (id string, err error) {
	output, err := v.client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: versionedBucket, Key: &key, CopySource: new(*versionedBucket + "/" + key + "?versionId=" + sourceID)})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

func (v versionStore) Get(ctx context.Context, key, id string) (versiontest.Version, error) {
	output, err := v.client.GetObject(ctx, &s3.GetObjectInput{Bucket: versionedBucket, Key: &key, VersionId: toOptional(id)})
	if failure, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse &&
		(failure.HTTPStatusCode() == http.StatusNotFound || failure.HTTPStatusCode() == http.StatusMethodNotAllowed) {
		header := failure.Response.Header
		return versiontest.Version{ID: header.Get("x-amz-version-id"), IsMarker: header.Get("x-amz-delete-marker") == "true"}, nil
	}
	if err != nil {
		return versiontest.Version{}, err
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	return versiontest.Version{ID: aws.ToString(output.VersionId), Body: body}, err
}

// List puts the markers of a page after its versions, because the SDK does not keep their order.
func (v versionStore) List(ctx context.Context, key string, pageSize int) (versions []versiontest.Version, err error) {
	pages := s3.NewListObjectVersionsPaginator(v.client, &s3.ListObjectVersionsInput{Bucket: versionedBucket, Prefix: &key, MaxKeys: new(int32(pageSize))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			versions = append(versions, versiontest.Version{ID: *version.VersionId})
		}
		for _, marker := range page.DeleteMarkers {
			versions = append(versions, versiontest.Version{ID: *marker.VersionId, IsMarker: true, IsOutOfOrder: pageSize > 1})
		}
	}
	return versions, nil
}
