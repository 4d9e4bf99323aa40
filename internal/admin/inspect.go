package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/usage"
)

const (
	inspectionLookupTimeout = 5 * time.Second
	maxConcurrentReplicas   = 16
)

// Inspection says where an object is stored, and whether each replica matches its checksums.
type Inspection struct {
	Bucket   string            `json:"bucket"`
	Key      string            `json:"key"`
	Size     uint64            `json:"size"`
	Modified time.Time         `json:"modified"`
	Shard    topology.ShardID  `json:"shard"`
	Leader   string            `json:"leader"`
	Extents  []InspectedExtent `json:"extents"`
}

// InspectedExtent is an extent that holds some of the object's bytes.
type InspectedExtent struct {
	ID       string             `json:"id"`
	State    string             `json:"state"`
	Bytes    uint64             `json:"bytes"`
	Replicas []InspectedReplica `json:"replicas"`
	// DataFragmentCount is 0 unless the extent is erasure-coded. Then any so many of its Fragments supply the bytes.
	DataFragmentCount int                 `json:"data_fragment_count,omitempty"`
	Fragments         []InspectedFragment `json:"fragments,omitempty"`
}

// InspectedFragment is the range of one fragment that has the object's bytes, or that a decode of them needs.
type InspectedFragment struct {
	Index uint32 `json:"index"`
	InspectedReplica
}

// IsReadable reports whether the intact replicas or fragments supply the object's bytes.
func (e *InspectedExtent) IsReadable() bool {
	intactIndexes := make(map[uint32]bool)
	for _, fragment := range e.Fragments {
		if fragment.Checksums == "ok" {
			intactIndexes[fragment.Index] = true
		}
	}
	return e.DataFragmentCount > 0 && len(intactIndexes) >= e.DataFragmentCount ||
		slices.ContainsFunc(e.Replicas, func(replica InspectedReplica) bool { return replica.Checksums == "ok" })
}

// InspectedReplica is one copy of those bytes. Checksums is ok, corrupt, missing or unreachable.
type InspectedReplica struct {
	Node      string `json:"node"`
	Zone      string `json:"zone"`
	Disk      string `json:"disk"`
	Checksums string `json:"checksums"`
}

// Inspector reads every replica of an object, the usage and quotas of buckets, and the names of lost objects.
type Inspector struct {
	View     *topology.View
	Metadata *metadataclient.Client
	Extents  *extent.Client
	Usage    *usage.Service
	// LossSampler keeps the last result of LossSearcher.
	LossSearcher *loss.Searcher
	LossSampler  *loss.Sampler
}

type ownedSegment struct {
	writeID extent.WriteID
	segment *extent.Segment
}

func (s *server) inspectObject(request *http.Request, _ struct{}) (*Inspection, error) {
	inspector, err := s.Backend.GetInspector()
	if err != nil {
		return nil, err
	}
	bucket, key := request.FormValue("bucket"), request.FormValue("key")
	inspection, err := inspector.inspect(request.Context(), bucket, key)
	if errors.Is(err, metadata.ErrNoSuchKey) || errors.Is(err, metadata.ErrNoSuchBucket) {
		return nil, &control.RefusalError{Reason: fmt.Sprintf("bucket %q, key %q: %v", bucket, key, err)}
	}
	return inspection, err
}

// InspectObject reads and verifies every replica of an object.
func (c Client) InspectObject(ctx context.Context, bucket, key string) (*Inspection, error) {
	query := url.Values{"bucket": {bucket}, "key": {key}}
	return callJSON[*Inspection](ctx, c, http.MethodGet, "/v1/object?"+query.Encode(), nil)
}

func (i Inspector) readLayout(ctx context.Context, bucketName, key string) (*Inspection, []*metadata.Part, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionLookupTimeout)
	defer cancel()
	bucket, err := i.Metadata.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	record, err := i.Metadata.ReadObject(ctx, bucketName, key)
	if err != nil {
		return nil, nil, err
	}
	snapshot := i.View.Snapshot()
	shard := snapshot.FindShard(keys.EncodeObject(bucket.Id, key)).GetId()
	inspection := &Inspection{
		Bucket: bucketName, Key: key, Size: record.Size, Modified: time.UnixMilli(record.ModifiedTime).UTC(),
		Shard: shard, Leader: snapshot.FindNode(i.View.GetLeaderHint(shard)).GetName(), Extents: []InspectedExtent{},
	}
	parts, err := i.Metadata.ReadParts(ctx, bucketName, key, record, 0, record.Size)
	return inspection, parts, err
}

func (i Inspector) inspect(ctx context.Context, bucket, key string) (*Inspection, error) {
	inspection, parts, err := i.readLayout(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	var extentIDs []extent.ID
	segments := map[extent.ID][]ownedSegment{}
	for _, part := range parts {
		for _, segment := range part.Segments {
			id := extent.ID(segment.ExtentId)
			if segments[id] == nil {
				extentIDs = append(extentIDs, id)
			}
			segments[id] = append(segments[id], ownedSegment{extent.WriteID(part.WriteId), segment})
		}
	}

	var checks errgroup.Group
	checks.SetLimit(maxConcurrentReplicas)
	defer checks.Wait() //nolint:errcheck // The checks store their outcomes in the replicas.
	for _, id := range extentIDs {
		lookupContext, cancel := context.WithTimeout(ctx, inspectionLookupTimeout)
		row, err := i.Metadata.GetExtent(lookupContext, id)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("extent %v: %w", id, err)
		}
		inspected := InspectedExtent{
			ID: id.String(), State: strings.ToLower(strings.TrimPrefix(row.State.String(), "STATE_")),
			Replicas: make([]InspectedReplica, len(row.Disks)),
		}
		for _, owned := range segments[id] {
			inspected.Bytes += uint64(owned.segment.Length)
		}
		for index, diskID := range row.Disks {
			checks.Go(func() error {
				inspected.Replicas[index] = i.checkFile(diskID, segments[id], func(owned ownedSegment) error {
					return i.Extents.VerifySegment(ctx, diskID, owned.writeID, owned.segment)
				})
				return nil
			})
		}
		if row.IsEncoded() {
			inspected.DataFragmentCount, inspected.Fragments = int(row.Encoding.Set.DataCount), make([]InspectedFragment, len(row.Encoding.Fragments))
			for index, fragment := range row.Encoding.Fragments {
				checks.Go(func() error {
					inspected.Fragments[index] = InspectedFragment{fragment.Index, i.checkFile(fragment.Disk, segments[id], func(owned ownedSegment) error {
						return i.Extents.VerifyFragmentRange(ctx, row.Encoding.Set, fragment, owned.segment)
					})}
					return nil
				})
			}
		}
		inspection.Extents = append(inspection.Extents, inspected)
	}
	return inspection, nil
}

func (i Inspector) checkFile(diskID topology.DiskID, segments []ownedSegment, verify func(ownedSegment) error) InspectedReplica {
	disk, node := i.View.Snapshot().FindDisk(diskID)
	return InspectedReplica{Node: node.GetName(), Zone: node.GetZone(), Disk: disk.GetPath(), Checksums: checkSegments(segments, verify)}
}

func checkSegments(segments []ownedSegment, verify func(ownedSegment) error) string {
	for _, owned := range segments {
		switch err := verify(owned); {
		case err == nil:
		case errors.Is(err, extent.ErrCorrupt), extent.HasStatus(err, extent.Status_STATUS_CORRUPT):
			return "corrupt"
		case extent.HasStatus(err, extent.Status_STATUS_MISSING):
			return "missing"
		default:
			return "unreachable"
		}
	}
	return "ok"
}
