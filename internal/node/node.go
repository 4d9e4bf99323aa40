// Package node wires one server together: it checks the disks, joins the cluster, and runs the
// journal store, the extent store, the gateway and the background work.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/s3"
	"github.com/tyto-store/tyto/internal/topology"
)

var errNotJoined = errors.New("the node has not joined a cluster yet")

// Node is a running server.
type Node struct {
	config      Config
	logger      *slog.Logger
	identity    identity
	incarnation uint64
	// disks are the journal disk, if there is one, and then dataDisks.
	disks     []*nodeDisk
	dataDisks []*nodeDisk
	transport *rpc.Transport
	stores    *journalstore.Manager
	keeper    *incarnation.Keeper
	// hasCurrentFormat is true once a disk has a map whose format every older build refuses.
	hasCurrentFormat atomic.Bool
	// services is nil until the node has a map.
	services   atomic.Pointer[services]
	isStopping atomic.Bool
	// s3Server answers 503 until services is set. s3Objects is set before that.
	s3Server  *s3.Server
	s3Objects struct {
		object.Operations
		object.BucketPolicies
	}

	// ctx ends with the reason why the node stops.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	tasks     sync.WaitGroup
	closeOnce sync.Once
}

// Start checks the configuration and the disks, and joins the cluster in the background.
func Start(config Config) (*Node, error) { return startWithInheritance(config, inheritance{}) }

func startWithInheritance(config Config, inherited inheritance) (*Node, error) {
	n := &Node{config: config, incarnation: rand.Uint64(), identity: identity{name: cmp.Or(config.Name, inherited.name)}}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	if err := n.start(inherited); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Node) start(inherited inheritance) (err error) {
	if err := n.config.applyDefaults(); err != nil {
		return err
	}
	n.logger = n.config.Logger
	n.startS3Server()
	if n.config.JournalDisk != nil {
		n.disks = append(n.disks, &nodeDisk{Disk: n.config.JournalDisk})
	}
	for _, dataDisk := range n.config.Disks {
		n.dataDisks = append(n.dataDisks, &nodeDisk{Disk: dataDisk})
	}
	n.disks = append(n.disks, n.dataDisks...)
	if err := n.openDisks(); err != nil {
		return err
	}
	savedMap, err := n.loadMap()
	if err != nil {
		return err
	}
	savedMap = cmp.Or(savedMap, inherited.clusterMap)
	n.transport, err = rpc.NewTransport(rpc.Config{
		Network: n.config.Network, ListenAddress: n.config.ListenAddress, AdvertiseAddress: n.config.AdvertiseAddress,
		Token: n.config.Token, Memory: n.config.Memory, GetCPUUtilization: n.config.GetCPUUtilization,
		MaxHandshakes: n.config.Descriptors.RPCHandshakes, Logger: n.logger, Registerer: n.config.Registerer,
	})
	if err != nil {
		return err
	}
	n.identity.name = cmp.Or(n.identity.name, n.transport.Address())
	n.identity.clusterID = cmp.Or(n.identity.clusterID, savedMap.GetClusterId())
	n.writeLabels()
	n.stores = journalstore.NewManager(n.buildStoreManagerConfig(), savedMap.FindNodeByName(n.identity.name))
	n.startBallastLoops()
	joiner := control.NewJoiner(n.transport, n.identity.name, n.identity.clusterID, n.incarnation, n.config.Join)
	state := n.loadIncarnationState(savedMap).Merge(inherited.state)
	kept, err := n.stores.SelectKeptStore(state.GetHighest())
	if err != nil {
		return err
	}
	if kept != nil {
		savedMap, state = kept.SelectMap(savedMap), &incarnation.State{Current: kept.Incarnation, SupersededBy: state.GetHighest()}
	}
	n.transport.SetCallerCheck(func(ctx context.Context, id topology.NodeID, address string) error {
		return joiner.CheckCaller(ctx, savedMap, id, address)
	})
	n.keeper = incarnation.NewKeeper(incarnation.Config{
		Transport: n.transport, Logger: n.logger, Seeds: n.config.Join, HasDisks: len(n.disks) > 0,
		CheckPeer: func(ctx context.Context, id topology.NodeID, address string) error {
			return joiner.CheckIncarnationPeer(ctx, savedMap, id, address)
		},
	}, state)
	n.saveIncarnationState(state)
	n.setTransportIdentity(savedMap, state)
	if n.config.Gatherer != nil {
		n.config.Registerer.MustRegister(nodeCollector{n})
	}
	n.transport.Start()
	n.startTask(func(context.Context) error { return n.joinAndServe(joiner, savedMap) })
	return nil
}

func (n *Node) buildStoreManagerConfig() journalstore.Config {
	config := journalstore.Config{
		JournalDisk: n.config.JournalDisk, MarkerDisk: n.config.MarkerDisk, Transport: n.transport, Clock: n.config.Clock, Logger: n.logger,
	}
	for _, labelled := range n.disks {
		config.Disks = append(config.Disks, &journalstore.Disk{Disk: labelled.Disk, Label: labelled.label.Label})
	}
	return config
}

func (n *Node) startS3Server() {
	config := n.config
	n.s3Server = s3.NewServer(s3.Config{
		Objects: &n.s3Objects, Access: s3Access{n}, Region: config.Region, Domains: config.Domains, TLS: config.S3TLS,
		Policies: &n.s3Objects, WebIdentityRoles: config.WebIdentityRoles, Audit: config.Audit,
		CheckReady: n.CheckReady, GetMaxConnections: n.getMaxS3Connections, Memory: config.Memory, FindShard: n.findObjectShard,
		Clock: config.Clock, Logger: n.logger, Registerer: config.Registerer,
	})
	if config.S3Listener != nil {
		n.startTask(n.serveS3)
	}
}

// findObjectShard is called only for authenticated requests, which follow the start of the services.
func (n *Node) findObjectShard(bucket, key string) topology.ShardID {
	return n.services.Load().metadataClient.FindObjectShard(bucket, key)
}

// getServices returns an error while the node must not serve.
func (n *Node) getServices() (*services, error) {
	if started := n.services.Load(); started != nil {
		return started, n.checkSuperseded()
	}
	return nil, errNotJoined
}

// setTransportIdentity accepts a clusterMap that is nil or does not list the node.
func (n *Node) setTransportIdentity(clusterMap *topology.Map, state *incarnation.State) {
	n.transport.SetIdentity(rpc.Identity{
		ClusterID: n.identity.clusterID, Incarnation: state.FormatIdentity(), NodeID: clusterMap.FindNodeByName(n.identity.name).GetId(),
	})
}

// startTask runs task until the node closes. An error from task stops the node.
func (n *Node) startTask(task func(ctx context.Context) error) {
	n.tasks.Go(func() {
		if err := task(n.ctx); err != nil {
			n.cancel(err)
		}
	})
}

// startLoop runs a task that cannot fail until the node closes.
func (n *Node) startLoop(loop func(ctx context.Context)) { n.tasks.Go(func() { loop(n.ctx) }) }

func (n *Node) joinAndServe(joiner *control.Joiner, clusterMap *topology.Map) (err error) {
	if clusterMap.FindNodeByName(n.identity.name) == nil {
		if clusterMap, err = n.joinCluster(joiner); err != nil {
			return err
		}
		n.enterCluster(clusterMap)
	}
	if len(n.disks) > 0 {
		if err := n.checkDuplicate(joiner, clusterMap); err != nil {
			return err
		}
	}
	if n.checkSuperseded() != nil && !n.stores.HasKeptStore() {
		if clusterMap, err = n.tryRejoin(joiner, clusterMap); err != nil {
			return err
		}
	}
	if err := n.markDisksOfUnsupportedRelease(clusterMap); err != nil {
		return err
	}
	view := topology.NewView(clusterMap.FindNodeByName(n.identity.name).Id, clusterMap)
	view.SetIncarnation(n.keeper.GetState().Current, n.checkSuperseded() != nil)
	n.logger.Info("joined the cluster", "cluster", clusterMap.ClusterId, "name", n.identity.name, "node_id", view.SelfID())
	started := n.startServices(view, joiner)
	joiner.SetMembership(view, started.controlClient)
	n.services.Store(started)
	n.keeper.Start(incarnationMember{started}, view)
	n.startTask(started.keepIncarnation)
	joiner.InviteSeeds(n.ctx, view, started.keyLease)
	return nil
}

// enterCluster takes the map with which the node has joined. The disks name the cluster before they hold any of its
// data, so they never enter another.
func (n *Node) enterCluster(clusterMap *topology.Map) {
	n.identity.clusterID = clusterMap.ClusterId
	for _, target := range n.listWorkingDisks() {
		n.saveMap(target, clusterMap)
	}
	n.writeLabels()
	state := n.keeper.EnterIncarnationOf(clusterMap)
	n.saveIncarnationState(state)
	n.setTransportIdentity(clusterMap, state)
}

// joinCluster changes a default name that another node has. The labels get the new name before any disk gets a map.
func (n *Node) joinCluster(joiner *control.Joiner) (*topology.Map, error) {
	for {
		clusterMap, err := joiner.Join(n.ctx, n.buildRegistration(), n.config.Name == "" && n.identity.clusterID == "", n.logger)
		conflict, isConflict := errors.AsType[*control.NameConflictError](err)
		if !isConflict {
			return clusterMap, err
		}
		n.identity.name = conflict.UnusedName
		n.writeLabels()
	}
}

// checkDuplicate uses a transport of its own, so that no peer takes a connection of a copy for one of the original.
func (n *Node) checkDuplicate(joiner *control.Joiner, clusterMap *topology.Map) error {
	caller, err := rpc.NewTransport(rpc.Config{Network: n.config.Network, Token: n.config.Token})
	if err != nil {
		return err
	}
	defer caller.Close()
	caller.SetIdentity(rpc.Identity{ClusterID: clusterMap.ClusterId})
	return cmp.Or(joiner.CheckDuplicate(n.ctx, caller, clusterMap, clusterMap.FindNodeByName(n.identity.name)), n.ctx.Err())
}

// Done is closed when the node has been closed, or has stopped because the cluster refused it or with ErrRestartRequired.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns why Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Stop finishes the requests in progress and hands over the node's shards, and then closes it.
func (n *Node) Stop(ctx context.Context) {
	n.isStopping.Store(true)
	// Shutdown waits for every handler, and a download retries until the node's context ends.
	defer context.AfterFunc(ctx, func() { n.cancel(nil) })()
	var handover sync.WaitGroup
	if started := n.services.Load(); started != nil {
		handover.Go(func() { started.agent.HandOverLeadership(ctx) })
	}
	if err := n.s3Server.Shutdown(ctx); err != nil {
		n.logger.Warn("S3 requests were still in progress at shutdown", "error", err)
	}
	handover.Wait()
	n.Close()
}

// Close stops the node at once.
func (n *Node) Close() {
	n.closeOnce.Do(func() {
		n.cancel(nil)
		if n.config.S3Listener != nil {
			n.config.S3Listener.Close()
		}
		n.tasks.Wait()
		if n.s3Server != nil {
			_ = n.s3Server.Shutdown(n.ctx) // The context has ended, so this does not wait for requests.
		}
		if started := n.services.Load(); started != nil {
			started.close()
		}
		if n.transport != nil {
			n.transport.Close()
		}
		for _, locked := range n.disks {
			if locked.lock != nil {
				locked.lock.Close()
			}
		}
	})
}

// GetObjects returns the node's gateway, without the HTTP layer.
func (n *Node) GetObjects() (*object.Service, error) {
	started, err := n.getServices()
	if err != nil {
		return nil, err
	}
	return started.objects, nil
}

// GetStore returns the node's journal store, or nil while none is open.
func (n *Node) GetStore() *journal.Store { return n.stores.GetStore() }

// GetControlClient implements admin.Backend.
func (n *Node) GetControlClient() (*control.Client, error) {
	started, err := n.getServices()
	if err != nil {
		return nil, err
	}
	return started.controlClient, nil
}

// GetInspector implements admin.Backend.
func (n *Node) GetInspector() (admin.Inspector, error) {
	started, err := n.getServices()
	if err != nil {
		return admin.Inspector{}, err
	}
	return admin.Inspector{
		View: started.view, Metadata: started.metadataClient, Extents: extent.NewClient(n.transport, started.view), Usage: started.usage,
		LossSearcher: started.lossSearcher, LossSampler: started.lossSampler,
	}, nil
}

// GetRecoverer implements admin.Backend.
func (n *Node) GetRecoverer() (admin.Recoverer, error) {
	if started := n.services.Load(); started != nil {
		return admin.Recoverer{Transport: n.transport, View: started.view, Clock: n.config.Clock, CheckDivergedStores: n.stores.CheckDivergedStores}, nil
	}
	return admin.Recoverer{}, errNotJoined
}

// GetRepairService implements admin.Backend.
func (n *Node) GetRepairService() (*repair.Service, error) {
	started, err := n.getServices()
	if err != nil {
		return nil, err
	}
	return started.repair, nil
}

// CheckReady implements admin.Backend.
func (n *Node) CheckReady() error {
	started, err := n.getServices()
	switch {
	case n.isStopping.Load():
		return errors.New("the node is stopping")
	case err != nil:
		return err
	default:
		return cmp.Or(started.checkS3Descriptors(), started.checkReady())
	}
}
