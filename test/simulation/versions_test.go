package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/test/versiontest"
)

const (
	// versionedBucket has versioning in the seeds whose plan says so.
	versionedBucket = "lake-1"
	// undoPrefix has the keys whose versions are also removed and restored. The history does not have them.
	undoPrefix = "undo/"
)

func (s *simulation) enableVersioning() {
	if !s.keepsVersions {
		return
	}
	s.waitUntil("versioning is enabled", progressTimeout, func() error {
		return call(s.cluster.machines[1], func(objects *object.Service) error {
			return objects.SetVersioning(s.t.Context(), versionedBucket, object.VersioningEnabled)
		})
	})
	s.workload.versions = versiontest.NewChecker([]string{undoPrefix + "a", undoPrefix + "b"}, []int{16, 100, 5000, 70_000}, s.t.Errorf)
}

// startVersionClients draws from its own stream, so that a seed has the same faults with and without versioning.
func (w *workload) startVersionClients(ctx context.Context) {
	if w.versions == nil {
		return
	}
	random := rand.New(rand.NewPCG(w.seed, 3))
	for range 2 {
		w.startClient(ctx, random, 400*time.Millisecond, func(random *rand.Rand) {
			w.versions.SendRandomRequest(ctx, versionStore{w.pickGateway(random)}, random)
		})
	}
}

// readEveryVersion also requires a version for each acknowledged PUT of the history, in which none is removed.
func (s *simulation) readEveryVersion() {
	if s.workload.versions == nil {
		return
	}
	random, gateways := rand.New(rand.NewPCG(s.seed, 4)), s.listGateways()
	s.waitUntil("every version is readable", progressTimeout, func() error {
		store, keys := versionStore{pick(random, gateways...)}, make(map[string][]string)
		for _, operation := range s.workload.recorder.Operations() {
			if key, found := strings.CutPrefix(operation.Request.Key, versionedBucket+"/"); found && operation.Request.Kind == history.Put && operation.Response.Outcome == history.OK {
				keys[key] = append(keys[key], operation.Request.Value)
			}
		}
		var group errgroup.Group
		for key, etags := range keys {
			group.Go(func() error { return s.readVersionsOfKey(store, key, etags) })
		}
		_, err := s.workload.versions.ReadEveryVersion(s.t.Context(), store)
		return errors.Join(err, group.Wait())
	})
}

func (s *simulation) readVersionsOfKey(store versionStore, key string, etags []string) error {
	versions, err := store.List(s.t.Context(), key, object.MaxPageSize)
	hasBody := make(map[string]bool)
	for index := 0; index < len(versions) && err == nil; index++ {
		var version versiontest.Version
		version, err = store.Get(s.t.Context(), key, versions[index].ID)
		hasBody[string(version.Body)] = true
	}
	for _, etag := range etags {
		if body, _ := s.workload.bodies.Load(etag); err == nil && !hasBody[string(body.([]byte))] {
			s.t.Errorf("no version of %s has the bytes of the acknowledged PUT with ETag %s", key, etag)
		}
	}
	return err
}

// versionStore implements versiontest.Store.
type versionStore struct{ gateway *machine }

func (v versionStore) Put(ctx context.Context, key string, body []byte) (id string, err error) {
	var output object.WriteOutput
	err = call(v.gateway, func(objects *object.Service) (err error) {
		payload := object.Payload{Data: body, Size: int64(len(body))}
		if body[0]%4 == 0 {
			output, err = uploadOnePart(ctx, objects, versionedBucket, key, payload, object.Conditions{})
		} else {
			output, err = objects.PutObject(ctx, object.PutInput{Bucket: versionedBucket, Key: key, Payload: payload})
		}
		return err
	})
	return output.VersionID, err
}

func (v versionStore) Delete(ctx context.Context, key, id string) (markerID string, err error) {
	err = call(v.gateway, func(objects *object.Service) error {
		result := objects.DeleteObject(ctx, versionedBucket, object.Deletion{Key: key, VersionID: id})
		markerID = result.MarkerID
		return result.Err
	})
	return markerID, err
}

func (v versionStore) Restore(ctx context.Context, key, sourceID string) (id string, err error) {
	err = call(v.gateway, func(objects *object.Service) error {
		output, err := objects.CopyObject(ctx, object.CopyInput{Bucket: versionedBucket, Key: key, Source: object.CopySource{Bucket: versionedBucket, Key: key, VersionID: sourceID}})
		id = output.VersionID
		return err
	})
	return id, err
}

func (v versionStore) Get(ctx context.Context, key, id string) (version versiontest.Version, err error) {
	err = call(v.gateway, func(objects *object.Service) error {
		output, err := objects.GetObject(ctx, object.GetInput{Bucket: versionedBucket, Key: key, VersionID: id})
		version = versiontest.Version{ID: output.VersionID, Body: bytes.Clone(output.Data)}
		switch failure, _ := errors.AsType[*object.Error](err); {
		case err == nil && output.Body != nil:
			defer output.Body.Close()
			version.Body, err = io.ReadAll(output.Body)
		case err != nil && failure.DeleteMarker != nil:
			version, err = versiontest.Version{ID: failure.DeleteMarker.VersionID, IsMarker: true}, nil
		case errors.Is(err, object.ErrNoSuchKey), errors.Is(err, object.ErrNoSuchVersion):
			version, err = versiontest.Version{}, nil
		}
		return err
	})
	if err != nil {
		return versiontest.Version{}, fmt.Errorf("version %q of %s: %w", id, key, err)
	}
	return version, nil
}

func (v versionStore) List(ctx context.Context, key string, pageSize int) (versions []versiontest.Version, err error) {
	err = call(v.gateway, func(objects *object.Service) error {
		for input := (object.ListVersionsInput{ListInput: object.ListInput{Bucket: versionedBucket, Prefix: key, MaxKeys: pageSize}}); ; {
			page, err := objects.ListVersions(ctx, input)
			for _, version := range page.Versions {
				if version.Key == key {
					versions = append(versions, versiontest.Version{ID: version.VersionID, IsMarker: version.IsDeleteMarker})
				}
			}
			if !page.IsTruncated {
				return err
			}
			input.StartAfter, input.VersionIDMarker = page.NextKeyMarker, page.NextVersionIDMarker
		}
	})
	return versions, err
}
