//go:build !failpoints

package failpoint

// IsEnabled is false in a normal build, so the compiler removes the code that it guards.
func IsEnabled(string) bool { return false }
