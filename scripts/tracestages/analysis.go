package main

import (
	"errors"
	"io"
	"strings"
	"time"

	"golang.org/x/exp/trace"
)

const (
	modulePrefix = "github.com/tyto-store/tyto/"
	// Package s3 emits these two.
	requestRegion, operationCategory = "request", "operation"
	// collectionRange is the runtime's name for the concurrent part of a garbage collection.
	collectionRange = "GC concurrent mark phase"

	runningStage  = "running"
	runnableStage = "runnable, without a thread"
	assistStage   = "running a collector assist"
)

// request is one execution of requestRegion.
type request struct {
	operation string
	duration  time.Duration
	stages    map[string]time.Duration
	// overlapsCollection is set if the request changed its stage while its process was collecting garbage.
	overlapsCollection bool
}

// analysis accumulates any number of traces.
type analysis struct {
	requests map[string][]*request
	// otherStages has the duration of each stage that a goroutine spent outside a request.
	otherStages map[string][]time.Duration
}

func newAnalysis() *analysis {
	return &analysis{requests: map[string][]*request{}, otherStages: map[string][]time.Duration{}}
}

// goroutine is the state of one goroutine of a trace. Its stage is empty while it is unknown.
type goroutine struct {
	stage       string
	stageStart  trace.Time
	isAssisting bool
	request     *request
}

// process is the state of one trace.
type process struct {
	*analysis
	goroutines   map[trace.GoID]*goroutine
	isCollecting bool
}

func (a *analysis) addTrace(input io.Reader) error {
	reader, err := trace.NewReader(input)
	if err != nil {
		return err
	}
	state := process{analysis: a, goroutines: map[trace.GoID]*goroutine{}}
	for {
		event, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		state.handleEvent(event)
	}
}

func (p *process) getGoroutine(id trace.GoID) *goroutine {
	if p.goroutines[id] == nil {
		p.goroutines[id] = &goroutine{}
	}
	return p.goroutines[id]
}

func (p *process) handleEvent(event trace.Event) {
	current := p.getGoroutine(event.Goroutine())
	switch event.Kind() {
	case trace.EventStateTransition:
		if transition := event.StateTransition(); transition.Resource.Kind == trace.ResourceGoroutine {
			p.handleTransition(transition, event.Time())
		}
	case trace.EventRangeBegin, trace.EventRangeActive, trace.EventRangeEnd:
		isActive := event.Kind() != trace.EventRangeEnd
		switch name := event.Range().Name; {
		case name == collectionRange:
			p.isCollecting = isActive
		case name == "GC mark assist" && event.Kind() != trace.EventRangeActive:
			current.isAssisting = isActive
			p.enterStage(current, current.getRunningStage(), event.Time())
		}
	case trace.EventRegionBegin:
		if event.Region().Type == requestRegion {
			p.enterStage(current, runningStage, event.Time())
			current.request = &request{stages: map[string]time.Duration{}}
		}
	case trace.EventLog:
		if log := event.Log(); log.Category == operationCategory && current.request != nil {
			current.request.operation = log.Message
		}
	case trace.EventRegionEnd:
		if finished := current.request; event.Region().Type == requestRegion && finished != nil {
			p.enterStage(current, runningStage, event.Time())
			p.requests[finished.operation], current.request = append(p.requests[finished.operation], finished), nil
		}
	}
}

func (g *goroutine) getRunningStage() string {
	if g.isAssisting {
		return assistStage
	}
	return runningStage
}

func (p *process) handleTransition(transition trace.StateTransition, now trace.Time) {
	from, to := transition.Goroutine()
	if from == to || from == trace.GoUndetermined {
		return // Each generation of a trace repeats the states.
	}
	id := transition.Resource.Goroutine()
	subject := p.getGoroutine(id)
	switch to {
	case trace.GoRunning:
		p.enterStage(subject, subject.getRunningStage(), now)
	case trace.GoRunnable:
		p.enterStage(subject, runnableStage, now)
	case trace.GoSyscall:
		p.enterStage(subject, "system call in "+findCaller(transition.Stack), now)
	case trace.GoWaiting:
		p.enterStage(subject, transition.Reason+" in "+findCaller(transition.Stack), now)
	default:
		p.enterStage(subject, "", now)
		delete(p.goroutines, id)
	}
}

func (p *process) enterStage(subject *goroutine, stage string, now trace.Time) {
	duration := now.Sub(subject.stageStart)
	switch {
	case subject.request != nil:
		subject.request.stages[subject.stage] += duration
		subject.request.duration += duration
		subject.request.overlapsCollection = subject.request.overlapsCollection || p.isCollecting
	case subject.stage != "":
		p.otherStages[subject.stage] = append(p.otherStages[subject.stage], duration)
	}
	subject.stage, subject.stageStart = stage, now
}

// findCaller names the innermost function of this module in stack. If that only carries a call to another node, it
// names the function that made the call.
func findCaller(stack trace.Stack) string {
	caller := "a library"
	for frame := range stack.Frames() {
		if path, isOwn := strings.CutPrefix(frame.Func, modulePrefix); isOwn {
			name := strings.TrimPrefix(path, "internal/")
			if !strings.HasPrefix(name, "rpc.") {
				return name
			} else if caller == "a library" {
				caller = name
			}
		}
	}
	return caller
}
