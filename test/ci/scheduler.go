package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

const (
	// coresPerRealTimeJob limits the number of real-time jobs that run at once, because those also share the disk.
	coresPerRealTimeJob = 5
	// maxRealTimeLoad is the share of their cores that real-time jobs may use by their recorded times. The rest is for bursts and slower machines.
	maxRealTimeLoad = 0.8
	// coresPerExtraJob adds jobs beyond the number of cores, which use the time in which real-time jobs wait.
	coresPerExtraJob = 8
)

// scheduler starts jobs while cores are free: real-time jobs before the others, and each kind longest first.
// A job that lacks free cores blocks the later ones, so that small jobs cannot starve it.
type scheduler struct {
	coreCount int
	times     recordedTimes
	// execute runs on a goroutine for each job, and onResult on the goroutine of runJobs.
	execute  func(*job) *result
	onResult func(*result)

	pending []*job
	// running has the number of cores that each job occupies.
	running  map[*job]float64
	finished map[*job]*result
}

// runJobs runs jobs, their dependencies and the jobs that they discover, each once.
// If ctx ends, it starts no further job, and returns when the running ones have ended.
func (s *scheduler) runJobs(ctx context.Context, jobs []*job) {
	s.running, s.finished = map[*job]float64{}, map[*job]*result{}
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
	usedCoreCount, realTimeCoreCount, realTimeCount := 0.0, 0.0, 0
	for j, coreCount := range s.running {
		usedCoreCount += coreCount
		if j.isRealTime {
			realTimeCoreCount, realTimeCount = realTimeCoreCount+coreCount, realTimeCount+1
		}
	}
	canStartRealTimeJob := func(j *job) bool {
		return realTimeCount == 0 ||
			realTimeCount < s.coreCount/coresPerRealTimeJob && realTimeCoreCount+s.getCoreDemand(j) <= maxRealTimeLoad*float64(getRealTimeCoreCount(s.coreCount))
	}
	candidates := slices.DeleteFunc(slices.Clone(s.pending), func(j *job) bool {
		return j.isRealTime && !canStartRealTimeJob(j) ||
			slices.ContainsFunc(j.dependencies, func(dependency *job) bool { return s.finished[dependency] == nil })
	})
	if len(candidates) == 0 {
		return nil
	}
	next := slices.MaxFunc(candidates, func(a, b *job) int { return cmp.Compare(s.getPriority(a), s.getPriority(b)) })
	limit := s.coreCount + s.coreCount/coresPerExtraJob
	if next.isRealTime {
		// The other jobs yield their cores, and this shortage brings none of them near its timeout.
		limit += s.coreCount / coresPerExtraJob
	}
	if usedCoreCount+s.getCoreDemand(next) > float64(limit) {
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
func (s *scheduler) getCoreDemand(j *job) float64 {
	demand := float64(j.threadCount)
	if j.isRealTime {
		recorded := s.times.getUsage(j.name)
		demand = max(1, recorded.cpuTime.Seconds()/recorded.wallTime.Seconds())
	}
	return min(demand, float64(s.coreCount))
}
