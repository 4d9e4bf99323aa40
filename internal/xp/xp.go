// Package xp switches variants in a running cluster.
package xp

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var values atomic.Pointer[map[string]int]

func init() {
	values.Store(&map[string]int{})
	if path := os.Getenv("XP_FILE"); path != "" {
		go func() {
			for range time.Tick(150 * time.Millisecond) {
				content, _ := os.ReadFile(path)
				parsed := map[string]int{}
				for _, pair := range strings.Split(strings.TrimSpace(string(content)), "+") {
					name, value, _ := strings.Cut(pair, "=")
					parsed[name], _ = strconv.Atoi(value)
				}
				values.Store(&parsed)
			}
		}()
	}
}

// Get returns the value of name, or fallback.
func Get(name string, fallback int) int {
	if value, found := (*values.Load())[name]; found {
		return value
	}
	return fallback
}
