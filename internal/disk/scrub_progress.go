package disk

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

const (
	scrubProgressName = "scrub-progress"
	// scrubSaveInterval bounds the rate of saves within a pass, and so the work that a restart repeats.
	scrubSaveInterval = 5 * time.Second
)

// ScrubPass is the position of a pass that verifies numbered files in ascending order.
type ScrubPass struct {
	// StartTime is zero between passes.
	StartTime time.Time `json:"start_time,omitzero"`
	// The files from Next to Last remain. Later ones were created after StartTime.
	Next uint64 `json:"next"`
	Last uint64 `json:"last"`
	// Failed has files before Next that could not be verified.
	Failed []uint64 `json:"failed,omitempty"`
}

type storedScrubProgress struct {
	VerifiedTime time.Time `json:"verified_time"`
	Pass         ScrubPass `json:"pass"`
}

// ScrubProgress keeps the progress of one directory's scrub across restarts. Its loss only repeats work, so errors
// of its file are ignored. GetAge and MarkVerified are safe for concurrent use; the rest belongs to one goroutine.
type ScrubProgress struct {
	Pass ScrubPass

	disk        *Disk
	path        string
	getWallTime func() time.Time
	savedAt     time.Time

	mutex sync.Mutex // Guards verifiedTime.
	// Every byte was written or verified after verifiedTime, or the progress is unknown before it.
	verifiedTime time.Time
}

// OpenScrubProgress loads the progress that is stored in directory, or creates it.
func (d *Disk) OpenScrubProgress(directory string, getWallTime func() time.Time) *ScrubProgress {
	progress := &ScrubProgress{disk: d, path: d.FS().PathJoin(directory, scrubProgressName), getWallTime: getWallTime, verifiedTime: getWallTime()}
	var stored storedScrubProgress
	content, err := d.ReadChecksummedFile(progress.path)
	if err == nil && json.Unmarshal(content, &stored) == nil && !failpoint.IsEnabled("forget-scrub-progress") {
		progress.verifiedTime, progress.Pass = stored.VerifiedTime, stored.Pass
	} else {
		progress.save()
	}
	return progress
}

// IsInPass reports whether a pass has started and not finished.
func (p *ScrubProgress) IsInPass() bool { return !p.Pass.StartTime.IsZero() }

// AdvancePast records that the pass has visited the file with the given number.
func (p *ScrubProgress) AdvancePast(number uint64) {
	if p.Pass.Next = number + 1; time.Since(p.savedAt) >= scrubSaveInterval {
		p.savedAt = time.Now()
		p.save()
	}
}

// FinishPass ends the pass. It lowers the age only if no file has failed.
func (p *ScrubProgress) FinishPass() {
	if len(p.Pass.Failed) == 0 {
		p.MarkVerified(p.Pass.StartTime)
	}
	p.Pass = ScrubPass{}
	p.save()
}

// MarkVerified records a complete pass that started at startTime. It is saved with the next progress.
func (p *ScrubProgress) MarkVerified(startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A time in the future comes from a wall clock that has since been corrected.
	if startTime.After(p.verifiedTime) || p.verifiedTime.After(p.getWallTime()) {
		p.verifiedTime = startTime
	}
}

// GetAge returns the time since the last complete pass started, which bounds the age of the oldest unverified byte.
func (p *ScrubProgress) GetAge() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, p.getWallTime().Sub(p.verifiedTime))
}

func (p *ScrubProgress) save() {
	p.mutex.Lock()
	content, err := json.Marshal(storedScrubProgress{p.verifiedTime, p.Pass})
	p.mutex.Unlock()
	if err == nil {
		_ = p.disk.WriteChecksummedFile(p.path, content)
	}
}
