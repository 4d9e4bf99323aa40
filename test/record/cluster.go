//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const s3PortOffset, rpcPortOffset, adminPortOffset = 0, 100, 200

type process struct {
	name           string
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

type node struct {
	index            int
	name, zone       string
	isGateway        bool
	replacementCount int
	audit            auditTrail
	// clockResumeMillis is the Unix time at which the last stop-clock fault ended. It is in the future during one.
	clockResumeMillis atomic.Int64
	openStepCount     atomic.Int64
	process           atomic.Pointer[process]
}

type accessKey struct {
	ID           string `json:"access_key"`
	Secret       string `json:"secret_key"`
	sessionToken string
}

type clusterStatus struct {
	Healthy     bool
	Problems    []string
	MasterKeyID string `json:"master_key_id"`
	Shards      []struct {
		ID     uint64
		Leader string
		Voters []string
	}
}

var nodes, storageNodes []*node

func (n *node) String() string { return n.name }
func (n *node) getAddress(offset int) string {
	return fmt.Sprintf("127.0.0.1:%d", *basePort+offset+n.index)
}
func (n *node) getPath(parts ...string) string {
	return filepath.Join(*runDirectory, "disks", fmt.Sprint(n.index), filepath.Join(parts...))
}
func (n *node) hasTLS() bool              { return n.index%4 == 1 }
func chooseNode() *node                   { return chooseFrom(nodes) }
func chooseFrom(candidates []*node) *node { return candidates[mathrand.IntN(len(candidates))] }

func (n *node) getS3URL() string {
	return map[bool]string{false: "http://", true: "https://"}[n.hasTLS()] + n.getAddress(s3PortOffset)
}

func (n *node) sendSignal(signal os.Signal) {
	_ = n.process.Load().command.Process.Signal(signal)
	if signal == syscall.SIGKILL || signal == syscall.SIGSTOP {
		n.audit.addInterrupt()
	}
}

func (n *node) startProcess() {
	seeds := nodes[0].getAddress(rpcPortOffset) + "," + nodes[1].getAddress(rpcPortOffset) + "," + nodes[2].getAddress(rpcPortOffset)
	arguments := []string{"server", "--name", n.name, "--zone", n.zone, "--join", seeds, "--fault-injection", "--cache-size", "64MiB",
		"--listen", n.getAddress(rpcPortOffset), "--s3-listen", n.getAddress(s3PortOffset), "--admin-listen", n.getAddress(adminPortOffset),
		"--web-identity-roles", filepath.Join(*runDirectory, "roles.yaml"),
		"--audit-log", n.getAuditPath(), "--master-key-file", filepath.Join(*runDirectory, "master.key"), fmt.Sprintf("--drain-delay=%ds", drainDelaySeconds),
		fmt.Sprintf("--lifecycle-day=%ds", lifecycleDaySeconds), fmt.Sprintf("--encode-after=%ds", encodeAfterSeconds)}
	if n.hasTLS() {
		arguments = append(arguments, "--tls-cert", filepath.Join(*runDirectory, "tls.crt"), "--tls-key", filepath.Join(*runDirectory, "tls.key"))
	}
	if !n.isGateway {
		arguments = append(arguments, "--disk", n.getPath("disk0"), "--disk", n.getPath("disk1"))
		if n.index%2 == 0 { // The other nodes keep the journal on disk0.
			arguments = append(arguments, "--journal-disk", n.getPath("journal"))
		}
	}
	if *coherenceMode == "mixed" {
		arguments = append(arguments, "--coherence", []string{"lease", "lease", "validate", "quorum", "quorum", "quorum", "lease"}[n.index%7])
	} else if *coherenceMode != "default" {
		arguments = append(arguments, "--coherence", *coherenceMode)
	}
	log, err := os.OpenFile(filepath.Join(*runDirectory, n.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireSuccess(err)
	defer log.Close()
	started := &process{name: n.name, command: exec.Command(*binaryPath, append(arguments, strings.Fields(*serverFlags)...)...), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = log, log
	started.command.Env = append(os.Environ(), "GOMAXPROCS=3", "TYTO_TOKEN="+token, "AWS_EC2_METADATA_DISABLED=true")
	started.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireSuccess(started.command.Start())
	n.process.Store(started)
	go func() {
		err := started.command.Wait()
		promiseProcess.verify(started.isExitExpected.Load(), "%s exited at %.1f: %v", started.name, getTime(), err)
		// The documented memory bound for a cache of 64 MiB and 1,000 connections, in KiB.
		if peak := started.command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss; peak > (80+512+125+880)<<10 && peak > getOwnPeakMemory() {
			promiseProcess.reportViolation("%s reached %d MiB", started.name, peak>>10)
		}
		close(started.exited)
	}()
}

// getOwnPeakMemory returns KiB. A child's ru_maxrss starts at the value of its parent.
func getOwnPeakMemory() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Maxrss
}

func (n *node) isRunning() bool {
	select {
	case <-n.process.Load().exited:
		return false
	default:
		return true
	}
}

func (n *node) stopProcess(signal os.Signal) {
	running := n.process.Load()
	if running == nil {
		return
	}
	running.isExitExpected.Store(true)
	n.sendSignal(signal)
	select {
	case <-running.exited:
	case <-time.After((20 + drainDelaySeconds) * time.Second):
		promiseProcess.reportViolation("%s runs 20 s after its drain delay and %v at %.1f", n, signal, getTime())
		n.sendSignal(syscall.SIGQUIT)
		<-running.exited
	}
}

func (n *node) callAdmin(method, path string, input, output any, timeoutSeconds int) error {
	body, _ := json.Marshal(input)
	request, _ := http.NewRequest(method, "http://"+n.getAddress(adminPortOffset)+path, bytes.NewReader(body))
	request.SetBasicAuth("admin", hex.EncodeToString(computeHMAC([]byte(token), "tyto admin password")[:16]))
	request.Close = true
	response, err := (&http.Client{Transport: transport, Timeout: time.Duration(timeoutSeconds) * time.Second}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("%s %s on %s: status %d: %s", method, path, n, response.StatusCode, content), err)
	}
	if output == nil {
		return nil
	}
	return json.Unmarshal(content, output)
}

func (n *node) runCommand(timeoutSeconds int, arguments ...string) ([]byte, error) {
	command := exec.Command("timeout", append(append([]string{fmt.Sprint(timeoutSeconds), *binaryPath}, arguments...), "--admin", n.getAddress(adminPortOffset))...)
	command.Env = append(os.Environ(), "TYTO_TOKEN="+token)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, stderr.Bytes()[max(0, stderr.Len()-400):])
	}
	return output, err
}

func getStatus() (status clusterStatus) {
	if err := chooseNode().callAdmin("GET", "/v1/status", nil, &status, 6); err != nil {
		status.Problems = []string{"no status: " + err.Error()}
	}
	return status
}

func startCluster() {
	writeSecretFiles()
	startIssuer()
	for index := range *nodeCount + *gatewayCount {
		added := &node{index: index, zone: "abc"[index%3 : index%3+1], isGateway: index >= *nodeCount}
		added.name = fmt.Sprint(added.zone, index/3+1)
		nodes = append(nodes, added)
	}
	storageNodes = nodes[:*nodeCount]
	for _, n := range nodes {
		n.startProcess()
	}
	if !waitUntil(120, func() bool { status := getStatus(); return status.Healthy && status.MasterKeyID != "" }) {
		requireSuccess(fmt.Errorf("the new cluster is not healthy: %v", getStatus().Problems))
	}
	requireSuccess(nodes[0].callAdmin("POST", "/v1/keys", map[string]string{"name": "checker"}, &defaultKey, 30))
	requireSuccess(nodes[0].callAdmin("POST", "/v1/keys", map[string]any{"name": "role", "access_key": roleKey.ID, "secret_key": roleKey.Secret, "grants": []string{"read:lake"}}, nil, 30))
	createBucket("/lake", areAllServing)
}

func removeCluster() {
	if len(nodes) == 0 {
		return
	}
	runConcurrently(nodes, 100, func(n *node) { n.stopProcess(syscall.SIGKILL) })
	if !*keepDisks {
		_ = os.RemoveAll(filepath.Join(*runDirectory, "disks"))
	}
}
