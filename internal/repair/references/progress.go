package references

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
)

const (
	// FileScanProgressName and RowScanProgressName are the progress files of the scans for local files and for rows.
	FileScanProgressName = "file-scan-progress"
	RowScanProgressName  = "row-scan-progress"
	// fragmentScanProgressName is that of the scan for local fragments.
	fragmentScanProgressName = "fragment-scan-progress"
	// scanSaveInterval bounds the rate of saves, and so the work that a restart repeats.
	scanSaveInterval = 5 * time.Second
)

// findProgressDisk returns the working data disk with the lowest ID, or nil.
func findProgressDisk(extentStore *store.Store) *disk.Disk {
	disks := extentStore.ListDisks()
	for _, id := range slices.Sorted(maps.Keys(disks)) {
		if disks[id].Err() == nil {
			return disks[id]
		}
	}
	return nil
}

// loadProgress returns a zero value if the file name is absent or damaged.
func loadProgress[Progress any](extentStore *store.Store, name string) *Progress {
	if device := findProgressDisk(extentStore); device != nil {
		var progress Progress
		if content, err := device.ReadChecksummedFile(device.Join(name)); err == nil && json.Unmarshal(content, &progress) == nil {
			return &progress
		}
	}
	return new(Progress)
}

// saveProgress ignores errors, because the loss of the file only repeats work.
func saveProgress(extentStore *store.Store, name string, progress any) {
	content, err := json.Marshal(progress)
	if device := findProgressDisk(extentStore); err == nil && device != nil {
		_ = device.WriteChecksummedFile(device.Join(name), content)
	}
}

// loadScan returns a scan without replicas if none is saved. An outdated scan is safe to resume, because the
// keys that it has passed are fenced (I12). After a rebuild, scanPage restarts it.
func (r *Scanner) loadScan() *referenceScan {
	return loadProgress[referenceScan](r.config.Store, r.progressName)
}

func (r *Scanner) saveScan(scan *referenceScan) {
	saveProgress(r.config.Store, r.progressName, scan)
}
