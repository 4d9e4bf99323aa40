// Package variant switches a running node between the designs that journal/decisions/small-writes.md compares.
package variant

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

var names atomic.Pointer[string]

// IsSelected reports whether name is in TYTO_VARIANT, or in the file that TYTO_VARIANT_FILE names.
func IsSelected(name string) bool { return strings.Contains(*names.Load(), name) }

func init() {
	names.Store(new(os.Getenv("TYTO_VARIANT")))
	if path := os.Getenv("TYTO_VARIANT_FILE"); path != "" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				content, _ := os.ReadFile(path)
				names.Store(new(string(content)))
			}
		}()
	}
}
