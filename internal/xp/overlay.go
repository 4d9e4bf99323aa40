//go:build overlay

package xp

import "runtime"

func init() { SetRuntime = runtime.XPSet }
