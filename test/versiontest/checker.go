// Package versiontest sends random requests for the versions of a few keys in a bucket with versioning, and checks each
// answer against all requests so far. It shares no logic with the storage code.
package versiontest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Version is what a Store has answered about one version. The zero value means that there is none.
type Version struct {
	ID       string
	IsMarker bool
	// IsOutOfOrder means that the client does not know the position of this entry in its listing.
	IsOutOfOrder bool
	// Body is not set in a listing.
	Body []byte
}

// Store sends each request once. An error means that the outcome is unknown.
type Store interface {
	Put(ctx context.Context, key string, body []byte) (id string, err error)
	// Delete adds a marker if id is empty, and otherwise removes that version.
	Delete(ctx context.Context, key, id string) (markerID string, err error)
	// Restore copies a version onto its key.
	Restore(ctx context.Context, key, sourceID string) (id string, err error)
	// Get reads the newest version if id is empty.
	Get(ctx context.Context, key, id string) (Version, error)
	// List returns the versions of key from the newest on, in pages of pageSize.
	List(ctx context.Context, key string, pageSize int) ([]Version, error)
}

// never is the event number of what has not happened.
const never = math.MaxInt

// write is a request that adds a version. Its other fields are numbers of events.
type write struct {
	// ID is empty until the write is acknowledged.
	Version
	sent, acknowledged, removalSent, removalAcknowledged int
}

// existedSince reports whether the version certainly existed from event start until now.
func (w *write) existedSince(start int) bool { return w.acknowledged < start && w.removalSent == never }

// Checker is safe for concurrent use.
type Checker struct {
	keys      []string
	bodySizes []int
	report    func(format string, arguments ...any)

	mutex       sync.Mutex
	eventCount  int
	writesByKey map[string][]*write
}

// NewChecker takes keys without versions, none of which is a prefix of another. report receives each wrong answer.
func NewChecker(keys []string, bodySizes []int, report func(format string, arguments ...any)) *Checker {
	return &Checker{keys: keys, bodySizes: bodySizes, report: report, writesByKey: make(map[string][]*write)}
}

// recordEvent calls update, which may be nil, under the mutex.
func (c *Checker) recordEvent(update func(event int)) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.eventCount++; update != nil {
		update(c.eventCount)
	}
	return c.eventCount
}

// SendRandomRequest ignores a request that fails.
func (c *Checker) SendRandomRequest(ctx context.Context, store Store, random *rand.Rand) {
	key := c.keys[random.IntN(len(c.keys))]
	existing := c.drawVersion(key, random)
	switch draw := random.IntN(12); {
	case draw < 3 || existing == nil:
		body := make([]byte, c.bodySizes[random.IntN(len(c.bodySizes))])
		for index := range body {
			body[index] = byte(random.Uint32())
		}
		c.addVersion(key, Version{Body: body}, func() (string, error) { return store.Put(ctx, key, body) })
	case draw == 3:
		c.addVersion(key, Version{IsMarker: true}, func() (string, error) { return store.Delete(ctx, key, "") })
	case draw == 4 && !existing.IsMarker:
		c.addVersion(key, Version{Body: existing.Body}, func() (string, error) { return store.Restore(ctx, key, existing.ID) })
	case draw < 8:
		c.recordEvent(func(event int) { existing.removalSent = min(existing.removalSent, event) })
		if _, err := store.Delete(ctx, key, existing.ID); err == nil {
			c.recordEvent(func(event int) { existing.removalAcknowledged = min(existing.removalAcknowledged, event) })
			_ = c.read(ctx, store, key, "")
		}
	case draw == 8:
		_, _ = c.list(ctx, store, key, 1+random.IntN(4))
	case draw == 9:
		_ = c.read(ctx, store, key, existing.ID)
	default:
		_ = c.read(ctx, store, key, "")
	}
}

// drawVersion prefers the last acknowledged version, and returns nil if key has none.
func (c *Checker) drawVersion(key string, random *rand.Rand) *write {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(c.writesByKey[key]), func(w *write) bool { return w.ID == "" || w.removalAcknowledged != never })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[len(candidates)-1-random.IntN(len(candidates))*random.IntN(2)]
}

func (c *Checker) addVersion(key string, version Version, send func() (id string, err error)) {
	added := &write{Version: version, acknowledged: never, removalSent: never, removalAcknowledged: never}
	c.recordEvent(func(event int) { added.sent, c.writesByKey[key] = event, append(c.writesByKey[key], added) })
	if id, err := send(); err == nil {
		c.recordEvent(func(event int) {
			if id == "" || c.findWriteLocked(key, id) != nil {
				c.report("a write of %s returned the version ID %q, expected a new one", key, id)
				return
			}
			added.ID, added.acknowledged = id, event
		})
	}
}

func (c *Checker) findWriteLocked(key, id string) *write {
	if index := slices.IndexFunc(c.writesByKey[key], func(w *write) bool { return w.ID == id }); index >= 0 && id != "" {
		return c.writesByKey[key][index]
	}
	return nil
}

func (c *Checker) read(ctx context.Context, store Store, key, id string) error {
	start := c.recordEvent(nil)
	actual, err := store.Get(ctx, key, id)
	if err == nil {
		c.recordEvent(func(int) {
			if err := c.checkReadLocked(key, id, start, actual); err != nil {
				c.report("GET of %s with the version ID %q returned version %q: %v", key, id, actual.ID, err)
			}
		})
	}
	return err
}

func (c *Checker) checkReadLocked(key, id string, start int, actual Version) error {
	returned := c.findWriteLocked(key, actual.ID)
	for _, other := range c.writesByKey[key] {
		isHidden := actual.ID == "" && (id == "" || id == other.ID) || id == "" && returned != nil && returned.acknowledged < other.sent
		if isHidden && other.existedSince(start) {
			return fmt.Errorf("version %s exists", other.ID)
		}
	}
	hasContent := func(w *write) bool {
		return (w == returned || returned == nil && w.ID == "") && w.IsMarker == actual.IsMarker && bytes.Equal(w.Body, actual.Body)
	}
	switch {
	case actual.ID == "":
		return nil
	case id != "" && actual.ID != id:
		return errors.New("that is another version")
	case returned != nil && returned.removalAcknowledged < start:
		return errors.New("that version was removed")
	case !slices.ContainsFunc(c.writesByKey[key], hasContent):
		return fmt.Errorf("its %d bytes were not written as that version", len(actual.Body))
	}
	return nil
}

func (c *Checker) list(ctx context.Context, store Store, key string, pageSize int) ([]Version, error) {
	start := c.recordEvent(nil)
	actual, err := store.List(ctx, key, pageSize)
	if err == nil {
		c.recordEvent(func(int) {
			if err := c.checkListingLocked(key, start, actual); err != nil {
				c.report("listing of %s in pages of %d: %v, in %+v", key, pageSize, err, actual)
			}
		})
	}
	return actual, err
}

func (c *Checker) checkListingLocked(key string, start int, actual []Version) error {
	isListed, unknownCount, earliestAcknowledgment := make(map[string]bool), 0, never
	for _, version := range actual {
		switch listed := c.findWriteLocked(key, version.ID); {
		case isListed[version.ID]:
			return fmt.Errorf("version %s is repeated", version.ID)
		case listed == nil:
			unknownCount++
		case listed.removalAcknowledged < start || listed.IsMarker != version.IsMarker:
			return fmt.Errorf("version %s was removed, or is of the other kind", version.ID)
		case !listed.existedSince(start) || version.IsOutOfOrder:
		case earliestAcknowledgment < listed.sent:
			return fmt.Errorf("version %s follows an older one", version.ID)
		default:
			earliestAcknowledgment = min(earliestAcknowledgment, listed.acknowledged)
		}
		isListed[version.ID] = true
	}
	for _, other := range c.writesByKey[key] {
		if other.ID == "" {
			unknownCount--
		} else if other.existedSince(start) && !isListed[other.ID] {
			return fmt.Errorf("version %s is missing", other.ID)
		}
	}
	if unknownCount > 0 {
		return fmt.Errorf("%d versions have no write", unknownCount)
	}
	return nil
}

// ReadEveryVersion returns the number of versions, or the first failure of a request.
func (c *Checker) ReadEveryVersion(ctx context.Context, store Store) (versionCount int, err error) {
	for _, key := range c.keys {
		versions, err := c.list(ctx, store, key, 1000)
		versionCount += len(versions)
		// The empty ID reads the newest.
		for _, version := range append(versions, Version{}) {
			if err == nil {
				err = c.read(ctx, store, key, version.ID)
			}
		}
		if err != nil {
			return 0, fmt.Errorf("versions of %s: %w", key, err)
		}
	}
	return versionCount, nil
}
