package coherence

import "fmt"

// Mode selects how a gateway proves that a cached record is current. It
// implements pflag.Value. The zero value is the default.
type Mode uint8

const (
	// ModeQuorum validates every read with the shard leader, which confirms its
	// leadership with a quorum. It makes no assumption about clocks.
	ModeQuorum Mode = iota
	// ModeLease serves keys that are read often and written rarely under key
	// leases, and validates all other reads under the leader's lease. It is the
	// fastest mode, but serves stale versions if clocks run slow or stop in two
	// zones, as ModeValidate does. Use either only where that cannot happen.
	// journal/bugs/two-stopped-clocks-stale-read.md has the figures.
	ModeLease
	// ModeValidate validates every read with the shard leader, which answers
	// under its leader lease.
	ModeValidate
)

// NeedsClocks reports whether leases end by time in the mode.
func (m Mode) NeedsClocks() bool { return m == ModeLease || m == ModeValidate }

var modeNames = [...]string{ModeLease: "lease", ModeValidate: "validate", ModeQuorum: "quorum"}

// ParseMode returns the mode called name.
func ParseMode(name string) (Mode, error) {
	for mode, modeName := range modeNames {
		if name == modeName {
			return Mode(mode), nil
		}
	}
	return 0, fmt.Errorf("invalid coherence mode %q: expected lease, validate or quorum", name)
}

// String returns the name that ParseMode accepts.
func (m Mode) String() string { return modeNames[m] }

// Set parses name into m.
func (m *Mode) Set(name string) error {
	mode, err := ParseMode(name)
	if err == nil {
		*m = mode
	}
	return err
}

// Type names the flag's value in usage text.
func (*Mode) Type() string { return "lease|validate|quorum" }
