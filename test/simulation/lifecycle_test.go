package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	expiringBucket = "expiring"
	lifecycleDay   = 4 * time.Second
	// permanentTagValue has a rule in every configuration. Each other value has one in a single configuration.
	permanentTagValue = "permanent"
	expiryTagKey      = "expires"
)

// expiryWorkload races one client against the sweeps. The simulation's clocks can all be wrong, so its rules
// select by tag, with a date that has passed on all of them. It leaves a key alone after an unknown outcome.
type expiryWorkload struct {
	random *rand.Rand
	// Each of protectedKeys was seen to exist when no rule could select it any more. Each of expiredKeys has the permanent tag.
	protectedKeys, expiredKeys []string
}

func newTagRule(value string) *lifecycle.Rule {
	return &lifecycle.Rule{
		Id: value, IsEnabled: true, Filter: &lifecycle.Filter{Tags: []*lifecycle.Tag{{Key: expiryTagKey, Value: value}}},
		Expiration: &lifecycle.Expiration{Date: new(int64(0))},
	}
}

// send returns nil if some gateway has performed request.
func (w *expiryWorkload) send(gateways []*machine, request func(*object.Service) error) error {
	return call(pick(w.random, gateways...), request)
}

func (w *expiryWorkload) setRules(ctx context.Context, gateways []*machine, tagValue string) error {
	rules := []*lifecycle.Rule{newTagRule(permanentTagValue), newTagRule(tagValue), {
		Id: "versions", IsEnabled: true, NoncurrentExpiration: &lifecycle.NoncurrentExpiration{Days: 1}, Expiration: &lifecycle.Expiration{RemovesLoneMarkers: new(true)},
	}}
	return w.send(gateways, func(objects *object.Service) error {
		return objects.SetLifecycle(ctx, expiringBucket, &lifecycle.Configuration{Rules: rules})
	})
}

func (w *expiryWorkload) putKey(ctx context.Context, gateways []*machine, key string, tags object.Pairs) error {
	return w.send(gateways, func(objects *object.Service) error {
		_, err := objects.PutObject(ctx, object.PutInput{Bucket: expiringBucket, Key: key, Tags: tags, Payload: object.Payload{Data: []byte(key)}})
		return err
	})
}

// runRound adds a rule for new objects, and withdraws it from each of them at about the time of the sweep.
func (w *expiryWorkload) runRound(ctx context.Context, gateways []*machine, round int) {
	tagValue := fmt.Sprint("round-", round)
	var isStored [4]bool
	getKey := func(index int) string { return fmt.Sprintf("%s/%d", tagValue, index) }
	for index, value := range []string{tagValue, tagValue, tagValue, permanentTagValue} {
		isStored[index] = w.putKey(ctx, gateways, getKey(index), object.AppendPair(nil, expiryTagKey, value)) == nil
	}
	if isStored[3] {
		w.expiredKeys = append(w.expiredKeys, getKey(3))
	}
	if w.setRules(ctx, gateways, tagValue) != nil {
		return
	}
	clock.Sleep(ctx, drawDuration(w.random, 0, lifecycleDay/5))
	for index, protect := range []func(key string) error{
		func(key string) error { return w.putKey(ctx, gateways, key, nil) },
		func(key string) error {
			return w.send(gateways, func(objects *object.Service) error { return objects.SetObjectTags(ctx, expiringBucket, key, "", nil) })
		},
		func(key string) error {
			return cmp.Or(w.setRules(ctx, gateways, "none"), w.send(gateways, func(objects *object.Service) error {
				_, err := objects.HeadObject(ctx, object.GetInput{Bucket: expiringBucket, Key: key})
				return err
			}))
		},
	} {
		if isStored[index] && protect(getKey(index)) == nil {
			w.protectedKeys = append(w.protectedKeys, getKey(index))
		}
	}
}

// startExpiry returns the function that stops the client and checks its keys, once the cluster is healthy.
func (s *simulation) startExpiry() (stopClient, checkKeys func()) {
	if !s.expires {
		return func() {}, func() {}
	}
	ctx, gateways := s.t.Context(), slices.Clone(s.cluster.machines)
	w := &expiryWorkload{random: rand.New(rand.NewPCG(s.seed, 39))}
	isVersioned := w.random.IntN(2) == 0
	s.waitUntil("the bucket with rules exists", progressTimeout, func() error {
		return w.send(gateways, func(objects *object.Service) error {
			err := objects.CreateBucket(ctx, expiringBucket)
			if errors.Is(err, object.ErrBucketExists) {
				err = nil
			}
			if err == nil && isVersioned {
				err = objects.SetVersioning(ctx, expiringBucket, object.VersioningEnabled)
			}
			return err
		})
	})
	s.waitUntil("the bucket has rules", progressTimeout, func() error { return w.setRules(ctx, gateways, "none") })
	clientContext, cancel := context.WithCancel(ctx)
	var client sync.WaitGroup
	client.Go(func() {
		for round := 0; clock.Sleep(clientContext, 100*time.Millisecond); round++ {
			w.runRound(clientContext, gateways, round)
		}
	})
	return func() { cancel(); client.Wait() }, func() { s.checkExpiry(w) }
}

func (s *simulation) checkExpiry(w *expiryWorkload) {
	var remainingKeys []string
	s.waitUntil("the rules have deleted every object with the permanent tag", healthTimeout, func() error {
		versions, err := s.listAllVersions(expiringBucket)
		remainingKeys = nil
		for _, version := range versions {
			if version.IsLatest && !version.IsDeleteMarker {
				remainingKeys = append(remainingKeys, version.Key)
			}
		}
		inspector, inspectorErr := s.listGateways()[0].getInspector()
		if inspectorErr != nil || inspector.View.Snapshot().DeletionHold != nil {
			return cmp.Or(err, inspectorErr) // A hold pauses the rules, and may last.
		}
		if index := slices.IndexFunc(w.expiredKeys, func(key string) bool { return slices.Contains(remainingKeys, key) }); index >= 0 {
			return fmt.Errorf("%s still exists", w.expiredKeys[index])
		}
		return err
	})
	require.Subset(s.t, remainingKeys, w.protectedKeys, "a rule has deleted an object that it no longer selected")
	s.t.Logf("lifecycle: %d keys expired, %d protected", len(w.expiredKeys), len(w.protectedKeys))
}

func (s *simulation) listAllVersions(bucket string) (versions []object.ListedVersion, err error) {
	input := object.ListVersionsInput{ListInput: object.ListInput{Bucket: bucket, MaxKeys: object.MaxPageSize}}
	err = call(s.listGateways()[0], func(objects *object.Service) error {
		for {
			page, err := objects.ListVersions(s.t.Context(), input)
			if versions = append(versions, page.Versions...); err != nil || !page.IsTruncated {
				return err
			}
			input.StartAfter, input.VersionIDMarker = page.NextKeyMarker, page.NextVersionIDMarker
		}
	})
	return versions, err
}

// checkUsage compares the counts of every bucket with its listing.
func (s *simulation) checkUsage() {
	s.waitUntil("the usage of every bucket equals its listing", progressTimeout, func() error {
		inspector, err := s.listGateways()[0].getInspector()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), progressTimeout/4)
		defer cancel()
		counted, err := inspector.ListBuckets(ctx)
		for _, bucket := range counted {
			versions, err := s.listAllVersions(bucket.Name)
			if err != nil {
				return err
			}
			expected := admin.Bucket{Bytes: bucket.UploadBytes}
			for _, version := range versions {
				if expected.Bytes += version.Size; version.IsDeleteMarker {
					expected.DeleteMarkers++
				} else {
					expected.Objects++
				}
			}
			if actual := (admin.Bucket{Bytes: bucket.Bytes, Objects: bucket.Objects, DeleteMarkers: bucket.DeleteMarkers, IsPartial: bucket.IsPartial}); actual != expected {
				return fmt.Errorf("%s has %+v; expected %+v", bucket.Name, actual, expected)
			}
		}
		return err
	})
}
