package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/lifecycle/expiry"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/usage"
)

// services are the parts of a node that need a cluster map.
type services struct {
	node *Node
	view *topology.View

	metadataServer *metadataserver.Server
	metadataClient *metadataclient.Client
	extentStore    *store.Store
	extentWriter   *writer.Writer
	extentReader   *reader.Reader
	repair         *repair.Service
	lossSearcher   *loss.Searcher
	lossSampler    *loss.Sampler
	usage          *usage.Service
	objects        *object.Service
	keyLease       *control.KeyLease
	resolver       *access.Resolver
	cappedClock    *control.CappedClock
	controlClient  *control.Client
	agent          *control.Agent

	hasBeenReady atomic.Bool
}

func (n *Node) startServices(view *topology.View, joiner *control.Joiner) *services {
	s := &services{node: n, view: view, keyLease: control.NewKeyLease(n.config.Clock), cappedClock: &control.CappedClock{Clock: n.config.Clock}}
	n.stores.SetMembership(journalstore.Membership{
		View: view, BuildStoreConfig: s.buildStoreConfig, OnStoreChange: func(store *journal.Store) { s.metadataServer.SetStore(store) },
	})
	n.transport.SetRetiredCallers(view.IsRetired)
	s.startCalleeVersionUpdates()
	s.startStorage()
	s.startLossSearch()
	s.startGateway()
	s.startControl(joiner)
	s.startDiskTasks()
	n.startLoop(s.logDescriptorShortage)
	return s
}

// startStorage starts the layers of metadata and extents, with repair and compaction.
func (s *services) startStorage() {
	n, view := s.node, s.view
	config, logger, registerer := n.config, n.logger, n.config.Registerer
	budget := config.Memory.GetBudget()
	byteCache := blockcache.New(budget.ByteCache)
	s.metadataServer = metadataserver.New(metadataserver.Config{
		Transport: n.transport, View: view, Clock: config.Clock, Coherence: config.Coherence, Logger: logger, Registerer: registerer,
	})
	s.metadataClient = metadataclient.New(metadataclient.Config{
		Transport: n.transport, View: view, Clock: s.cappedClock, Coherence: config.Coherence, TrustsClocks: config.TrustsClocks,
		RecordCacheBytes: uint64(budget.RecordCache), BlockCache: byteCache, PrefersLocalBlocks: config.PrefersLocalBlocks,
		RelayReadRate: config.RosterReadRate, Memory: config.Memory, Logger: logger, Registerer: registerer,
	})
	var throttle *flow.Throttle
	if !config.UnthrottledRepair {
		throttle = flow.NewThrottle(config.Clock, registerer)
	}
	s.extentStore = store.New(tune(n, store.Config{
		Transport: n.transport, View: view, Table: s.metadataClient, Cache: byteCache, Throttle: throttle,
		MaxOpenFilesPerDisk: config.Descriptors.ExtentFilesPerDisk, Memory: config.Memory,
		Logger: logger, Registerer: registerer,
		IsDeletionSuspended: n.stores.IsDeletionSuspended,
	}))
	s.extentWriter = writer.New(tune(n, writer.Config{
		Transport: n.transport, View: view, Table: s.metadataClient, Cache: byteCache, Throttle: throttle, Memory: config.Memory,
		Incarnation: n.incarnation, Clock: config.Clock, Logger: logger, Registerer: registerer,
	}))
	s.metadataServer.ServeBodies(tune(n, metadataserver.BodyConfig{Writer: s.extentWriter}))
	s.repair = repair.NewService(tune(n, repair.Config{
		Transport: n.transport, View: view, Clock: config.Clock, Table: s.metadataClient, Store: s.extentStore,
		Incarnation: n.incarnation, RotateExtents: s.extentWriter.RotateExtents, ScrubJournal: s.scrubJournal,
		GetAcknowledgedLengths: s.extentWriter.GetAcknowledgedLengths,
		GetLedShards:           func() []*topology.Shard { return metadata.GetLedExtentShards(n.GetStore()) },
		GracePeriod:            config.RepairGracePeriod, ScrubPeriod: config.ScrubPeriod, RebalanceMinAge: config.RebalanceMinAge,
		EncodeAfter: config.EncodeAfter, Logger: logger, Registerer: registerer,
	}))
	n.startLoop(s.repair.Run)
	s.extentReader = reader.New(reader.Config{
		Transport: n.transport, View: view, Table: s.metadataClient, Cache: byteCache, Throttle: throttle, Memory: config.Memory,
		FindRowHint:   s.metadataClient.FindExtentHint,
		RecentAppends: s.extentStore.GetRecentAppends(), OnCorruption: s.repair.ReportDamage, Logger: logger, Registerer: registerer,
	})
	n.startLoop(s.extentReader.RefreshLocations)
	s.metadataServer.SetBlockSource(s.extentReader)
	if len(n.disks) > 0 {
		n.startLoop(compaction.NewService(tune(n, compaction.Config{
			Transport: n.transport, View: view, Clock: config.Clock, Metadata: s.metadataClient, Writer: s.extentWriter,
			Throttle: throttle, GetLossState: s.repair.GetLossState, GetStore: n.GetStore, Logger: logger, Registerer: registerer,
			EncodeAfter: config.EncodeAfter, Retention: extent.RetentionPolicy{Window: config.SnapshotWindow, EpochInterval: config.EpochInterval},
			NeedsRewrite: s.repair.NeedsRewrite,
			ReadCommittedMap: func(ctx context.Context) (*topology.Map, error) {
				return control.ReadCommittedMap(ctx, s.metadataClient, view)
			},
		})).Run)
		n.startLoop(expiry.NewService(tune(n, expiry.Config{
			View: view, Metadata: s.metadataClient, Clock: s.cappedClock, Day: config.LifecycleDay, IsPaused: config.PausesLifecycle,
			Throttle: throttle, Audit: config.Audit, Logger: logger, Registerer: registerer,
			GetLedShards: func() []*topology.Shard { return metadata.GetLedObjectShards(n.GetStore()) },
		})).Run)
	}
}

func (s *services) startLossSearch() {
	n := s.node
	s.lossSearcher = &loss.Searcher{
		Transport: n.transport, View: s.view, Metadata: s.metadataClient, Extents: extent.NewClient(n.transport, s.view),
		ListUnrecoverableExtents: s.repair.ListUnrecoverableExtents,
	}
	s.lossSampler = loss.NewSampler(s.lossSearcher.Search)
	n.startLoop(s.lossSampler.Run)
	s.startDivergedPageServer()
}

func (s *services) startGateway() {
	s.usage = usage.NewService(usage.Config{
		Transport: s.node.transport, View: s.view, CallLeader: s.metadataClient.CallLeader, Shards: s.metadataServer,
		GetStore: s.node.GetStore, Registerer: s.node.config.Registerer,
	})
	s.node.startLoop(s.usage.Run)
	s.objects = object.NewService(object.Config{
		Quotas: s.usage, MasterKeys: s.node.config.MasterKeys, Announcer: encryptionAnnouncer{s},
		Metadata: s.metadataClient, Writer: s.extentWriter, Reader: s.extentReader, Clock: s.cappedClock, Stopped: s.node.ctx.Done(),
	})
	s.node.s3Objects.Operations, s.node.s3Objects.BucketPolicies = s.objects, s.objects
	s.resolver = s.newResolver()
}

func (s *services) startControl(joiner *control.Joiner) {
	n, view := s.node, s.view
	config, logger, registerer := n.config, n.logger, n.config.Registerer
	controlConfig := control.Config{
		Transport: n.transport, View: view, KeyLease: s.keyLease, Metadata: s.metadataClient, Clock: config.Clock, Logger: logger,
		CappedClock: s.cappedClock, GetStore: n.GetStore, VoterGracePeriod: config.VoterGracePeriod, EpochInterval: config.EpochInterval,
		MasterKeys: config.MasterKeys, ListUsedMasterKeys: s.usage.ListUsedMasterKeys,
		SplitLoad: config.ShardResizing.SplitLoad,
	}
	s.controlClient = control.NewClient(n.transport, view, s.metadataClient)
	s.agent = control.NewAgent(controlConfig, s.controlClient, s.describeNode)
	n.startTask(s.agent.Run)
	discovery := control.NewDiscovery(controlConfig)
	n.startLoop(func(ctx context.Context) { discovery.Run(ctx, joiner, s.agent.GetHeartbeatCount) })
	n.startLoop(discovery.RenewKeyLease)
	if config.Gatherer != nil {
		registerer.MustRegister(healthCollector{s}, &costCollector{services: s})
		control.ServeTraffic(n.transport, config.Gatherer, config.AdminAddress)
	}
	if len(n.disks) > 0 {
		n.startLoop(control.NewController(controlConfig).Run)
		n.startLoop(n.stores.Run)
		n.startLoop(func(ctx context.Context) { s.agent.KeepFloorsRaised(ctx, s.metadataServer.ListShardsBelowFloor) })
		n.startLoop(func(ctx context.Context) { s.agent.RunResizer(ctx, tune(n, config.ShardResizing)) })
	}
}

func (s *services) startDiskTasks() {
	n := s.node
	for _, watched := range n.listWorkingDisks() {
		n.startLoop(func(ctx context.Context) { n.keepMapSaved(ctx, s.view, watched) })
		n.startLoop(func(ctx context.Context) { n.keepLabelIntact(ctx, watched) })
	}
	for _, dataDisk := range n.dataDisks {
		n.startLoop(func(ctx context.Context) { s.attachDisk(ctx, dataDisk) })
	}
}

func (s *services) buildStoreConfig(id topology.StoreID, directory *journalstore.Directory) journal.Config {
	config := s.node.config
	return tune(s.node, journal.Config{
		StoreID: id, Disk: directory.Disk.Disk, Directory: directory.GetName(), MarkerDisk: config.MarkerDisk,
		Transport: s.node.transport, View: s.view, Clock: config.Clock, Application: s.metadataServer,
		Timing: config.JournalTiming, RosterReadRate: config.RosterReadRate, CacheBytes: config.Memory.GetBudget().JournalCache, MaxOpenFiles: config.Descriptors.JournalFiles,
		Logger: s.node.logger, Registerer: config.Registerer,
		IsLeaseless: config.Coherence != coherence.ModeLease && config.Coherence != coherence.ModeValidate,
	})
}

func (s *services) scrubJournal(ctx context.Context) error {
	if store := s.node.GetStore(); store != nil {
		return store.Scrub(ctx)
	}
	return errors.New("the journal store is not open")
}

func (s *services) describeNode() *control.HeartbeatRequest {
	request := &control.HeartbeatRequest{Registration: s.node.buildRegistration(), OldestEpoch: s.extentWriter.OldestEpoch()}
	request.DivergedShards, request.ExcludedDivergedShards = s.node.stores.ListClosedDivergedShards()
	if hold := s.view.Snapshot().DeletionHold; hold.IsUnresolved(s.view.SelfID()) && s.node.stores.AreStoresResolved() {
		request.ResolvedHoldEpoch = hold.Epoch
	}
	s.metadataServer.PublishRevocations()
	request.FenceWatermark = s.metadataServer.GetFenceWatermark()
	request.Registration.IsUpgradePending = len(s.node.listWorkingDisks()) > 0 && !s.node.hasCurrentFormat.Load()
	if device := s.node.config.JournalDisk; device != nil {
		if _, err := s.node.disks[0].getRecentUsage(); err != nil {
			request.FailedJournalDisk = device.Path()
		}
	}
	if getShare := s.node.config.GetStolenCPUShare; getShare != nil {
		request.StolenCpuShare = float32(getShare())
	}
	if err := s.checkS3Descriptors(); err != nil {
		request.S3Failure = err.Error()
	}
	return request
}

// checkReady waits for the first leaders, and then fails only while the node refuses every request. The outage of
// one shard or of the controller affects every node alike, and must not take them all out of a load balancer.
func (s *services) checkReady() error {
	if !s.keyLease.IsValid() {
		return access.ErrKeysUnconfirmed
	}
	if err := s.checkMasterKey(); err != nil {
		return err
	}
	if s.hasBeenReady.Load() {
		return nil
	}
	heartbeatCount := s.agent.GetHeartbeatCount()
	if heartbeatCount == 0 {
		return errors.New("the node has not reached the controller yet")
	}
	for _, shard := range s.view.Snapshot().Shards {
		if s.view.GetLeaderHint(shard.Id) == 0 && heartbeatCount < maxUnreadyHeartbeats {
			return fmt.Errorf("shard %d %w", shard.Id, errNoLeaderYet)
		}
	}
	s.hasBeenReady.Store(true)
	return nil
}

func (s *services) close() {
	s.extentWriter.Close()
	s.metadataClient.Close()
	s.metadataServer.Close()
	s.extentStore.Close()
}
