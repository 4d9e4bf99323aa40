package loss

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const recordsPerPage = 1024

// divergedPageMethod is QUERY_ROW_PAGE of the main table, on the receiver's diverged replicas. It needs topology.FeatureLossSearch.
var divergedPageMethod = rpc.NewMethod[metadata.ReadRequest, metadata.ReadResponse](0x0a01, rpc.ClassMetadata)

// ServeDivergedPages answers the searches of all nodes with readPage.
func ServeDivergedPages(transport *rpc.Transport, readPage func(context.Context, *metadata.ReadRequest) (*metadata.ReadResponse, error)) {
	divergedPageMethod.Handle(transport, func(ctx context.Context, _ rpc.Peer, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
		return readPage(ctx, newPageRequest(keys.GetObjectSpan().Intersect(request.GetSpan())))
	})
}

func newPageRequest(span keys.Span) *metadata.ReadRequest {
	return &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW_PAGE, Table: uint32(metadata.MainTable), Key: span.Start, EndKey: span.End, Limit: recordsPerPage}
}

// findDivergedObjects compares the current versions on nodes with the cluster's. It continues without a node that fails.
func (s *search) findDivergedObjects(ctx context.Context, nodes []topology.NodeID) error {
	var failures []error
	nodes = slices.Clone(nodes)
	err := scanObjectSpace(ctx, func(startKey []byte) (resumeKey []byte, err error) {
		span, versions := keys.Span{Start: startKey, End: keys.GetObjectSpan().End}, make(map[string]*metadata.Object)
		nodes = slices.DeleteFunc(nodes, func(node topology.NodeID) bool {
			end, err := s.addDivergedVersions(ctx, node, span, versions)
			if err != nil {
				failures = append(failures, fmt.Errorf("node %s: %w", s.View.Snapshot().FindNode(node).GetName(), err))
			} else if len(end) > 0 {
				span.End, resumeKey = end, end
			}
			return err != nil
		})
		maps.DeleteFunc(versions, func(key string, _ *metadata.Object) bool { return !span.Contains([]byte(key)) })
		if err := s.removeServedVersions(ctx, span, versions); err != nil {
			return nil, fmt.Errorf("read the records: %w", err)
		}
		for _, key := range slices.Sorted(maps.Keys(versions)) {
			object := s.describeKey([]byte(key))
			object.VersionID, object.Role, object.State = formatVersionID(versions[key]), RoleCurrent, StateDiverged
			s.visit(object)
		}
		return resumeKey, nil
	})
	return errors.Join(append(failures, err)...)
}

// addDivergedVersions keeps the newest version of each key in versions. It returns the end of the page, unless that is span.End.
func (s *search) addDivergedVersions(ctx context.Context, node topology.NodeID, span keys.Span, versions map[string]*metadata.Object) ([]byte, error) {
	response, err := callWithTimeout(ctx, func(ctx context.Context) (*metadata.ReadResponse, error) {
		return divergedPageMethod.CallNode(ctx, s.Transport, node, s.View.GetAddress(node), newPageRequest(span))
	})
	if err != nil {
		return nil, err
	}
	return response.ResumeKey, visitRecords(response, func(key string, version *metadata.Object) {
		if known := versions[key]; known == nil || isNewerRecord(version, known) {
			versions[key] = version
		}
	})
}

// removeServedVersions removes the keys of which the cluster has the same version or a later one.
func (s *search) removeServedVersions(ctx context.Context, span keys.Span, versions map[string]*metadata.Object) error {
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		if !span.Contains([]byte(key)) {
			continue // An earlier page has covered it.
		}
		span.Start = []byte(key)
		response, err := callWithTimeout(ctx, func(ctx context.Context) (*metadata.ReadResponse, error) {
			return s.Metadata.Read(ctx, newPageRequest(span))
		})
		if err == nil {
			err = visitRecords(response, func(key string, served *metadata.Object) {
				if version := versions[key]; version != nil && isServed(version, served) {
					delete(versions, key)
				}
			})
		}
		if span.Start = response.GetResumeKey(); err != nil || len(span.Start) == 0 {
			return err
		}
	}
	return nil
}

// isNewerRecord compares two records of one history. New tags change only the revision.
func isNewerRecord(record, other *metadata.Object) bool {
	if record.ModifiedTime == other.ModifiedTime && bytes.Equal(record.WriteId, other.WriteId) {
		return record.Revision > other.Revision
	}
	return record.ModifiedTime > other.ModifiedTime
}

// isServed reports whether the cluster's record is diverged or a later write. Tags have no time, and compaction raises the revision
// in either history, so any difference in the tags of one version counts as a loss.
func isServed(diverged, served *metadata.Object) bool {
	if served.ModifiedTime == diverged.ModifiedTime {
		return served.ComputeFingerprint() == diverged.ComputeFingerprint()
	}
	return served.ModifiedTime > diverged.ModifiedTime
}

func visitRecords(response *metadata.ReadResponse, visit func(objectKey string, record *metadata.Object)) error {
	for _, row := range response.Rows {
		record := &metadata.Object{}
		if err := metadata.DecodeRecord(row.Value, record); err != nil {
			return err
		}
		visit(string(row.Key), record)
	}
	return nil
}
