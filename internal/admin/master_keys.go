package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/usage"
)

const (
	// maxMasterKeyCountAge covers several reports of a shard's leader.
	maxMasterKeyCountAge = 10 * time.Second
	// masterKeyCountTimeout bounds the wait of a scrub, or of a search for lost objects, for the counts of a new controller.
	masterKeyCountTimeout = 30 * time.Second
	totalReadTimeout      = time.Second
)

// MasterKeyStatus is one master key that is in a node's file, or that something needs.
type MasterKeyStatus struct {
	ID string `json:"id"`
	// Versions counts the current and the noncurrent ones.
	Versions   int64 `json:"versions"`
	Uploads    int64 `json:"uploads"`
	AccessKeys int64 `json:"access_keys"`
	// IsWrapped means that the key in use unwraps this one from the cluster map, so no file needs its line.
	IsWrapped bool `json:"is_wrapped"`
	// IsMissing means that no node that is up has the key or can unwrap it.
	IsMissing bool `json:"is_missing"`
}

// masterKeyReport compares the master keys that the nodes have with those that records and access keys need.
type masterKeyReport struct {
	clusterMap *topology.Map
	// total is never nil.
	total           *usage.Bucket
	accessKeyCounts map[uint64]int64
	// availableIDs has the keys that some node that is up can use, and lostIDs those that one declares lost.
	availableIDs, lostIDs map[uint64]bool
	// usableIDs has the keys that each node has or can unwrap.
	usableIDs map[topology.NodeID][]uint64
}

func newMasterKeyReport(reports *control.ReportsResponse, total *usage.Bucket) *masterKeyReport {
	report := &masterKeyReport{
		clusterMap: reports.Map, total: total, accessKeyCounts: reports.Map.CountAccessKeys(),
		availableIDs: map[uint64]bool{}, lostIDs: map[uint64]bool{}, usableIDs: map[topology.NodeID][]uint64{},
	}
	delete(report.accessKeyCounts, 0)
	for _, node := range reports.Map.Nodes {
		heartbeat := reports.Heartbeats[node.Id]
		lostIDs := heartbeat.GetRegistration().GetLostMasterKeyIds()
		for _, id := range lostIDs {
			report.lostIDs[id] = true
		}
		heldIDs := slices.DeleteFunc(slices.Clone(node.MasterKeyIds), func(id uint64) bool { return slices.Contains(lostIDs, id) })
		report.usableIDs[node.Id] = reports.Map.ExpandMasterKeyIDs(heldIDs...)
		for _, id := range report.usableIDs[node.Id] {
			report.availableIDs[id] = report.availableIDs[id] || heartbeat != nil
		}
	}
	return report
}

// readMasterKeyReport treats counts that it cannot read as partial.
func readMasterKeyReport(ctx context.Context, inspector Inspector, reports *control.ReportsResponse) *masterKeyReport {
	if reports.Map.MasterKeyId == 0 {
		return newMasterKeyReport(reports, &usage.Bucket{})
	}
	ctx, cancel := context.WithTimeout(ctx, totalReadTimeout)
	defer cancel()
	total, err := inspector.Usage.ReadTotal(ctx)
	if err != nil {
		total = &usage.Bucket{IsPartial: true}
	}
	return newMasterKeyReport(reports, total)
}

// waitForMasterKeyReport also returns a report with an error, which means that further keys may be needed.
func waitForMasterKeyReport(ctx context.Context, inspector Inspector, reports *control.ReportsResponse) (*masterKeyReport, error) {
	for deadline := time.Now().Add(masterKeyCountTimeout); ; {
		report := readMasterKeyReport(ctx, inspector, reports)
		if !report.total.IsPartial || !reports.Map.Supports(topology.FeatureWrappedKeys) {
			return report, nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, totalReadTimeout/4) {
			return report, errors.New("the uses of the master keys have not all been counted yet")
		}
	}
}

// listMissingKeys returns the sorted IDs of the keys that versions or uploads need, and that no node that is up can use.
func (r *masterKeyReport) listMissingKeys() []uint64 {
	return slices.DeleteFunc(r.total.GetCounts().ListMasterKeys(), func(id uint64) bool { return r.availableIDs[id] })
}

// listKeys returns the sorted IDs of the keys in the nodes' files, the key in use, and those that something needs.
func (r *masterKeyReport) listKeys() []uint64 {
	ids := slices.AppendSeq(r.total.GetCounts().ListMasterKeys(), maps.Keys(r.accessKeyCounts))
	if r.clusterMap.MasterKeyId != 0 {
		ids = append(ids, r.clusterMap.MasterKeyId)
	}
	for _, node := range r.clusterMap.Nodes {
		ids = append(ids, node.MasterKeyIds...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *masterKeyReport) describeKey(id uint64) MasterKeyStatus {
	counts, activeID := r.total.GetCounts(), r.clusterMap.MasterKeyId
	return MasterKeyStatus{
		ID: encryption.FormatKeyID(id), Versions: counts.GetVersionsByMasterKey()[id], Uploads: counts.GetUploadsByMasterKey()[id],
		AccessKeys: r.accessKeyCounts[id], IsWrapped: id != activeID && r.clusterMap.CanUnwrapMasterKey(id, activeID), IsMissing: !r.availableIDs[id],
	}
}

func (k MasterKeyStatus) isNeeded() bool { return k.Versions+k.Uploads+k.AccessKeys > 0 }

func (k MasterKeyStatus) formatUses() string {
	return fmt.Sprintf("%s, %s and %s", formatCount(int(k.Versions), "version", "versions"),
		formatCount(int(k.Uploads), "upload", "uploads"), formatCount(int(k.AccessKeys), "access key", "access keys"))
}

// checkMasterKeys fails unless every key that is needed is known to be available.
func checkMasterKeys(ctx context.Context, backend Backend) error {
	reports, err := getReports(ctx, backend)
	if err != nil {
		return err
	}
	inspector, err := backend.GetInspector()
	if err != nil {
		return err
	}
	report, err := waitForMasterKeyReport(ctx, inspector, reports)
	for _, id := range report.listKeys() {
		err = errors.Join(err, report.describeKey(id).checkAvailability())
	}
	return err
}

func (k MasterKeyStatus) checkAvailability() error {
	if k.IsMissing && k.isNeeded() {
		return fmt.Errorf("no node that is up has master key %s, which %s need", k.ID, k.formatUses())
	}
	return nil
}

// joinNodeNames returns "" if isSelected accepts no node.
func (r *masterKeyReport) joinNodeNames(isSelected func(*topology.Node) bool) string {
	var names []string
	for _, node := range r.clusterMap.Nodes {
		if isSelected(node) {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (s *Status) addMasterKeys(report *masterKeyReport) {
	if id := report.clusterMap.MasterKeyId; id != 0 {
		s.MasterKeyID = encryption.FormatKeyID(id)
	}
	s.AreMasterKeyCountsIncomplete = report.total.IsPartial || report.total.AgeMilliseconds > maxMasterKeyCountAge.Milliseconds()
	if report.total.IsPartial && len(report.lostIDs) > 0 && report.clusterMap.Supports(topology.FeatureWrappedKeys) {
		s.addProblem(causePendingChecks, "the uses of the master keys that are declared lost have not all been counted yet")
	}
	for _, id := range report.listKeys() {
		s.addMasterKey(report, id)
	}
	for _, id := range report.clusterMap.ListProposedMasterKeys() {
		names := report.joinNodeNames(func(node *topology.Node) bool {
			return report.clusterMap.FindProposedMasterKey(node.MasterKeyIds) != id
		})
		if names != "" {
			s.addWarning(causePendingRotation, "master key %s is not in use until it is the last line of the --master-key-file of %s",
				encryption.FormatKeyID(id), names)
		}
	}
}

func (s *Status) addMasterKey(report *masterKeyReport, id uint64) {
	key, isActive := report.describeKey(id), id == report.clusterMap.MasterKeyId
	s.MasterKeys = append(s.MasterKeys, key)
	if err := key.checkAvailability(); err != nil {
		s.addProblem(causeLostMasterKey, "%v", err)
		return
	}
	names := report.joinNodeNames(func(node *topology.Node) bool { return !slices.Contains(report.usableIDs[node.Id], id) })
	description := fmt.Sprintf("the --master-key-file of %s lacks master key %s", names, key.ID)
	switch {
	case names != "" && isActive:
		s.addProblem(causeMissingMasterKey, "%s, which is in use: requests fail there", description)
	case names != "" && key.isNeeded():
		s.addProblem(causeMissingMasterKey, "%s, which %s need: their requests fail there", description, key.formatUses())
	case names != "" && !key.IsMissing:
		s.addWarning(causeDifferentMasterKeys, "%s, which other nodes have", description)
	}
}
