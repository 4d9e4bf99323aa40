package cli

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// advisedMappingPattern matches the bounds of a mapping that has MADV_HUGEPAGE, in /proc/self/smaps.
var advisedMappingPattern = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) .*\n(?:\w+: +\d.*\n)+VmFlags:.* hg `)

func isAdvised(t *testing.T, element *byte) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	parseAddress := func(text string) uint64 {
		address, err := strconv.ParseUint(text, 16, 64)
		require.NoError(t, err)
		return address
	}
	address := parseAddress(fmt.Sprintf("%p", element)[len("0x"):])
	for _, match := range advisedMappingPattern.FindAllStringSubmatch(string(mappings), -1) {
		if parseAddress(match[1]) <= address && address < parseAddress(match[2]) {
			return true
		}
	}
	return false
}

func TestHugePageAdviceAppliesToLaterAllocations(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const size = 16 << 20
	require.NoError(t, adviseHugePages(4*size))
	require.True(t, isAdvised(t, &make([]byte, size)[size/2]))
}
