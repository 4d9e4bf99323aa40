package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const pollInterval = 20 * time.Millisecond

// GetLogPath returns the path of a node's log.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.Directory, name, "server.log")
}

// lockProcess takes the lock that a node's process inherits and holds until it exits. Unlike a PID,
// the lock cannot come to mean another process.
func (c *Cluster) lockProcess(name string) (*os.File, error) {
	return lockFile(filepath.Join(c.Directory, name, "process.lock"), syscall.LOCK_EX|syscall.LOCK_NB)
}

// IsRunning reports whether the named node has a process, which may be paused.
func (c *Cluster) IsRunning(name string) bool {
	// The lock is shared so that concurrent checks do not see each other as the node.
	lock, err := lockFile(filepath.Join(c.Directory, name, "process.lock"), syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		// A process that is being forked holds a copy of the descriptor, so closing is not enough.
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_UN)
		lock.Close()
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

func getHost(endpoint string) string {
	parsed, _ := url.Parse(endpoint) // appendNode built it.
	return parsed.Host
}

func (c *Cluster) buildArguments(description *Description, node *Node) []string {
	var seeds []string
	for _, seed := range description.Nodes[:minNodes] {
		seeds = append(seeds, seed.RPCAddress)
	}
	arguments := []string{
		"server", "--name", node.Name, "--zone", node.Zone, "--join", strings.Join(seeds, ","),
		"--listen", node.RPCAddress, "--s3-listen", getHost(node.S3Endpoint), "--admin-listen", getHost(node.AdminEndpoint),
		"--token-file", filepath.Join(c.Directory, tokenFileName), "--fault-injection",
	}
	for _, path := range node.Disks {
		arguments = append(arguments, "--disk", path)
	}
	if node.JournalDisk != "" {
		arguments = append(arguments, "--journal-disk", node.JournalDisk)
	}
	return append(arguments, description.ServerArguments...)
}

// GetAuditPath returns the path of a node's audit log.
func (c *Cluster) GetAuditPath(name string) string {
	return filepath.Join(c.Directory, name, "audit.jsonl")
}

// startProcess starts node and records its PID in description.
func (c *Cluster) startProcess(ctx context.Context, description *Description, node *Node) error {
	for _, path := range append([]string{filepath.Join(c.Directory, node.Name), node.JournalDisk}, node.Disks...) {
		if path == "" {
			continue
		}
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	var lock *os.File
	err := waitUntil(ctx, time.Second, func() (err error) {
		lock, err = c.lockProcess(node.Name)
		return err
	})
	if err != nil {
		return fmt.Errorf("node %s is still running: %w", node.Name, err)
	}
	defer lock.Close()
	log, err := os.OpenFile(c.GetLogPath(node.Name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	command := exec.Command(description.Binary, c.buildArguments(description, node)...)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{lock}
	// The nodes share the machine. With one scheduler thread per core each, idle threads spin.
	// With only an equal share, the busiest shard leader cannot use the idle cores (journal/measurements/read-path-speed.md).
	threadCount := max(2, (runtime.GOMAXPROCS(0)*5/2+len(description.Nodes)-1)/len(description.Nodes))
	// No load balancer needs the drain delay. An older release ignores these variables, but would refuse the flags.
	auditSetting := "TYTO_AUDIT_LOG=" + c.GetAuditPath(node.Name)
	keySetting := "TYTO_MASTER_KEY_FILE=" + c.GetMasterKeyPath()
	command.Env = slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount), "TYTO_DRAIN_DELAY=0s", auditSetting, keySetting}, os.Environ())
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.isOwner() {
		killWithParent(command.SysProcAttr)
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	go command.Wait() //nolint:errcheck // This only reaps the process; its log has the reason for an exit.
	return nil
}

func (c *Cluster) signalProcesses(nodes []*Node, signal syscall.Signal) error {
	for _, node := range nodes {
		if node.PID <= 0 || !c.IsRunning(node.Name) {
			continue
		}
		if err := syscall.Kill(node.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("send %s to node %s: %w", signal, node.Name, err)
		}
	}
	return nil
}

// stopProcesses sends signal to all nodes, then waits until they have exited.
func (c *Cluster) stopProcesses(ctx context.Context, nodes []*Node, signal syscall.Signal, timeout time.Duration) error {
	if err := errors.Join(c.signalProcesses(nodes, signal), c.signalProcesses(nodes, syscall.SIGCONT)); err != nil {
		return err
	}
	return waitUntil(ctx, timeout, func() error {
		for _, node := range nodes {
			if c.IsRunning(node.Name) {
				return fmt.Errorf("node %s is still running after signal %q", node.Name, signal)
			}
		}
		return nil
	})
}

// exitError ends waitUntil at once.
type exitError struct{ error }

// checkRunning returns an error with the last line of the node's log if its process has exited.
func (c *Cluster) checkRunning(name string) error {
	if c.IsRunning(name) {
		return nil
	}
	return exitError{fmt.Errorf("node %s exited: %s (see %s)", name, c.readLastLogLine(name), c.GetLogPath(name))}
}

// isRemoved reports whether the node's last process has ended because the node was decommissioned.
func (c *Cluster) isRemoved(name string) bool {
	return strings.HasPrefix(c.readLastLogLine(name), fmt.Sprintf("tyto: node %q was decommissioned", name))
}

func (c *Cluster) readLastLogLine(name string) string {
	const maxLineBytes = 4096
	log, err := os.Open(c.GetLogPath(name))
	if err != nil {
		return ""
	}
	defer log.Close()
	_, _ = log.Seek(-maxLineBytes, io.SeekEnd) // A shorter log is read from its start.
	content, _ := io.ReadAll(log)
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// waitUntil polls check until it returns nil, and returns its last error on a timeout.
func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if _, hasExited := errors.AsType[exitError](err); err == nil || hasExited || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}
