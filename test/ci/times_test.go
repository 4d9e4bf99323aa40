package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongRaceTestIsRecordedBySubtest(t *testing.T) {
	times := recordedTimes{"race a TestShort": newUsage(9, 9)}
	times.addResults([]*result{
		{job: &job{name: "race a TestShort", suite: "race a"}, usage: newUsage(1, 1)},
		{job: &job{name: "race a TestLong", suite: "race a"}, usage: newUsage(100, 50), tests: []testResult{
			{name: "TestLong/long/nested", duration: 80 * time.Second}, {name: "TestLong/long", duration: 80 * time.Second},
			{name: "TestLong/short", duration: time.Second}, {name: "TestLong", duration: 100 * time.Second},
		}},
	})
	path := filepath.Join(t.TempDir(), "times.tsv")
	require.NoError(t, times.write(path))
	actual, err := readTimes(path)
	require.NoError(t, err)
	require.Equal(t, recordedTimes{"race a TestLong": newUsage(20, 10), "race a TestLong/long": newUsage(80, 40)}, actual)
	require.Equal(t, []string{"long"}, actual.listSubtests("race a TestLong"))
}

func TestMalformedTimesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "times.tsv")
	for _, line := range []string{"0\t1\tname", "1\tname", "1\t1"} {
		require.NoError(t, os.WriteFile(path, []byte(line), 0o644))
		_, err := readTimes(path)
		require.ErrorContains(t, err, "expected wall seconds", line)
	}
}
