package md5lanes

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL

// hashLanes adds length bytes from each of inputs to its lane. length is a positive multiple of 64.
//
//go:noescape
func hashLanes(states *laneStates, inputs *[laneCount]*byte, sines *[64]uint32, length int)
