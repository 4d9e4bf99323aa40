// Package xp holds the temporary switches of an experiment.
package xp

import (
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"
)

// Durations are in microseconds.
var Gap, ControlGap, Tick, Align, Budget, MinRound, MaxRound, A, B, C atomic.Int64

// Set replaces every switch by its query parameter, or by 0.
func Set(_ http.ResponseWriter, r *http.Request) {
	get := func(name string) int64 {
		value, _ := strconv.ParseInt(r.URL.Query().Get(name), 10, 64)
		return value
	}
	for name, value := range map[string]*atomic.Int64{
		"gap": &Gap, "control": &ControlGap, "tick": &Tick, "align": &Align, "budget": &Budget, "minround": &MinRound, "maxround": &MaxRound,
		"a": &A, "b": &B, "c": &C,
	} {
		value.Store(get(name))
	}
	procs := int(get("procs"))
	if procs == 0 {
		procs = runtime.NumCPU()
	}
	runtime.GOMAXPROCS(procs)
}
