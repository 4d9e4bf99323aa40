package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/repair"
)

// LostObjects names the first of the objects that are lost, or that only diverged nodes hold.
type LostObjects struct {
	loss.Sample
	// HidesKeys is set for a user who may not see keys.
	HidesKeys bool `json:"hides_keys,omitempty"`
}

func getLossScope(reports *control.ReportsResponse, summary *repair.Summary, masterKeys *masterKeyReport) loss.Scope {
	scope := loss.Scope{UnrecoverableExtentCount: summary.UnrecoverableCount, MissingMasterKeys: masterKeys.listMissingKeys()}
	for node, heartbeat := range reports.Heartbeats {
		if len(heartbeat.DivergedShards)+len(heartbeat.ExcludedDivergedShards) > 0 {
			scope.DivergedNodes = append(scope.DivergedNodes, node)
		}
	}
	slices.Sort(scope.DivergedNodes)
	return scope
}

// hideKeys removes every object key and every part of one.
func (s *Status) hideKeys() {
	const maxDigitCount = 2 * keys.BucketPrefixSize
	for index := range s.Shards {
		shard := &s.Shards[index]
		shard.StartKey, shard.EndKey = shard.StartKey[:min(len(shard.StartKey), maxDigitCount)], shard.EndKey[:min(len(shard.EndKey), maxDigitCount)]
	}
	if s.LostObjects == nil {
		return
	}
	for index := range s.LostObjects.Objects {
		object := &s.LostObjects.Objects[index]
		object.Key, object.VersionID, object.UploadID = "", "", ""
	}
	if s.LostObjects.HidesKeys = true; s.LostObjects.Error != "" {
		s.LostObjects.Error = "'tyto status' has the reason"
	}
}

func (s *server) getStatusWithoutKeys(request *http.Request, input struct{}) (*Status, error) {
	status, err := s.getStatus(request, input)
	if err == nil {
		status.hideKeys()
	}
	return status, err
}

// lostObjectLine is one line of the response of the lost route. The last has no Object, and an Error if the list is incomplete.
type lostObjectLine struct {
	Object *loss.Object `json:"object,omitempty"`
	Error  string       `json:"error,omitempty"`
}

func (s *server) listLostObjects(writer http.ResponseWriter, request *http.Request) {
	writeObjectLines(writer, func(visit func(loss.Object)) error { return SearchLostObjects(request.Context(), s.Backend, visit) })
}

func (s *server) listMasterKeyUses(writer http.ResponseWriter, request *http.Request) {
	writeObjectLines(writer, func(visit func(loss.Object)) error {
		return SearchMasterKeyUses(request.Context(), s.Backend, request.PathValue("id"), visit)
	})
}

func writeObjectLines(writer http.ResponseWriter, search func(visit func(loss.Object)) error) {
	writer.Header().Set("Content-Type", "application/jsonl")
	// A failed write means that the client has gone, which also ends the request's context.
	encoder, last := json.NewEncoder(writer), lostObjectLine{}
	err := search(func(object loss.Object) {
		_ = encoder.Encode(lostObjectLine{Object: &object})
		_ = http.NewResponseController(writer).Flush()
	})
	if err != nil {
		last.Error = err.Error()
	}
	_ = encoder.Encode(last)
}

// SearchLostObjects passes every lost object to visit. It reads no record unless the status reports a loss.
func SearchLostObjects(ctx context.Context, backend Backend, visit func(loss.Object)) error {
	reports, err := getReports(ctx, backend)
	if err != nil {
		return err
	}
	inspector, err := backend.GetInspector()
	if err != nil {
		return err
	}
	masterKeys, countErr := waitForMasterKeyReport(ctx, inspector, reports)
	summary, err := getSummary(ctx, backend, reports)
	searchErr := inspector.LossSearcher.Search(ctx, getLossScope(reports, summary, masterKeys), visit)
	return errors.Join(err, countErr, checkLossesAreKnown(summary), searchErr)
}

// SearchMasterKeyUses passes every version and upload that needs a master key to visit. idText is the key's formatted ID.
func SearchMasterKeyUses(ctx context.Context, backend Backend, idText string, visit func(loss.Object)) error {
	id, err := encryption.ParseKeyID(idText)
	if err != nil {
		return err
	}
	inspector, err := backend.GetInspector()
	if err != nil {
		return err
	}
	return inspector.LossSearcher.SearchMasterKey(ctx, id, visit)
}

// checkLossesAreKnown returns an error if further extents may soon count as unrecoverable.
func checkLossesAreKnown(summary *repair.Summary) error {
	switch {
	case summary.HasUncheckedRebuild || summary.HasUncheckedRestart || summary.UncheckedDiskCount > 0:
		return errors.New("the stored data is still being checked after a restart or a recovery")
	case summary.UnreadableCount > summary.UnrecoverableCount:
		return fmt.Errorf("%s no intact copy on a reachable disk, and may still be repaired",
			formatCount(summary.UnreadableCount-summary.UnrecoverableCount, "further extent has", "further extents have"))
	}
	return nil
}

// ListLostObjects passes every lost object to visit, as the node finds it.
func (c Client) ListLostObjects(ctx context.Context, visit func(loss.Object) error) error {
	return c.readObjectLines(ctx, "/v1/lost", visit)
}

// ListMasterKeyUses is ListLostObjects for the versions and uploads that need the master key with id.
func (c Client) ListMasterKeyUses(ctx context.Context, id uint64, visit func(loss.Object) error) error {
	return c.readObjectLines(ctx, "/v1/master-keys/"+encryption.FormatKeyID(id)+"/objects", visit)
}

func (c Client) readObjectLines(ctx context.Context, path string, visit func(loss.Object) error) error {
	body, err := c.openResponse(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; {
		var line lostObjectLine
		switch err := decoder.Decode(&line); {
		case err != nil:
			return fmt.Errorf("the list is incomplete: %w", err)
		case line.Error != "":
			return fmt.Errorf("the list is incomplete: %s", line.Error)
		case line.Object == nil:
			return nil
		}
		if err := visit(*line.Object); err != nil {
			return err
		}
	}
}
