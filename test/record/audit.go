//go:build linux

package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// auditDelaySeconds is the documented 0.2 s, plus a margin for the scheduler.
const auditDelaySeconds = 1

// auditedRequest is a change or a refusal that a client has received. keyID is empty unless it is the default key's.
type auditedRequest struct {
	requestID, path, keyID string
	status                 int
	start, end             float64
}

// auditTrail has what one node's log must contain, and the times at which the node was killed or paused.
type auditTrail struct {
	mutex          sync.Mutex
	requests       []auditedRequest
	interruptTimes []float64
}

// sessionSecrets maps the secret key of each session to its token.
var sessionSecrets sync.Map

func (t *auditTrail) addRequest(input request, answer response) {
	isChange := slices.Contains([]string{"PUT", "POST", "DELETE"}, input.method) && answer.isSuccess()
	if !isChange && answer.status != 403 {
		return
	}
	audited := auditedRequest{requestID: answer.headers.Get("x-amz-request-id"), path: input.path, status: answer.status, start: answer.start, end: answer.end}
	if isChange && input.key == nil {
		audited.keyID = defaultKey.ID
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requests = append(t.requests, audited)
}

func (t *auditTrail) addInterrupt() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.interruptTimes = append(t.interruptTimes, getTime())
}

// checkLog returns the number of lines that a crash may have lost.
func (t *auditTrail) checkLog(log []byte) (lostCount int) {
	type auditLine struct {
		RequestID   string `json:"request_id"`
		KeyID       string `json:"key_id"`
		Bucket, Key string
		Status      int
	}
	linesByID := map[string][]auditLine{}
	for text := range bytes.Lines(log) {
		// A crash can tear a line, which then counts as missing.
		if line := (auditLine{}); json.Unmarshal(text, &line) == nil {
			linesByID[line.RequestID] = append(linesByID[line.RequestID], line)
		}
	}
	for _, expected := range t.requests {
		lines := linesByID[expected.requestID]
		if len(lines) == 0 && (hasMachineStalled(expected.start, expected.end+auditDelaySeconds) ||
			slices.ContainsFunc(t.interruptTimes, func(time float64) bool { return time > expected.start && time < expected.end+auditDelaySeconds })) {
			lostCount++
			continue
		}
		promiseAudit.verify(slices.ContainsFunc(lines, func(line auditLine) bool {
			return line.Status == expected.status && strings.TrimSuffix(line.Bucket+"/"+line.Key, "/") == expected.path[1:] && (expected.keyID == "" || line.KeyID == expected.keyID)
		}), "%+v has the lines %+v", expected, lines)
	}
	return lostCount
}

func checkSecretsAreAbsent(name string, log []byte, secrets []string) {
	index := slices.IndexFunc(secrets, func(secret string) bool { return bytes.Contains(log, []byte(secret)) })
	promiseAuditSecrets.verify(index < 0, "%s has secret %d", name, index)
}

func (n *node) getAuditPath() string {
	return filepath.Join(*runDirectory, fmt.Sprintf("audit-%d.jsonl", n.index))
}

// checkAuditLogs returns the number of lines that lifecycle rules have written.
func checkAuditLogs() int {
	var ruleLineCount atomic.Int64
	secrets := []string{token, defaultKey.Secret, base64.StdEncoding.EncodeToString(masterKey), base64.StdEncoding.EncodeToString(customerKey)}
	sessionSecrets.Range(func(secret, sessionToken any) bool {
		secrets = append(secrets, secret.(string), sessionToken.(string))
		return len(secrets) < 100
	})
	lostCounts := make([]int, len(nodes))
	runConcurrently(nodes, 8, func(n *node) {
		log, err := os.ReadFile(n.getAuditPath())
		requireSuccess(err)
		ruleLineCount.Add(int64(bytes.Count(log, []byte(`"rule_id"`))))
		lostCounts[n.index] = n.audit.checkLog(log)
		checkSecretsAreAbsent(n.getAuditPath(), log, secrets)
	})
	logProgress("audit lines that a kill or a stall excuses, by node: %v", lostCounts)
	paths, _ := filepath.Glob(filepath.Join(*runDirectory, "*.log"))
	runConcurrently(paths, 8, func(path string) {
		log, _ := os.ReadFile(path)
		checkSecretsAreAbsent(path, log, secrets)
	})
	return int(ruleLineCount.Load())
}
