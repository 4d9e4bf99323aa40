package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelCluster answers steps without running them.
type modelCluster struct {
	// trialCapacity and sustainedCapacity are the highest rates within the limits.
	trialCapacity, sustainedCapacity float64
	// unsettledStepCount is the number of first steps in which shards split, and which miss the limits.
	unsettledStepCount int
	reports            []*StepReport
}

func (m *modelCluster) runStep(step Step) (*StepReport, error) {
	capacity, isSplitting := m.sustainedCapacity, len(m.reports) < m.unsettledStepCount
	if step.Role == RoleTrial {
		capacity = m.trialCapacity
	}
	report := &StepReport{
		Role: step.Role, TargetRate: step.Rate, Seconds: step.Duration.Seconds(),
		WithinLimits: step.Rate <= capacity && !isSplitting, Counts: &Counts{HasShardChanges: isSplitting},
	}
	m.reports = append(m.reports, report)
	return report, nil
}

// executeRate returns the last report, after checking that all earlier ones are trials.
func (m *modelCluster) executeRate(t *testing.T, rate string) *StepReport {
	steps, err := ParseSteps([]string{rate}, time.Second, time.Minute)
	require.NoError(t, err)
	config := &Config{TrialDuration: DefaultTrialDuration, SearchPrecision: DefaultSearchPrecision, SettleTimeout: 30 * time.Second}
	require.NoError(t, (&sequencer{config: config, runStep: m.runStep}).executeStep(steps[0]))
	for _, report := range m.reports[:len(m.reports)-1] {
		require.Equal(t, RoleTrial, report.Role)
	}
	return m.reports[len(m.reports)-1]
}

func TestSearchFindsCapacityInFewSteps(t *testing.T) {
	for capacity := 30_000.0; capacity < 350_000; capacity *= 1.03 {
		cluster := modelCluster{trialCapacity: capacity, sustainedCapacity: capacity}
		result := cluster.executeRate(t, "search:100000")
		require.Equal(t, []any{RoleSearch, true, 60.0}, []any{result.Role, result.WithinLimits, result.Seconds})
		require.Greater(t, result.TargetRate*(1+DefaultSearchPrecision), capacity)
		require.LessOrEqual(t, len(cluster.reports), 8, "capacity %v", capacity)
	}
}

func TestSearchLowersRateThatOnlyTrialsHold(t *testing.T) {
	result := (&modelCluster{trialCapacity: 80_000, sustainedCapacity: 65_000}).executeRate(t, "search:50000")
	require.True(t, result.WithinLimits)
	require.InDelta(t, 60_000, result.TargetRate, 5_000)
}

func TestSearchRepeatsTrialsWhileShardsSplit(t *testing.T) {
	result := (&modelCluster{trialCapacity: 200_000, sustainedCapacity: 200_000, unsettledStepCount: 3}).executeRate(t, "search:100000")
	require.InEpsilon(t, 200_000, result.TargetRate, DefaultSearchPrecision)
}

func TestSearchWithoutRateWithinLimitsEnds(t *testing.T) {
	for _, cluster := range []*modelCluster{{}, {trialCapacity: 100_000}, {unsettledStepCount: 1000}} {
		result := cluster.executeRate(t, "search:100000")
		require.Equal(t, []any{RoleSearch, false}, []any{result.Role, result.WithinLimits})
	}
}

func TestInterruptedStepIsNoSearchResult(t *testing.T) {
	cluster := modelCluster{trialCapacity: 100, sustainedCapacity: 100}
	sequence := sequencer{config: &Config{SearchPrecision: DefaultSearchPrecision}, runStep: func(step Step) (*StepReport, error) {
		report, err := cluster.runStep(step)
		if step.Role == RoleSearch {
			err = context.Canceled
		}
		return report, err
	}}
	require.ErrorIs(t, sequence.executeStep(Step{Role: RoleSearch, Rate: 100}), context.Canceled)
	require.Equal(t, RoleTrial, cluster.reports[len(cluster.reports)-1].Role)
}

func TestFixedStepWaitsForShardsUntilSettleTimeout(t *testing.T) {
	for unsettledStepCount, expectedTrialCount := range map[int]int{0: 1, 2: 3, 1000: 5} {
		cluster := modelCluster{unsettledStepCount: unsettledStepCount}
		cluster.executeRate(t, "1000")
		require.Len(t, cluster.reports, expectedTrialCount+1)
	}
}

func TestClientsStopStepTogetherOnceLimitsAreMissed(t *testing.T) {
	_, config := startFakeServer(t, "mixed")
	config.Limits = Limits{Get: time.Nanosecond, Put: time.Hour, List: time.Hour}
	report, err := runClientSteps(t, config, 2, Step{Rate: 500, Duration: testTimeout, StopOnMiss: true})
	require.NoError(t, err)
	require.False(t, report.Steps[0].WithinLimits)
	require.Less(t, len(report.Steps[0].Timeline), int(testTimeout.Seconds()))

	config.Limits.Get = time.Hour
	report, err = runClientSteps(t, config, 2, Step{Rate: 500, Duration: 1100 * time.Millisecond, StopOnMiss: true})
	require.NoError(t, err)
	require.Len(t, report.Steps[0].Timeline, 2)
}

func TestDefaultDataSetGrowsWithServers(t *testing.T) {
	for expected, config := range map[int]Config{
		3_000_000: {Endpoints: make([]string, 120)},
		300_000:   {Endpoints: make([]string, 120), Sizes: fullSizes},
		750_000:   {Endpoints: make([]string, 1), MetricsURLs: make([]string, 30)},
		500_000:   {Endpoints: make([]string, 9), Workload: "steady"},
		7:         {Endpoints: make([]string, 9), Objects: 7},
	} {
		config.AccessKey, config.SecretKey = "access", "secret"
		_, err := config.applyDefaults()
		require.NoError(t, err)
		require.Equal(t, expected, config.Objects)
	}
}
