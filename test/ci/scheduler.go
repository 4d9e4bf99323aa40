package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
)

// coresPerRealTimeJob limits how many real-time jobs run at once, because they also share the disk.
const coresPerRealTimeJob = 5

// scheduler starts jobs while cores are free: real-time jobs before the others, and each kind longest first.
// A job that does not fit blocks the later ones, so that small jobs cannot starve it.
type scheduler struct {
	coreCount int
	times     recordedTimes
	// execute runs on a goroutine for each job, and onResult on the goroutine of runJobs.
	execute  func(*job) *result
	onResult func(*result)

	pending []*job
	// running has the number of cores that each job occupies.
	running  map[*job]int
	finished map[*job]*result
}

// runJobs runs jobs, their dependencies and the jobs that they discover, each once.
// If ctx ends, it starts no further job, and returns when the running ones have ended.
func (s *scheduler) runJobs(ctx context.Context, jobs []*job) {
	s.running, s.finished = map[*job]int{}, map[*job]*result{}
	results := make(chan *result)
	for s.addJobs(jobs); ; {
		for j := s.selectNextJob(); j != nil && ctx.Err() == nil; j = s.selectNextJob() {
			s.pending = slices.DeleteFunc(s.pending, func(other *job) bool { return other == j })
			s.running[j] = s.getCoreDemand(j)
			if index := slices.IndexFunc(j.dependencies, func(dependency *job) bool { return s.finished[dependency].err != nil }); index >= 0 {
				go func() {
					results <- &result{job: j, err: fmt.Errorf("not run, because %q failed", j.dependencies[index].name)}
				}()
			} else {
				go func() { results <- s.execute(j) }()
			}
		}
		if len(s.running) == 0 {
			return
		}
		r := <-results
		delete(s.running, r.job)
		s.finished[r.job] = r
		if ctx.Err() == nil {
			s.onResult(r)
			s.addJobs(r.discoveredJobs)
		}
	}
}

func (s *scheduler) addJobs(jobs []*job) {
	for _, j := range jobs {
		if _, isRunning := s.running[j]; !isRunning && s.finished[j] == nil && !slices.Contains(s.pending, j) {
			s.pending = append(s.pending, j)
			s.addJobs(j.dependencies)
		}
	}
}

// selectNextJob returns the job to start now, or nil.
func (s *scheduler) selectNextJob() *job {
	usedCoreCount, realTimeCount := 0, 0
	for j, coreCount := range s.running {
		usedCoreCount += coreCount
		if j.isRealTime {
			realTimeCount++
		}
	}
	hasRealTimeSlot := realTimeCount < max(1, s.coreCount/coresPerRealTimeJob)
	candidates := slices.DeleteFunc(slices.Clone(s.pending), func(j *job) bool {
		return j.isRealTime && !hasRealTimeSlot ||
			slices.ContainsFunc(j.dependencies, func(dependency *job) bool { return s.finished[dependency] == nil })
	})
	if len(candidates) == 0 {
		return nil
	}
	next := slices.MaxFunc(candidates, func(a, b *job) int { return cmp.Compare(s.getPriority(a), s.getPriority(b)) })
	limit := s.coreCount
	if next.isRealTime {
		// The other jobs yield their cores, and a shortage of an eighth brings none of them near its timeout.
		limit += s.coreCount / 8
	}
	if usedCoreCount+s.getCoreDemand(next) > limit {
		return nil
	}
	return next
}

// getPriority puts the jobs that run no tests first, because others depend on most of them.
func (s *scheduler) getPriority(j *job) float64 {
	priority := s.times.getUsage(j.name).wallTime.Seconds()
	if j.isRealTime || j.parseOutput == nil {
		priority += jobTimeout.Seconds()
	}
	return priority
}

// getCoreDemand gives a real-time job the cores that it used on average. In a burst it preempts the other jobs.
func (s *scheduler) getCoreDemand(j *job) int {
	demand := j.threadCount
	if j.isRealTime {
		recorded := s.times.getUsage(j.name)
		demand = int(math.Ceil(recorded.cpuTime.Seconds() / recorded.wallTime.Seconds()))
	}
	return min(demand, s.coreCount)
}
