package journal

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	appendEnvelope = iota
	appendResponseEnvelope
	heartbeatEnvelope
	heartbeatResponseEnvelope
	pingEnvelope
	otherEnvelope
)

var envelopeKindNames = [...]string{"append", "append_response", "heartbeat", "heartbeat_response", "ping", "other"}

func classifyEnvelope(envelope *Envelope) int {
	switch first := envelope.Messages[0]; {
	case first.isRaft(raftpb.MsgApp):
		return appendEnvelope
	case first.isRaft(raftpb.MsgAppResp):
		return appendResponseEnvelope
	case first.isRaft(raftpb.MsgHeartbeat):
		return heartbeatEnvelope
	case first.isRaft(raftpb.MsgHeartbeatResp):
		return heartbeatResponseEnvelope
	case first.Kind == Kind_KIND_PING || first.Kind == Kind_KIND_PONG:
		return pingEnvelope
	}
	return otherEnvelope
}

type metrics struct {
	commands, entries, messages          prometheus.Counter
	envelopes                            [len(envelopeKindNames)]prometheus.Counter
	logBytes, elections, snapshots       prometheus.Counter
	splits, merges, waitingReads         prometheus.Counter
	transfers, handovers                 prometheus.Counter
	earlyFlushes                         prometheus.Counter
	lateCommits                          prometheus.Counter
	readProbes                           prometheus.Counter
	keepalives                           prometheus.Counter
	quiescentReplicas                    prometheus.Gauge
	syncSeconds                          prometheus.Histogram
	roundTripSeconds, divergedReplicas   prometheus.Gauge
	unverifiedAgeSeconds, discardedFiles prometheus.Gauge
	registerer                           prometheus.Registerer
	collectors                           []prometheus.Collector
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{registerer: registerer}
	newCounter := func(name, help string) prometheus.Counter {
		counter := factory.NewCounter(prometheus.CounterOpts{Name: "tyto_journal_" + name + "_total", Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	m.commands = newCounter("proposed_commands", "Commands proposed as leader.")
	m.entries = newCounter("proposed_entries", "Log entries proposed as leader.")
	m.messages = newCounter("sent_messages", "Messages sent to other replicas.")
	envelopes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tyto_journal_sent_envelopes_total", Help: "Network messages that carried them, by the kind of the first.",
	}, []string{"kind"})
	m.collectors = append(m.collectors, envelopes)
	for kind, name := range envelopeKindNames {
		m.envelopes[kind] = envelopes.WithLabelValues(name)
	}
	m.keepalives = newCounter("sent_keepalives", "Calls that replaced the heartbeats of quiescent shards.")
	m.lateCommits = newCounter("late_commits", "Commits that were late, so that deferred appends were sent early.")
	m.logBytes = newCounter("log_bytes", "Bytes written to the log, with padding.")
	m.elections = newCounter("elections_won", "Terms in which a local replica became leader.")
	m.transfers = newCounter("leader_transfers", "Leaderships passed to a chosen successor, for any reason.")
	m.handovers = newCounter("leader_handovers", "Attempts to give up a leadership because this node was slow, partitioned or short of space.")
	m.snapshots = newCounter("installed_snapshots", "Snapshots installed.")
	m.earlyFlushes = newCounter("early_flushes", "Flushes ahead of a split, which would otherwise block writes for that long.")
	m.splits = newCounter("applied_splits", "Splits applied by a local replica.")
	m.merges = newCounter("applied_merges", "Merges applied by a local replica.")
	m.waitingReads = newCounter("waiting_reads", "Reads on a follower that waited for an entry to be applied.")
	m.readProbes = newCounter("read_probes", "Calls that asked a voter to confirm this node's leadership for reads.")
	m.syncSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "tyto_journal_log_sync_seconds",
		Help:    "Duration of a group commit's write and fsync.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	m.roundTripSeconds = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_journal_round_trip_seconds",
		Help: "Round trip to the slowest of the four nearest voters, with this node's scheduling delay.",
	})
	m.divergedReplicas = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_journal_diverged_replicas",
		Help: "Local replicas whose committed entries contradict those of other voters.",
	})
	m.quiescentReplicas = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_journal_quiescent_replicas",
		Help: "Local replicas of unused shards, which send and expect no heartbeat.",
	})
	m.unverifiedAgeSeconds = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_journal_unverified_age_seconds",
		Help: "Time since the start of the store's last complete periodic scrub.",
	})
	m.discardedFiles = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tyto_journal_discarded_files",
		Help: "Files with entries that a shard has recovered without, and that a rollback of other disks may have lost.",
	})
	m.collectors = append(m.collectors, m.syncSeconds, m.unverifiedAgeSeconds, m.discardedFiles, m.roundTripSeconds, m.divergedReplicas, m.quiescentReplicas)
	return m
}

// unregister lets a replacement store register the same names.
func (m *metrics) unregister() {
	if m.registerer == nil {
		return
	}
	for _, collector := range m.collectors {
		m.registerer.Unregister(collector)
	}
}
