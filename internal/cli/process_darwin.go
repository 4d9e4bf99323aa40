package cli

import "time"

// adviseHugePages does nothing, because macOS has no transparent huge pages.
func adviseHugePages(int64) {}

// setTimerSlack does nothing, because macOS has no such setting for a thread.
func setTimerSlack(time.Duration) {}
