// Package loss names the objects whose bytes or master key are lost, and those that only diverged replicas hold. A search reads
// every record, so it runs only on request. It changes nothing, and no decision of the cluster depends on it.
package loss

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// requestTimeout bounds each call of a search, with its retries.
const requestTimeout = 30 * time.Second

// State says how an Object is lost.
type State string

const (
	// StateLost means that a block is missing or damaged on every disk that has not failed.
	StateLost State = "lost"
	// StateUnverified is like StateLost, except that a disk which may have the block did not answer.
	StateUnverified State = "unverified"
	// StateDiverged means that a diverged replica has a version, and the cluster has an older one or none.
	StateDiverged State = "diverged"
	// StateNoKey means that no node that is up has the master key.
	StateNoKey State = "no-key"
	// StateEncrypted means that the object needs the master key that the search has asked for. It may be readable.
	StateEncrypted State = "encrypted"
)

// Role is the relation of an Object to its key.
type Role string

// The values of Role.
const (
	RoleCurrent    Role = "current"
	RoleNoncurrent Role = "noncurrent"
	RoleUpload     Role = "upload"
)

// Object is a version, or the incomplete uploads, of one key.
type Object struct {
	// Bucket is "#" and the bucket's ID if the cluster does not have that bucket.
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty for an upload, and for the only version in a bucket without versioning.
	VersionID string `json:"version_id,omitempty"`
	Role      Role   `json:"role"`
	State     State  `json:"state"`
	// MasterKeyID and, for an upload, UploadID are set only with StateNoKey and StateEncrypted.
	MasterKeyID string `json:"master_key_id,omitempty"`
	UploadID    string `json:"upload_id,omitempty"`
}

// Scope is what a status has reported.
type Scope struct {
	UnrecoverableExtentCount uint64
	// DivergedNodes is sorted.
	DivergedNodes []topology.NodeID
	// MissingMasterKeys has sorted IDs.
	MissingMasterKeys []uint64
}

// IsEmpty reports whether nothing is lost.
func (s Scope) IsEmpty() bool { return s.isEqual(Scope{}) }

func (s Scope) isEqual(other Scope) bool {
	return s.UnrecoverableExtentCount == other.UnrecoverableExtentCount && slices.Equal(s.DivergedNodes, other.DivergedNodes) &&
		slices.Equal(s.MissingMasterKeys, other.MissingMasterKeys)
}

// Searcher is safe for concurrent use.
type Searcher struct {
	Transport *rpc.Transport
	View      *topology.View
	Metadata  *metadataclient.Client
	Extents   *extent.Client
	// ListUnrecoverableExtents returns the extents that lack a block in every copy.
	ListUnrecoverableExtents func(context.Context) (map[uint64]bool, error)
}

// Search passes each lost object to visit, those that lack bytes, the diverged ones and those that lack a master key, each in the
// order of the shards' keys. With an error, the objects that it has visited are lost, and others may be.
func (s *Searcher) Search(ctx context.Context, scope Scope, visit func(Object)) error {
	if scope.IsEmpty() {
		return nil
	}
	if !s.View.Snapshot().Supports(topology.FeatureLossSearch) {
		return errors.New("lost objects can be named only once every node is upgraded")
	}
	current, err := s.startSearch(ctx, visit)
	if err != nil {
		return err
	}
	if scope.UnrecoverableExtentCount > 0 {
		err = current.findDamagedObjects(ctx)
	}
	return errors.Join(err, current.findDivergedObjects(ctx, scope.DivergedNodes), current.findMasterKeyUses(ctx, scope.MissingMasterKeys, StateNoKey))
}

// SearchMasterKey passes each version and upload that needs the master key with id to visit.
func (s *Searcher) SearchMasterKey(ctx context.Context, id uint64, visit func(Object)) error {
	current, err := s.startSearch(ctx, visit)
	if err != nil {
		return err
	}
	return current.findMasterKeyUses(ctx, []uint64{id}, StateEncrypted)
}

func (s *Searcher) startSearch(ctx context.Context, visit func(Object)) (*search, error) {
	buckets, err := callWithTimeout(ctx, s.Metadata.ListBuckets)
	if err != nil {
		return nil, fmt.Errorf("list the buckets: %w", err)
	}
	started := &search{Searcher: s, visit: visit, bucketNames: make(map[uint64]string)}
	for _, bucket := range buckets {
		started.bucketNames[bucket.Id] = bucket.Name
	}
	return started, nil
}

// search is the state of one call of Search.
type search struct {
	*Searcher
	visit       func(Object)
	bucketNames map[uint64]string
}

// describeKey returns an Object with the bucket and the key of a routing key.
func (s *search) describeKey(objectKey []byte) Object {
	bucketID, _ := keys.GetBucketID(objectKey)
	name, exists := s.bucketNames[bucketID]
	if !exists {
		name = fmt.Sprintf("#%x", bucketID)
	}
	return Object{Bucket: name, Key: string(keys.DecodeObject(objectKey))}
}

func formatVersionID(version *metadata.Object) string {
	switch {
	case version.HasVersionId:
		return hex.EncodeToString(version.WriteId)
	case version.VersionSequence > 0 || version.NoncurrentTime > 0:
		return "null"
	}
	return ""
}

func callWithTimeout[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

// scanObjectSpace calls scanPage with each key that it returns, until that is empty. After each page it pauses for as long
// as the page took, so a busy cluster slows the search.
func scanObjectSpace(ctx context.Context, scanPage func(startKey []byte) (resumeKey []byte, err error)) (err error) {
	for position := keys.GetObjectSpan().Start; ; {
		startTime := time.Now()
		if position, err = scanPage(keys.PadToBucketPrefix(position)); err != nil || len(position) == 0 {
			return err
		}
		if !clock.Sleep(ctx, time.Since(startTime)) {
			return ctx.Err()
		}
	}
}
