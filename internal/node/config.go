package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/descriptors"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/lifecycle/expiry"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/s3"
	"github.com/tyto-store/tyto/internal/webidentity"
)

const (
	// DefaultRegion is the default of Config.Region.
	DefaultRegion = "us-east-1"
)

// Config configures a Node. Zone, ListenAddress, Join and Token are required.
type Config struct {
	// Name identifies the node in the cluster. It defaults to the name on the disks, and for a new
	// node to its advertised address.
	Name string
	Zone string
	// Disks hold extents. A node without disks is a gateway only.
	Disks []*disk.Disk
	// JournalDisk holds the journal store. It defaults to the first of Disks.
	JournalDisk *disk.Disk
	// MarkerDisk is journal.Config.MarkerDisk.
	MarkerDisk *disk.Disk
	// KeepsBallast allocates a ballast on each disk. 'tyto server' always sets it. On memory disks it costs 4 MiB for each node.
	KeepsBallast bool

	Network          rpc.Network
	ListenAddress    string
	AdvertiseAddress string
	// Join lists the RPC addresses of the seeds. A member needs them only to find peers that have moved.
	Join  []string
	Token string

	// AdminAddress is that of the admin port, to which the consoles of other nodes link.
	AdminAddress string
	// S3Listener may be nil, for a caller that uses Objects directly. The node closes it.
	S3Listener net.Listener
	S3TLS      *tls.Config
	Region     string
	// Domains are the suffixes of virtual-hosted bucket names.
	Domains []string
	// WebIdentityRoles and Audit may be nil.
	WebIdentityRoles *webidentity.Roles
	Audit            *audit.Log
	// MasterKeys may be nil.
	MasterKeys *encryption.Keyring
	// Descriptors defaults to the budget of descriptors.DefaultLimit.
	Descriptors descriptors.Budget

	// Memory defaults to no limit, with caches of CacheBytes.
	Memory     *flow.Memory
	CacheBytes int64
	Coherence  coherence.Mode
	// PrefersLocalBlocks is lookup.Config.PrefersLocalBlocks.
	PrefersLocalBlocks bool
	// RosterReadRate is journal.Config.RosterReadRate and lookup.Config.RelayReadRate.
	RosterReadRate   float64
	TrustsClocks     bool
	JournalTiming    journal.Timing
	ShardResizing    control.ResizeConfig
	VoterGracePeriod time.Duration
	EpochInterval    time.Duration
	// GetStolenCPUShare, if not nil, returns the share of the demanded CPU time that the hypervisor withholds.
	GetStolenCPUShare func() float64
	// GetCPUUtilization is rpc.Config.GetCPUUtilization.
	GetCPUUtilization func() float64
	// Tune, if not nil, receives a pointer to each component's configuration, such as a
	// *journal.Config, and may change it. The simulation shrinks sizes and intervals with it.
	Tune func(componentConfig any)

	RepairGracePeriod time.Duration
	ScrubPeriod       time.Duration
	RebalanceMinAge   time.Duration
	// EncodeAfter is compaction.Config.EncodeAfter.
	EncodeAfter time.Duration
	// SnapshotWindow is extent.RetentionPolicy.Window.
	SnapshotWindow time.Duration
	// LifecycleDay is expiry.Config.Day.
	LifecycleDay time.Duration
	// PausesLifecycle is expiry.Config.IsPaused.
	PausesLifecycle bool
	// UnthrottledRepair ends a repair sooner. It is off because clients then queue behind repair on
	// links and disks. Turn it on when redundancy matters more than latency; see journal/decisions/repair-rate.md.
	UnthrottledRepair bool

	Clock      clock.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Gatherer, if not nil, has the metrics of Registerer. The console shows them.
	Gatherer prometheus.Gatherer
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9\[][A-Za-z0-9._:\]-]{0,254}$`)

// applyDefaults also checks the settings.
func (c *Config) applyDefaults() (err error) {
	const expectedName = "expected letters, digits and the characters . _ : -"
	switch {
	case !namePattern.MatchString(c.Zone):
		return fmt.Errorf("--zone=%q: %s", c.Zone, expectedName)
	case c.Name != "" && !namePattern.MatchString(c.Name):
		return fmt.Errorf("--name=%q: %s", c.Name, expectedName)
	case c.EncodeAfter < 0:
		return fmt.Errorf("--encode-after=%v: expected a positive duration, or 0 for never", c.EncodeAfter)
	case c.SnapshotWindow < 0:
		return fmt.Errorf("--snapshot-window=%v: expected a positive duration, or 0 for none", c.SnapshotWindow)
	case c.LifecycleDay != 0 && c.LifecycleDay < expiry.MinDay:
		return fmt.Errorf("--lifecycle-day=%v: expected at least %v", c.LifecycleDay, expiry.MinDay)
	case len(c.Join) == 0:
		return errors.New("--join is missing: expected the RPC addresses of the seed nodes")
	case c.JournalDisk != nil && len(c.Disks) == 0:
		return errors.New("--journal-disk needs at least one --disk")
	}
	for _, domain := range c.Domains {
		if err := s3.CheckDomain(domain); err != nil {
			return fmt.Errorf("--domain=%q: %w", domain, err)
		}
	}
	c.Region = cmp.Or(c.Region, DefaultRegion)
	if c.Memory == nil {
		c.Memory = flow.NewMemory(flow.NoMemoryLimit, cmp.Or(c.CacheBytes, flow.DefaultCacheBytes))
	}
	c.VoterGracePeriod = cmp.Or(c.VoterGracePeriod, control.DefaultVoterGracePeriod)
	c.EpochInterval = cmp.Or(c.EpochInterval, control.DefaultEpochInterval)
	if c.Clock == nil {
		c.Clock = new(clock.OffsetSystem)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Descriptors == (descriptors.Budget{}) {
		c.Descriptors, err = descriptors.NewBudget(descriptors.DefaultLimit, len(c.Disks))
	}
	return err
}

// tune returns componentConfig with the changes of Config.Tune.
func tune[T any](n *Node, componentConfig T) T {
	if n.config.Tune != nil {
		n.config.Tune(&componentConfig)
	}
	return componentConfig
}
