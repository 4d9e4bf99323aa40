package journal

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Config configures a Store. Zero values of the optional fields select defaults.
type Config struct {
	// StoreID must match the ID stored in Directory, if there is one.
	StoreID topology.StoreID
	Disk    *disk.Disk
	// Directory is the store's subdirectory of Disk. It defaults to "journal".
	Directory string
	// MarkerDisk keeps the store's marker. It must outlive the process, and must never be restored from a copy.
	// If it is nil, every start counts as a reboot of the machine.
	MarkerDisk  *disk.Disk
	Transport   *rpc.Transport
	View        *topology.View
	Clock       clock.Clock
	Application Application
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	Timing      Timing
	// CacheBytes is the size of the block cache.
	CacheBytes int64
	// MaxOpenFiles is the store's share of file descriptors. Cached tables may use half of it. The rest is for
	// the log, snapshots, and tables that an iterator keeps open after their eviction.
	MaxOpenFiles int
	// MemtableBytes bounds the writes that a restart must apply again.
	MemtableBytes int64
	// SegmentBytes is the largest size of a log file.
	SegmentBytes int64
	// RetainedLogBytes bounds the log kept for replicas that are behind. Beyond it they need a snapshot.
	RetainedLogBytes int64
	// RosterReadRate is the number of shared reads a second from which a shard's followers answer them too.
	// A negative value means never. The default depends on the number of nodes.
	RosterReadRate float64
	// IsLeaseless makes the store's leaders, except that of the root shard, hold no lease and prove every read
	// by a majority. Their successors then serve as soon as they are elected.
	IsLeaseless bool
	// MaxActiveReplicas is the number of replicas above which the store's unused leaders become quiescent. A negative
	// value means always.
	MaxActiveReplicas int

	// MaxUnresponsiveVoters is the number of voters that a recovery may outwait, by default 1. A higher value loses
	// writes, and lets tests create the diverged replicas that protocol version 2 can leave behind.
	MaxUnresponsiveVoters int
}

// Timing holds the protocol's durations. Safety needs the same LeaseDuration and RecoveryWait on
// every node.
type Timing struct {
	HeartbeatInterval time.Duration
	// ElectionTimeout is the silence of a leader after which the first voter campaigns.
	ElectionTimeout time.Duration
	// LeaseDuration counts from the sending of a heartbeat that a majority acknowledges.
	LeaseDuration time.Duration
	// RecoveryWait is how long a started store stays passive, and so the greatest age at which a vote
	// or an acknowledgment is counted (I3).
	RecoveryWait time.Duration
	// AbsenceTimeout is how long a recovering replica waits if exactly one voter is silent (I3). A reboot
	// of all machines with one of them down takes this much longer. For two or more it waits without limit.
	AbsenceTimeout time.Duration
	// MaxBatchDelay is the longest time that a command waits for others to share its entry, unless commits are queueing.
	MaxBatchDelay time.Duration
	// StallTimeout is the age of a disk operation at which leaders hand over.
	StallTimeout time.Duration
	// ScrubInterval is the time between verifications of all the store's files.
	ScrubInterval time.Duration
}

func (c *Config) applyDefaults() error {
	c.Directory = c.Disk.Join(cmp.Or(c.Directory, "journal"))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.CacheBytes = cmp.Or(c.CacheBytes, 256<<20)
	c.MaxOpenFiles = cmp.Or(c.MaxOpenFiles, 2000)
	c.MemtableBytes = cmp.Or(c.MemtableBytes, 32<<20)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 16<<20)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, 512<<20)
	c.MaxUnresponsiveVoters = cmp.Or(c.MaxUnresponsiveVoters, 1)
	c.MaxActiveReplicas = cmp.Or(c.MaxActiveReplicas, defaultMaxActiveReplicas)
	timing := &c.Timing
	timing.HeartbeatInterval = cmp.Or(timing.HeartbeatInterval, 100*time.Millisecond)
	timing.ElectionTimeout = cmp.Or(timing.ElectionTimeout, 700*time.Millisecond)
	timing.LeaseDuration = cmp.Or(timing.LeaseDuration, 800*time.Millisecond)
	timing.RecoveryWait = cmp.Or(timing.RecoveryWait, 2*time.Second)
	timing.AbsenceTimeout = cmp.Or(timing.AbsenceTimeout, 15*time.Second)
	timing.MaxBatchDelay = cmp.Or(timing.MaxBatchDelay, 5*time.Millisecond)
	timing.StallTimeout = cmp.Or(timing.StallTimeout, time.Second)
	timing.ScrubInterval = cmp.Or(timing.ScrubInterval, time.Hour)
	if c.StoreID == 0 {
		return fmt.Errorf("journal: StoreID is 0")
	}
	if min(timing.ElectionTimeout, timing.LeaseDuration) < 3*timing.HeartbeatInterval {
		return fmt.Errorf("journal: ElectionTimeout %v and LeaseDuration %v must be at least three times HeartbeatInterval %v",
			timing.ElectionTimeout, timing.LeaseDuration, timing.HeartbeatInterval)
	}
	return nil
}

func (t *Timing) getTicks(count int) time.Duration { return time.Duration(count) * t.HeartbeatInterval }

// getStagger returns the time between the campaigns of two voters of consecutive rank.
func (t *Timing) getStagger() time.Duration { return t.HeartbeatInterval / 4 }
