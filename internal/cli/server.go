package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/descriptors"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/logqueue"
	"github.com/tyto-store/tyto/internal/node"
	"github.com/tyto-store/tyto/internal/repair"
)

const (
	shutdownTimeout = 10 * time.Second
	// closeTimeout bounds the wait for a stalled disk once the node stops.
	closeTimeout      = 10 * time.Second
	adminReplyTimeout = 8 * time.Second
	// serverTimerSlack is below the resolution of the runtime's timers in an idle process, which is 1 ms.
	serverTimerSlack = 500 * time.Microsecond
)

// serverOptions are the flags of `tyto server`. Those that need no conversion go straight into config.
type serverOptions struct {
	config          node.Config
	diskPaths       []string
	journalDiskPath string
	tokenFile       string
	s3Address       string
	adminAddress    string
	probeAddress    string
	certificate     certificateFiles
	access          accessOptions
	drainDelay      time.Duration
	memoryLimit     string
	cacheSize       string
	coherence       string
	logLevel        slog.Level
	logAsJSON       bool
	faultInjection  bool
	hugePages       bool
}

func newServerCommand() *cobra.Command {
	var options serverOptions
	command := &cobra.Command{
		Use:     "server",
		Short:   "Run one node",
		Long:    "Runs one node. A flag that is not given is taken from its environment variable, such as TYTO_S3_LISTEN\nfor --s3-listen, or else from the --config file.",
		Example: "  tyto server --zone a --disk /mnt/d0 --disk /mnt/d1 --journal-disk /mnt/ssd \\\n    --token-file /etc/tyto/token --join host1:9300,host4:9300,host7:9300",
		Args:    cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error { return applySettings(command.Flags()) },
		RunE: func(command *cobra.Command, _ []string) error {
			log := &logqueue.Queue{Output: command.ErrOrStderr()}
			command.SetErr(log)
			return options.runServer(command.Context(), log)
		},
	}
	flags, config := command.Flags(), &options.config
	flags.String(configFlag, "", "YAML file whose keys are the names of these flags")
	flags.StringVar(&config.Zone, "zone", "", "failure zone of this node (required)")
	flags.StringVar(&config.Name, "name", "", "unique name of this node (default: the name on its disks, or its advertised address)")
	flags.StringArrayVar(&options.diskPaths, "disk", nil, "directory of a data disk; repeat for each disk. Without disks the node is a gateway only")
	flags.StringVar(&options.journalDiskPath, "journal-disk", "", "directory of the journal (default: the first data disk)")
	flags.StringSliceVar(&config.Join, "join", nil, "RPC addresses of the seed nodes, the same on every node (required)")
	flags.StringVar(&options.tokenFile, "token-file", "", "file with the cluster's join token; or set "+tokenVariable)
	flags.StringVar(&config.ListenAddress, "listen", ":9300", "address for RPC between nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "RPC address at which other nodes reach this one (default: --listen, with the host name for an empty host)")
	flags.StringVar(&options.s3Address, "s3-listen", ":9000", "address of the S3 API")
	flags.StringVar(&options.adminAddress, "admin-listen", defaultAdminAddress, "address of the admin API, the metrics and the health probes")
	flags.StringVar(&options.probeAddress, "probe-listen", "", "further address that serves only the metrics and the health probes (default: none)")
	flags.StringVar(&options.certificate.certificatePath, "tls-cert", "", "PEM certificate chain; with --tls-key, S3 is served over HTTPS. Both files are reloaded when they change")
	flags.StringVar(&options.certificate.keyPath, "tls-key", "", "PEM private key of --tls-cert")
	flags.DurationVar(&options.drainDelay, "drain-delay", node.DefaultDrainDelay, "time after SIGTERM for which the health checks fail while S3 is still served, so that load balancers notice")
	flags.StringVar(&config.Region, "region", node.DefaultRegion, "region that the S3 API reports")
	flags.StringSliceVar(&config.Domains, "domain", nil, "domain under which BUCKET.DOMAIN names a bucket")
	flags.StringVar(&options.cacheSize, "cache-size", humanize.IBytes(flow.DefaultCacheBytes), "memory for the byte, record and journal caches together")
	flags.StringVar(&options.memoryLimit, "memory-limit", "", "memory of the node; the caches and buffers shrink to fit (default: 90% of the cgroup's or machine's)")
	flags.BoolVar(&options.hugePages, "huge-pages", false, "keep the caches in transparent huge pages, which saves CPU; not for a virtual machine whose memory is backed on first use")
	flags.StringVar(&options.coherence, "coherence", config.Coherence.String(),
		"how a cached record is proven current: quorum, which needs no clock; or lease or validate, which are faster but can serve stale data if clocks stop or run slow")
	flags.Float64Var(&config.RosterReadRate, "roster-read-rate", 0,
		"reads a second from which a key is read through relays (default 10000) or, with --coherence lease or validate, all voters of a shard answer (default 200); -1 for never, the default on 18 nodes or fewer")
	flags.BoolVar(&config.PrefersLocalBlocks, "prefer-local-blocks", false,
		"take no small object from a shard's leader in another zone; saves cross-zone bytes and costs calls")
	flags.BoolVar(&config.TrustsClocks, "trust-clocks", false, "serve leased reads without asking another zone for the time; unsafe on virtual machines")
	flags.Uint64Var(&config.ShardResizing.SplitBytes, "shard-split-bytes", control.DefaultSplitBytes, "size of a shard's tables above which it splits")
	flags.Float64Var(&config.ShardResizing.SplitLoad, "shard-split-load", 0,
		"key accesses a second on a shard's leader above which it splits (default: twice the cluster's load per node, and at least 30000 on 9 nodes, 20000 on 36 and 6000 on 120)")
	flags.DurationVar(&config.ShardResizing.MergeDelay, "shard-merge-delay", control.DefaultMergeDelay, "how long a nearly empty shard must be idle before it merges")
	flags.DurationVar(&config.VoterGracePeriod, "voter-grace-period", control.DefaultVoterGracePeriod, "downtime after which a node's voters move to other nodes of its zone")
	flags.DurationVar(&config.RepairGracePeriod, "repair-grace-period", repair.DefaultGracePeriod, "downtime after which a node's copies are rebuilt elsewhere; eight times as long if its whole zone is down")
	flags.DurationVar(&config.RebalanceMinAge, "rebalance-min-age", repair.DefaultRebalanceMinAge, "age from which stored data may move to emptier disks; a very large value turns rebalancing off")
	flags.DurationVar(&config.EncodeAfter, "encode-after", compaction.DefaultEncodeAfter, "age from which stored data is erasure-coded and its five copies are deleted; 0 means never")
	flags.DurationVar(&config.SnapshotWindow, "snapshot-window", compaction.DefaultSnapshotWindow, "longest time between the disk snapshots of one backup; the former copies of erasure-coded or compacted data are kept for that long")
	flags.BoolVar(&config.UnthrottledRepair, "unthrottled-repair", false, "let repair, rebalancing, scrub and compaction ignore the latency of client requests")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", repair.DefaultScrubPeriod, "longest time for one pass of the continuous scrub")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.BoolVar(&options.logAsJSON, "log-json", false, "log JSON lines instead of key=value lines")
	flags.BoolVar(&options.faultInjection, "fault-injection", false, "let the admin API inject faults, which can destroy data; for tests only")
	flags.BoolVar(&config.PausesLifecycle, "pause-lifecycle", false, "apply no lifecycle rules to the shards that this node leads; set it on every node to start a restored backup")
	flags.DurationVar(&config.LifecycleDay, "lifecycle-day", lifecycle.Day, "length of a day in lifecycle rules; needs --fault-injection, because a shorter one deletes objects early")
	options.access.addFlags(flags)
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

// resolveAdvertiseAddress returns the address that other nodes dial.
func resolveAdvertiseAddress(listen, advertise string) (string, error) {
	flag, address := "--advertise", advertise
	if advertise == "" {
		flag, address = "--listen", listen
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, port), err
}

// completeConfig converts the flags that have no side effect.
func (o *serverOptions) completeConfig() (err error) {
	config := &o.config
	if config.Token, err = readToken(o.tokenFile); err != nil {
		return err
	}
	if config.AdvertiseAddress, err = resolveAdvertiseAddress(config.ListenAddress, config.AdvertiseAddress); err != nil {
		return err
	}
	for _, seed := range config.Join {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	if config.Coherence, err = coherence.ParseMode(o.coherence); err != nil {
		return fmt.Errorf("--coherence: %w", err)
	}
	if err := o.divideMemory(); err != nil {
		return err
	}
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	// The Go runtime has raised the soft limit to one below the hard limit. macOS can refuse more.
	if raised := (syscall.Rlimit{Cur: openFiles.Max, Max: openFiles.Max}); syscall.Setrlimit(syscall.RLIMIT_NOFILE, &raised) == nil {
		openFiles = raised
	}
	if config.Descriptors, err = descriptors.NewBudget(openFiles.Cur, len(o.diskPaths)); err != nil {
		return err
	}
	if config.LifecycleDay != lifecycle.Day && !o.faultInjection {
		return fmt.Errorf("--lifecycle-day=%v changes when rules delete objects, and so needs --fault-injection", config.LifecycleDay)
	}
	if o.drainDelay < 0 {
		return fmt.Errorf("--drain-delay=%v: expected at least 0s", o.drainDelay)
	}
	if o.certificate.certificatePath != "" {
		if _, err := o.certificate.load(); err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		config.S3TLS = &tls.Config{GetCertificate: o.certificate.getCertificate}
	}
	return o.access.completeConfig(config)
}

func openDisk(path string) (*disk.Disk, error) {
	if path == "" {
		return nil, errors.New("the path of a disk is empty")
	}
	return disk.New(path)
}

func (o *serverOptions) openDisks() (err error) {
	o.config.Disks = nil
	for _, path := range o.diskPaths {
		opened, err := openDisk(path)
		if err != nil {
			return fmt.Errorf("--disk=%s: %w", path, err)
		}
		o.config.Disks = append(o.config.Disks, opened)
	}
	if o.journalDiskPath != "" {
		if o.config.JournalDisk, err = openDisk(o.journalDiskPath); err != nil {
			return fmt.Errorf("--journal-disk=%s: %w", o.journalDiskPath, err)
		}
	}
	return nil
}

func (o *serverOptions) runServer(ctx context.Context, log *logqueue.Queue) error {
	// A log collector that exits, or a hook that expects a reload, would otherwise stop every node at once.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	// The disks hold objects and secret keys.
	syscall.Umask(0o077)
	if err := o.completeConfig(); err != nil {
		return err
	}
	defer o.config.Audit.Flush()
	budget := o.config.Memory.GetBudget()
	if o.hugePages {
		if err := adviseHugePages(budget.GetCacheBytes() + budget.Garbage); err != nil {
			return fmt.Errorf("--huge-pages: %w", err)
		}
	}
	logOptions := &slog.HandlerOptions{Level: o.logLevel}
	if o.config.Logger = slog.New(slog.NewTextHandler(log, logOptions)); o.logAsJSON {
		o.config.Logger = slog.New(slog.NewJSONHandler(log, logOptions))
	}
	slog.SetDefault(o.config.Logger) // Libraries log through package log.
	if o.config.S3TLS != nil {
		go o.certificate.reloadPeriodically(ctx, o.config.Logger)
	}
	setTimerSlack(serverTimerSlack)
	o.applyMemoryLimit()
	go paceGarbageCollector(ctx, uint64(budget.Garbage), o.config.Memory.ObserveUsage)

	for startNode := node.Start; ; {
		var server *node.Node
		err := o.runNode(ctx, log, func(config node.Config) (_ *node.Node, err error) {
			server, err = startNode(config)
			return server, err
		})
		if !errors.Is(err, node.ErrRestartRequired) {
			return err
		}
		o.config.Logger.Warn("restarting the node", "reason", err)
		startNode = server.Restart
	}
}

// runNode opens the listeners and the disks, and runs the result of startNode until that stops or ctx ends.
func (o *serverOptions) runNode(ctx context.Context, log *logqueue.Queue, startNode func(node.Config) (*node.Node, error)) error {
	adminListener, err := net.Listen("tcp", o.adminAddress)
	if err != nil {
		return fmt.Errorf("--admin-listen: %w", err)
	}
	o.config.AdminAddress = adminListener.Addr().String()
	if o.config.S3Listener, err = net.Listen("tcp", o.s3Address); err != nil {
		return fmt.Errorf("--s3-listen: %w", err)
	}
	if err := o.openDisks(); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	o.config.Registerer, o.config.Gatherer = registry, registry
	o.config.GetStolenCPUShare = new(stolenCPUMeter).getShare
	o.config.GetCPUUtilization = new(cpuUtilizationMeter).getUtilization
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "tyto_log_dropped_lines_total", Help: "Log lines that were lost because standard error was blocked or closed.",
	}, func() float64 { return float64(log.GetDroppedCount()) }))
	registerAuditMetrics(registry, o.config.Audit)
	o.config.KeepsBallast = true
	if o.config.MarkerDisk, err = openMarkerDisk(); err != nil && len(o.diskPaths) > 0 {
		o.config.Logger.Warn("the journal keeps no marker, so every restart counts as a reboot; set RUNTIME_DIRECTORY to a directory on tmpfs", "error", err)
	}

	// node.Start waits for a stalled disk for longer than a liveness probe does.
	adminServer := admin.StartServer(adminListener, o.config.Descriptors.AdminConnections, registry)
	defer adminServer.Close()
	if o.probeAddress != "" {
		probeListener, err := net.Listen("tcp", o.probeAddress)
		if err != nil {
			return fmt.Errorf("--probe-listen: %w", err)
		}
		defer probeListener.Close() // A restart listens again at once.
		adminServer.ServeProbes(probeListener)
	}
	server, err := startNode(o.config)
	if err != nil {
		return err
	}
	adminServer.SetHandler(admin.NewHandler(admin.Config{
		Backend: server, Token: o.config.Token, Gatherer: registry, FaultInjection: o.faultInjection, Audit: o.config.Audit,
	}))

	stopped := make(chan error, 1)
	select {
	case <-server.Done():
		err = server.Err()
		// The request that has decommissioned this node may still await the controller's reply.
		replyContext, cancel := context.WithTimeout(ctx, adminReplyTimeout)
		defer cancel()
		if !errors.Is(err, node.ErrRestartRequired) {
			_ = adminServer.Shutdown(replyContext)
		}
	case <-ctx.Done():
		o.config.Logger.Info("stopping")
		server.Drain(o.drainDelay)
	}
	go func() {
		stopContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		if err == nil {
			server.Stop(stopContext)
		}
		server.Close()
		stopped <- err
	}()
	select {
	case err := <-stopped:
		return err
	case <-time.After(shutdownTimeout + closeTimeout):
		if errors.Is(err, node.ErrRestartRequired) {
			err = errors.New(err.Error()) // Only a new process can take the disks' locks.
		}
		return errors.Join(err, fmt.Errorf("the node has not stopped within %v: a disk may have stalled", shutdownTimeout+closeTimeout))
	}
}
