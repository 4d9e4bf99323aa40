package workload

import (
	"math"
	"time"
)

const (
	// searchGrowth is the factor between trials until one is within the limits and one outside.
	// Two bisections then leave an interval of 9%.
	searchGrowth = 1.4
	// searchFloorDivisor ends a search whose rate has fallen below the first rate divided by it.
	searchFloorDivisor = 8
	// maxTrialWarmup lets the queues fill. The caches are warm from the preceding trials.
	maxTrialWarmup = time.Second
)

// StepRole says why a step ran.
type StepRole string

// The roles of steps.
const (
	// RoleFixed is a step at a rate that the user gave.
	RoleFixed StepRole = "fixed"
	// RoleTrial is a step that lets the shards settle, or an intermediate step of a search.
	RoleTrial StepRole = "trial"
	// RoleSearch is the last step of a search. If it is within the limits, its rate is the result.
	RoleSearch StepRole = "search"
)

// sequencer expands the configured steps into trials and measurements. It decides only from merged
// reports, never from a clock, so that all clients of a group run the same sequence.
type sequencer struct {
	config  *Config
	runStep func(Step) (*StepReport, error)
	// peakRate is the throughput of the last closed loop.
	peakRate float64
	// settledRate is the highest rate for which the shards need no more time. A closed loop is infinite.
	settledRate float64
}

func (s *sequencer) executeStep(step Step) error {
	if step.PeakFraction > 0 {
		step.Rate = max(1, s.peakRate*step.PeakFraction)
	}
	if step.Role == RoleSearch {
		return s.searchRate(step)
	}
	report, err := s.runSettledStep(step)
	if err == nil && step.Rate == 0 {
		s.peakRate = report.RequestsPerSecond
	}
	return err
}

func (s *sequencer) runSettledStep(step Step) (*StepReport, error) {
	if s.config.SettleTimeout > 0 && step.getOfferedRate() > s.settledRate {
		if _, err := s.runTrials(step, (*StepReport).isSettled); err != nil {
			return nil, err
		}
	}
	return s.runStep(step)
}

// runTrials repeats a short form of step until isConclusive accepts its report, or for SettleTimeout.
func (s *sequencer) runTrials(step Step, isConclusive func(*StepReport) bool) (*StepReport, error) {
	trial := Step{Role: RoleTrial, Rate: step.Rate, Warmup: min(step.Warmup, maxTrialWarmup), Duration: min(step.Duration, s.config.TrialDuration)}
	for remaining := s.config.SettleTimeout; ; {
		report, err := s.runStep(trial)
		if err != nil {
			return nil, err
		}
		remaining -= trial.Warmup + trial.Duration
		if remaining <= 0 || report.isSettled() {
			s.settledRate = max(s.settledRate, step.getOfferedRate())
		}
		if remaining <= 0 || isConclusive(report) {
			return report, nil
		}
	}
}

// isSettled ignores elections outside the limits, because an overload causes them for as long as it lasts.
func (s *StepReport) isSettled() bool {
	return s.Counts == nil || !s.Counts.HasShardChanges && (!s.Counts.HasElections || !s.WithinLimits)
}

// searchRate finds the highest rate that trials hold within the limits, then lowers it, by growing
// factors, until a step of the full duration holds too.
func (s *sequencer) searchRate(step Step) error {
	floor := max(1, step.Rate/searchFloorDivisor)
	rate, last, err := s.bisectRate(step, floor)
	step.StopOnMiss = true
	for factor := 1 + s.config.SearchPrecision; err == nil && rate >= floor; rate, factor = rate/factor, factor*(1+s.config.SearchPrecision) {
		step.Rate = math.Round(rate)
		if last, err = s.runSettledStep(step); err == nil && last.WithinLimits {
			return nil
		}
		if last != nil {
			last.Role = RoleTrial // It missed the limits, or was interrupted.
		}
	}
	if err == nil {
		last.Role = RoleSearch
	}
	return err
}

// bisectRate returns the highest rate of a trial within the limits, or 0, and the last trial's report.
func (s *sequencer) bisectRate(step Step, floor float64) (passedRate float64, last *StepReport, err error) {
	var failedRate float64
	for {
		last, err = s.runTrials(step, func(report *StepReport) bool { return report.WithinLimits || report.isSettled() })
		if err != nil {
			return 0, nil, err
		}
		if last.WithinLimits {
			passedRate = step.Rate
		} else {
			failedRate = step.Rate
		}
		switch {
		case failedRate == 0:
			step.Rate *= searchGrowth
		case passedRate == 0:
			step.Rate /= searchGrowth
		case failedRate > passedRate*(1+s.config.SearchPrecision):
			step.Rate = math.Sqrt(passedRate * failedRate)
		default:
			return passedRate, last, nil
		}
		if step.Rate < floor {
			return 0, last, nil
		}
	}
}
