package topology

import (
	"math/rand/v2"
	"slices"
)

// maxVersionNonces is the number of versions over which a map is known to descend from another.
const maxVersionNonces = 16

// AdvanceVersion makes m the next version.
func (m *Map) AdvanceVersion() {
	m.Version++
	m.VersionNonces = append(m.VersionNonces[max(0, len(m.VersionNonces)+1-maxVersionNonces):], rand.Uint64()|1)
}

// GetNonce returns the number that distinguishes m from other maps of its version, or 0 if it has none.
func (m *Map) GetNonce() uint64 {
	if len(m.GetVersionNonces()) == 0 {
		return 0
	}
	return m.VersionNonces[len(m.VersionNonces)-1]
}

// IncludesVersion reports whether m is the map with version and nonce, or one of its next maxVersionNonces-1
// descendants. If either has no nonce, it compares only the versions.
func (m *Map) IncludesVersion(version, nonce uint64) bool {
	return m.GetVersion() >= version && (nonce == 0 || m.GetNonce() == 0 || slices.Contains(m.VersionNonces, nonce))
}
