package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// The second PUT starts a minute after the first was acknowledged. The skew is within SigV4's 15 minutes.
func TestDateConditionsSeeANewerVersionUnderClockSkew(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		cluster.getClock("a1").StepWall(5 * time.Minute)
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 1"))
		first, _ := cluster.readObject("c1", "bucket", "manifest")
		time.Sleep(time.Minute)
		require.NoError(t, cluster.putObject("b1", "bucket", "manifest", "version 2"))
		cluster.getClock("a1").StepWall(-5 * time.Minute)
		time.Sleep(10 * time.Minute)

		input := object.GetInput{Bucket: "bucket", Key: "manifest", Conditions: object.Conditions{IfModifiedSince: first.ModificationTime}}
		_, err := cluster.getObjects("c1").GetObject(t.Context(), input)
		assert.NoError(t, err, "If-Modified-Since")
		input.Conditions = object.Conditions{IfUnmodifiedSince: first.ModificationTime}
		_, err = cluster.getObjects("c1").GetObject(t.Context(), input)
		assert.ErrorIs(t, err, object.ErrPreconditionFailed, "If-Unmodified-Since")
	})
}

func TestWriteThroughAClockFarAheadGetsTheTimeOfTheMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		for index := range zoneA {
			cluster.getClock(zoneA[index]).StepWall(1000 * time.Hour)
			cluster.getClock(zoneC[index]).StepWall(-1000 * time.Hour)
		}
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			time.Sleep(delay)
			for _, name := range []string{"a1", "b1"} {
				key := name + delay.String()
				require.NoError(t, cluster.putObject(name, "bucket", key, "content"))
				output, _ := cluster.readObject("b2", "bucket", key)
				require.WithinDuration(t, cluster.getClock("b2").Wall(), output.ModificationTime, 2*time.Second, key)
			}
		}
	})
}

func TestNodeThatStartsWithAClockFarAheadGetsTheTimeOfTheMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		for _, name := range zoneA {
			restarted := cluster.startNode(cluster.stopNode(name))
			cluster.getClock(name).StepWall(1000 * time.Hour)
			require.Eventually(t, func() bool {
				_, err := restarted.findAccessKey("key")
				return err == nil
			}, time.Minute, time.Millisecond)
			require.WithinDuration(t, cluster.getClock("b2").Wall(), restarted.services.Load().cappedClock.Wall(), 2*time.Second, name)
			cluster.waitUntilHealthy()
		}
	})
}

func TestClockFarAheadDatesNoKeyAfterARestartOfAllNodes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		cluster.startNodes(cluster.stopNodes(nineNodes))
		cluster.getClock("a1").StepWall(1000 * time.Hour)
		require.Eventually(t, func() bool {
			_, err := cluster.nodes["a1"].findAccessKey("key")
			return err == nil && cluster.putObject("a1", "bucket", "key", "") == nil
		}, time.Minute, time.Millisecond)
		output, _ := cluster.readObject("b2", "bucket", "key")
		require.WithinDuration(t, cluster.getClock("b2").Wall(), output.ModificationTime, time.Minute)
	})
}

func TestClockFarAheadIsCappedWithoutAController(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		_, spares := cluster.isolateRootMajority()
		cluster.getClock(spares[0]).StepWall(1000 * time.Hour)
		time.Sleep(time.Minute)
		started := cluster.nodes[spares[0]].services.Load()
		require.WithinDuration(t, cluster.getClock("b2").Wall(), started.cappedClock.Wall(), 2*time.Second)
	})
}

// Nothing tells the wrong clocks from the correct ones. The order of a key's times and the date conditions must still hold.
func TestLimitMajorityOfWrongClocksDatesObjects(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				var previous time.Time
				putNewerVersion := func(name, content string) {
					require.NoError(t, cluster.putObject(name, "bucket", "key", content))
					output, actual := cluster.readObject("a2", "bucket", "key")
					require.Equal(t, content, string(actual))
					require.False(t, output.ModificationTime.Before(previous))
					if !previous.IsZero() {
						input := object.GetInput{Bucket: "bucket", Key: "key", Conditions: object.Conditions{IfModifiedSince: previous}}
						_, err := cluster.getObjects("a2").GetObject(t.Context(), input)
						require.NoError(t, err, "If-Modified-Since")
						input.Conditions = object.Conditions{IfUnmodifiedSince: previous}
						_, err = cluster.getObjects("a2").GetObject(t.Context(), input)
						require.ErrorIs(t, err, object.ErrPreconditionFailed, "If-Unmodified-Since")
					}
					previous = output.ModificationTime
				}
				stepMajority := func(step time.Duration) {
					for _, name := range slices.Concat(zoneB, zoneC) {
						cluster.getClock(name).StepWall(step)
					}
					time.Sleep(2 * time.Second)
				}
				putNewerVersion("a1", "before")
				stepMajority(step)
				putNewerVersion("a1", "correct clock")
				putNewerVersion("b1", "wrong clock")
				// A correct clock is capped by a majority that is behind, and a clock that is ahead with the majority is not.
				writer := "a1"
				if step > 0 {
					writer = "b1"
				}
				require.NoError(t, cluster.putObject(writer, "bucket", "new", ""))
				output, _ := cluster.readObject("a2", "bucket", "new")
				require.WithinDuration(t, cluster.getClock("a2").Wall().Add(step), output.ModificationTime, time.Hour)
				stepMajority(-step)
				putNewerVersion("a1", "after")
			})
		})
	}
}
