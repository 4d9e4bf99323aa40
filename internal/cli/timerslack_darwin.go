package cli

import "time"

// setTimerSlack does nothing, because macOS has no such setting for a thread.
func setTimerSlack(time.Duration) {}
