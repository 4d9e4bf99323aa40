package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewFilesAndReadsMoveToNewPartitions(t *testing.T) {
	t.Parallel()
	space := newKeySpaces("run", 7, false, definitions["mixed"])[dataSpace]
	for range 150 {
		space.allocateKey()
	}
	_, found := space.drawPartitionKey()
	require.False(t, found)
	for millisecond := range 1100 {
		space.allocatePartitionKey(time.Duration(millisecond)*time.Millisecond, 450*time.Millisecond)
	}
	for index, expected := range map[int]string{
		199:  "run/1/data-7-000000001/000000199",
		200:  "run/2/partition-000000001/data-7-000000002/000000200",
		699:  "run/6/partition-000000001/data-7-000000006/000000699",
		700:  "run/7/partition-000000002/data-7-000000007/000000700",
		1200: "run/c/partition-000000003/data-7-000000012/000001200",
	} {
		require.Equal(t, expected, key{space, index}.String())
	}
	for range 1000 {
		k, _ := space.drawPartitionKey()
		require.Equal(t, 2, space.partitions.findPartition(k.index), "partition 3 has only 50 keys")
	}
}
