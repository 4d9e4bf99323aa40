//go:build failpoints

package failpoint

import "os"

var enabledName = os.Getenv(Variable)

// IsEnabled reports whether the environment variable selects the failpoint with this name.
func IsEnabled(name string) bool { return name == enabledName }
