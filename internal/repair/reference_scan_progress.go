package repair

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
)

const (
	// The progress files of the reference scans for local files and for rows.
	fileScanProgressName = "file-scan-progress"
	rowScanProgressName  = "row-scan-progress"
	// scanSaveInterval bounds the rate of saves, and so the work that a restart repeats.
	scanSaveInterval = 5 * time.Second
)

// findProgressDisk returns the working data disk with the lowest ID, or nil.
func (r *referenceScanner) findProgressDisk() *disk.Disk {
	disks := r.config.Store.ListDisks()
	for _, id := range slices.Sorted(maps.Keys(disks)) {
		if disks[id].Err() == nil {
			return disks[id]
		}
	}
	return nil
}

// loadScan returns a scan without replicas if none is saved. An outdated scan is safe to resume, because the
// keys that it has passed are fenced (I12).
func (r *referenceScanner) loadScan() *referenceScan {
	if device := r.findProgressDisk(); device != nil {
		var scan referenceScan
		if content, err := device.ReadChecksummedFile(device.Join(r.progressName)); err == nil && json.Unmarshal(content, &scan) == nil {
			return &scan
		}
	}
	return &referenceScan{}
}

// saveScan ignores errors, because the loss of the file only repeats work.
func (r *referenceScanner) saveScan(scan *referenceScan) {
	content, err := json.Marshal(scan)
	if device := r.findProgressDisk(); err == nil && device != nil {
		_ = device.WriteChecksummedFile(device.Join(r.progressName), content)
	}
}
