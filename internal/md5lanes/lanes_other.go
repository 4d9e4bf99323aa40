//go:build !amd64

package md5lanes

const hasLanes = false

func hashLanes(*laneStates, *[laneCount]*byte, *[64]uint32, int) {
	panic("md5lanes: this architecture has no lanes")
}
