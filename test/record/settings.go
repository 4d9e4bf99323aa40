//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// settingChange gives a setting the value of its index in settingHistory.Changes.
type settingChange struct {
	Start, End     float64
	IsAcknowledged bool
}

// settingProbe is a request whose answer shows whether the setting had Value.
type settingProbe struct {
	Node       int
	Start, End float64
	Value      int
	IsEqual    bool
}

// settingHistory has the sequential changes of a setting, from its initial value 0 on, and concurrent probes.
type settingHistory struct {
	Subject string
	// Period is the number of distinct values, if they repeat.
	Period  int
	Changes []settingChange
	Probes  []settingProbe
}

// checkSetting requires that each probe saw the last change that was acknowledged before it, or a concurrent one.
func checkSetting(checked promise, history *settingHistory) {
	for _, probe := range history.Probes {
		var possibleValues []int
		for value, change := range history.Changes {
			if history.Period > 0 {
				value %= history.Period
			}
			if change.IsAcknowledged && change.End < probe.Start {
				possibleValues = []int{value}
			} else if change.Start < probe.End {
				possibleValues = append(possibleValues, value)
			}
		}
		isValid := slices.ContainsFunc(possibleValues, func(value int) bool { return (value == probe.Value) == probe.IsEqual })
		if len(possibleValues) == 1 || !isValid {
			checked.verify(isValid, "%s: probe %+v after the changes %+v", history.Subject, probe, history.Changes)
		}
	}
}

// setting describes one round of changes. probe returns false if its answer shows nothing.
type setting struct {
	subject             string
	changeCount, period int
	change              func(value int) (isAcknowledged bool)
	probe               func(target *node, value int) (answer response, isEqual, isDefinite bool)
}

// runRound probes every node before the first change and after each, without waiting for paused nodes. It ends at
// the first change that fails, because that can take effect after a later one.
func (s setting) runRound(checked promise) {
	history := &settingHistory{Subject: s.subject, Period: s.period, Changes: []settingChange{{IsAcknowledged: true}}}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	startProbe := func(target *node, value int) {
		if s.period > 0 {
			value %= s.period
		}
		probes.Go(func() {
			if answer, isEqual, isDefinite := s.probe(target, value); isDefinite {
				mutex.Lock()
				defer mutex.Unlock()
				history.Probes = append(history.Probes, settingProbe{target.index, answer.start, answer.end, value, isEqual})
			}
		})
	}
	for value := 0; value <= s.changeCount && !isStopping.Load(); value++ {
		if value > 0 {
			change := settingChange{Start: getTime()}
			change.IsAcknowledged = s.change(value)
			change.End = getTime()
			if history.Changes = append(history.Changes, change); !change.IsAcknowledged {
				break
			}
		}
		for _, n := range nodes {
			startProbe(n, max(0, value-rand.IntN(2)))
		}
		for range 5 + rand.IntN(25) {
			sleepSeconds(0.1)
			startProbe(chooseNode(), max(0, value-rand.IntN(2)))
		}
	}
	probes.Wait()
	appendToRecord(history)
	checkSetting(checked, history)
}
