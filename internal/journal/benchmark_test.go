package journal_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

var (
	commandRate = flag.Int("rate", 40_000, "commands a second of BenchmarkOneShard")
	batchDelay  = flag.Duration("batch-delay", 0, "Timing.MaxBatchDelay of BenchmarkOneShard")
)

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOneShard proposes 200-byte commands with ascending keys at a fixed rate, to nine replicas
// on real disks and a memory network. The CPU time is the sum over all nine.
func BenchmarkOneShard(b *testing.B) {
	registry := prometheus.NewRegistry()
	cluster := journaltest.Start(b, journaltest.Config{
		NewApplication: func(*node) journal.Application { return &keyValueApplication{isBlind: true} },
		Configure: func(node *node, config *journal.Config) {
			config.Disk, config.Timing.MaxBatchDelay = openRealDisk(b), *batchDelay
			config.CacheBytes, config.MemtableBytes, config.SegmentBytes = 0, 0, 0
			config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"node": node.Name}, registry)
		},
	})
	replica := cluster.WaitForLeader(1).Store.Replica(1)
	values := makeRandomBytes(1 << 20)
	var pending sync.WaitGroup
	var latencies []time.Duration
	count, start, startCPU := 0, time.Now(), getProcessCPU(b)
	for ; b.Loop(); count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count) * time.Second / time.Duration(*commandRate))))
		command, proposed := append(fmt.Appendf(nil, "%039d=", count), values[count*160%(len(values)-160):][:160]...), time.Now()
		pending.Add(1)
		replica.Propose(0, command, func(_ any, err error) {
			if latencies = append(latencies, time.Since(proposed)); err != nil {
				b.Error(err)
			}
			pending.Done()
		})
	}
	pending.Wait()
	b.ReportMetric(float64((getProcessCPU(b)-startCPU).Microseconds())/float64(count), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(latencies[count/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[count*99/100].Seconds()*1000, "p99-ms")
	counters := sumCounters(b, registry)
	b.ReportMetric(counters["tyto_journal_sent_messages_total"]/float64(count), "messages/op")
	b.ReportMetric(float64(count)/counters["tyto_journal_proposed_entries_total"], "ops/entry")
	require.NoError(b, cluster.WaitForLeader(1).Store.Err())
	for _, node := range cluster.Nodes {
		require.NoError(b, node.Store.Close())
	}
}
