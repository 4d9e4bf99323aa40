package object

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// forwardingFixture has a leader that invites bodies, and gateways that forward their next ones.
type forwardingFixture struct {
	*fixture
	leader       *journaltest.Node
	leaderWriter *writer.Writer
	writerHost   string
	// registry has the metrics of leaderWriter.
	registry *prometheus.Registry
	gateways []*gateway
}

func runWithForwarding(t *testing.T, test func(*forwardingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &forwardingFixture{fixture: newFixture(t, coherence.ModeQuorum), registry: prometheus.NewRegistry()}
		f.leader, _ = f.cluster.WaitForKeyLeader(keys.GetObjectSpan().Start)
		host := f.cluster.AddGateway()
		f.leaderWriter = writer.New(writer.Config{Transport: host.Transport, View: host.View, Table: host.Client, Clock: host.Clock, Registerer: f.registry})
		f.writerHost = host.Name
		t.Cleanup(f.leaderWriter.Close)
		f.cluster.GetServer(f.leader).ServeBodies(metadataserver.BodyConfig{Writer: f.leaderWriter})
		if f.leader == f.cluster.Nodes[0] {
			f.cluster.GatewayNodeIndex = 1
		}
		for range 4 {
			f.gateways = append(f.gateways, f.addGateway())
		}
		f.cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: 500 * time.Microsecond})
		time.Sleep(time.Second) // The writers create their standby extents.
		f.putFromAllGateways("warm-up", 100)
		test(f)
	})
}

// putFromAllGateways starts count PUTs, one every 2 ms. PUT number index has 1,000 plus index bytes.
func (f *forwardingFixture) putFromAllGateways(prefix string, count int) {
	var puts sync.WaitGroup
	for index := range count {
		puts.Go(func() {
			input := PutInput{Bucket: testBucket, Key: fmt.Sprint(prefix, index), Payload: Payload{Data: generateBytes(1000 + index)}}
			_, err := f.gateways[index%len(f.gateways)].PutObject(background, input)
			assert.NoError(f, err)
		})
		time.Sleep(2 * time.Millisecond)
	}
	puts.Wait()
}

func (f *forwardingFixture) getLeaderCounter(name string) int {
	families, err := f.registry.Gather()
	require.NoError(f, err)
	for _, family := range families {
		if family.GetName() == "tyto_extent_"+name+"_total" {
			return int(family.Metric[0].Counter.GetValue())
		}
	}
	require.FailNow(f, "no such counter", name)
	return 0
}

func (f *forwardingFixture) createKey(ctx context.Context, key string) error {
	input := PutInput{Bucket: testBucket, Key: key, Payload: Payload{Data: generateBytes(500)}, Conditions: Conditions{IfNoneMatch: "*"}}
	_, err := f.gateways[0].PutObject(ctx, input)
	return err
}

func TestBodiesOfManyGatewaysShareTheAppendsOfTheirLeader(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		const count = 60
		earlierFrames, earlierBatches := f.getLeaderCounter("written_frames"), f.getLeaderCounter("written_batches")
		f.putFromAllGateways("key", count)
		require.GreaterOrEqual(f, f.getLeaderCounter("written_frames")-earlierFrames, count)
		require.LessOrEqual(f, f.getLeaderCounter("written_batches")-earlierBatches, count/2)
		for index := range count {
			f.requireBytes(GetInput{Key: fmt.Sprint("key", index)}, generateBytes(1000+index))
		}
	})
}

func TestGatewayWithMostOfTheWritesStoresItsBodies(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		f.gateways = f.gateways[:1]
		f.putFromAllGateways("first", 150)
		earlierFrames := f.getLeaderCounter("written_frames")
		f.putFromAllGateways("second", 20)
		require.Equal(f, earlierFrames, f.getLeaderCounter("written_frames"))
	})
}

func TestGatewaysWithSlowWritesStoreTheirBodies(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		for _, slowed := range f.gateways {
			f.cluster.Network.SetConditions(f.leader.Name, slowed.host.Name, rpc.Conditions{Delay: 200 * time.Millisecond})
		}
		f.putFromAllGateways("first", 100)
		earlierFrames := f.getLeaderCounter("written_frames")
		f.putFromAllGateways("second", 20)
		require.Equal(f, earlierFrames, f.getLeaderCounter("written_frames"))
	})
}

func TestLeaderWithSlowAppendsInvitesNoBodies(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		for _, node := range f.cluster.Nodes {
			f.cluster.Network.SetConditions(f.writerHost, node.Name, rpc.Conditions{Delay: 40 * time.Millisecond})
		}
		f.putFromAllGateways("first", 150)
		earlierFrames := f.getLeaderCounter("written_frames")
		f.putFromAllGateways("second", 20)
		require.Equal(f, earlierFrames, f.getLeaderCounter("written_frames"))
	})
}

func (f *forwardingFixture) setStolenPercents(gatewayPercent, leaderPercent uint32) {
	for _, gateway := range f.gateways {
		percents := map[uint32]uint32{gateway.host.View.SelfID(): gatewayPercent, f.leader.ID: leaderPercent}
		gateway.host.View.SetLiveness(&topology.Liveness{StolenCpuPercents: percents})
	}
}

func TestNodeWithLessStolenCPUStoresTheBody(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		f.setStolenPercents(0, 25)
		earlierFrames := f.getLeaderCounter("written_frames")
		f.putFromAllGateways("invited", 20)
		require.Equal(f, earlierFrames, f.getLeaderCounter("written_frames"))

		f.setStolenPercents(45, 20)
		time.Sleep(10 * time.Second) // The leader's rate falls below that for an invitation.
		for index := range 20 {
			require.NoError(f, f.createKey(background, fmt.Sprint("uninvited", index)))
			time.Sleep(100 * time.Millisecond)
		}
		require.GreaterOrEqual(f, f.getLeaderCounter("written_frames"), earlierFrames+20)
	})
}

func TestStarvedGatewaysKeepForwardingWhenEveryCallIsSlow(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		f.setStolenPercents(50, 0)
		for _, node := range f.cluster.Nodes {
			f.cluster.Network.SetConditions(f.writerHost, node.Name, rpc.Conditions{Delay: 30 * time.Millisecond})
		}
		for _, starved := range f.gateways {
			f.cluster.Network.SetConditions(f.leader.Name, starved.host.Name, rpc.Conditions{Delay: 300 * time.Millisecond})
		}
		for round := range 3 {
			f.putFromAllGateways(fmt.Sprint("warm-up", round), 200)
		}
		const count = 100
		earlierFrames := f.getLeaderCounter("written_frames")
		f.putFromAllGateways("key", count)
		require.GreaterOrEqual(f, f.getLeaderCounter("written_frames"), earlierFrames+count)
	})
}

func TestStarvedGatewayForwardsFewBodiesToALeaderThatRefusesThem(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		f.setStolenPercents(50, 0)
		f.cluster.Network.SetPaused(f.writerHost, true)
		defer f.cluster.Network.Heal()
		const writeCount = 80
		delayedCount := 0
		for index := range writeCount {
			startedAt := time.Now()
			require.NoError(f, f.createKey(background, fmt.Sprint("key", index)))
			if time.Since(startedAt) >= metadata.BodyAppendTimeout {
				delayedCount++
			}
		}
		require.Positive(f, delayedCount)
		require.LessOrEqual(f, delayedCount, writeCount/4)
	})
}

func TestLeaderRefusesBodiesAtOnceBehindAStalledAppend(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		f.cluster.Network.SetPaused(f.writerHost, true)
		defer f.cluster.Network.Heal()
		var stalled sync.WaitGroup
		defer stalled.Wait()
		stalled.Go(func() { assert.NoError(f, f.createKey(background, "stalled")) })
		time.Sleep(metadata.BodyAppendTimeout / 4)
		startedAt := time.Now()
		require.NoError(f, f.createKey(background, "refused"))
		require.Less(f, time.Since(startedAt), metadata.BodyAppendTimeout/4)
	})
}

func TestI2ForwardedWriteWhoseResponseIsLateIsAppliedOnce(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		earlierFrames := f.getLeaderCounter("written_frames")
		f.cluster.Network.SetConditions(f.leader.Name, f.gateways[0].host.Name, rpc.Conditions{Delay: 2 * metadata.BodyAppendTimeout})
		require.NoError(f, f.createKey(background, "once"))
		require.Equal(f, earlierFrames+1, f.getLeaderCounter("written_frames"))
		f.requireBytes(GetInput{Key: "once"}, generateBytes(500))
		require.ErrorIs(f, f.createKey(background, "once"), ErrPreconditionFailed)
	})
}

func TestI9LeaderProposesNoRecordOfALateBody(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		for _, disk := range f.disks {
			disk.Stall()
		}
		ctx, cancel := context.WithTimeout(background, metadata.BodyAppendTimeout/2)
		defer cancel()
		require.ErrorIs(f, f.createKey(ctx, "abandoned"), ErrUnavailable)
		time.Sleep(metadata.BodyAppendTimeout)
		for _, disk := range f.disks {
			disk.Resume()
		}
		time.Sleep(time.Second)
		_, err := f.get(GetInput{Key: "abandoned"})
		require.ErrorIs(f, err, ErrNoSuchKey)
	})
}

func TestGatewayStoresTheBodyThatItsLeaderDoesNot(t *testing.T) {
	for name, injectFault := range map[string]func(*forwardingFixture){
		"closed writer": func(f *forwardingFixture) { f.leaderWriter.Close() },
		"crash":         func(f *forwardingFixture) { f.cluster.Crash(f.leader) },
		"pause":         func(f *forwardingFixture) { f.cluster.Network.SetPaused(f.leader.Name, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithForwarding(t, func(f *forwardingFixture) {
				defer f.cluster.Network.Heal()
				injectFault(f)
				require.NoError(f, f.createKey(background, "key"))
				f.requireBytes(GetInput{Key: "key"}, generateBytes(500))
			})
		})
	}
}

func TestLeaderRefusesAnInvalidBodyCommit(t *testing.T) {
	runWithForwarding(t, func(f *forwardingFixture) {
		data, key := generateBytes(100), keys.EncodeObject(1, "key")
		header := &metadata.CommandBatch{FormatVersion: metadata.FormatVersion}
		batch := metadata.AppendCommand(metadata.AppendMessage(nil, header, header.SizeVT()), &metadata.Command{
			Operation: metadata.Operation_OPERATION_PUT_OBJECT, Key: key, Value: metadata.EncodeRecord(&metadata.Object{}),
		})
		for expected, damage := range map[string]func(*metadata.BodyCommitRequest){
			"has the checksum":       func(request *metadata.BodyCommitRequest) { request.Checksum++ },
			"a write ID of 0 bytes":  func(request *metadata.BodyCommitRequest) { request.WriteId = nil },
			"and 0 bytes of data":    func(request *metadata.BodyCommitRequest) { request.Data = nil },
			"has format version 0":   func(request *metadata.BodyCommitRequest) { request.Commit = nil },
			"expected a PUT of one ": func(*metadata.BodyCommitRequest) {},
		} {
			request := &metadata.BodyCommitRequest{
				Commit: &metadata.CommitRequest{Batch: batch}, WriteId: make([]byte, len(extent.WriteID{})), Data: data, Checksum: extent.UpdateChecksum(0, data),
			}
			damage(request)
			_, err := metadata.BodyCommitMethod.Call(background, f.gateways[0].host.Transport, f.leader.Name, request)
			require.ErrorContains(f, err, expected)
		}
	})
}
