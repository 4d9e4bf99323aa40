//go:build linux

package main

import (
	"net/http"
	"sync"
	"syscall"
	"time"
)

// A load balancer takes balancerDelaySeconds to notice a failed health check.
const drainDelaySeconds, balancerDelaySeconds = 2, 1

// drainRound has the requests that a load balancer would have sent to a node after its SIGTERM.
type drainRound struct {
	Node       int
	Start, End float64
	// HealthStatus is the answer of /_health after balancerDelaySeconds.
	HealthStatus int
	Statuses     []int
}

func checkDrain(round drainRound) {
	if hasMachineStalled(round.Start, round.End) {
		return
	}
	promiseDrain.verify(round.HealthStatus == 503, "%+v", round)
	for _, status := range round.Statuses {
		promiseDrain.verify(status == 200, "%+v", round)
	}
}

// drainNode stops target with SIGTERM, and sends it requests for balancerDelaySeconds.
func drainNode(target *node) {
	round := drainRound{Node: target.index, Start: getTime(), Statuses: make([]int, 20)}
	var requests sync.WaitGroup
	requests.Go(func() { target.stopProcess(syscall.SIGTERM) })
	for index := range round.Statuses {
		requests.Go(func() {
			input := request{method: "HEAD", path: "/lake/source"}
			if index%2 == 0 {
				input = request{method: "PUT", path: "/lake/probe", body: []byte("probe")}
			}
			round.Statuses[index] = sendRequest(target, input).status
		})
		sleepSeconds(balancerDelaySeconds / float64(len(round.Statuses)))
	}
	if answer, err := (&http.Client{Transport: transport, Timeout: 5 * time.Second}).Get(target.getS3URL() + "/_health"); err == nil {
		round.HealthStatus = answer.StatusCode
		answer.Body.Close()
	}
	requests.Wait()
	round.End = getTime()
	appendToRecord(round)
	checkDrain(round)
}
