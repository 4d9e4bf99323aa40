package promises_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"
)

// fragmentPattern matches the name of a finished fragment, as docs/erasure-coding.md describes it: set, K and index.
var fragmentPattern = regexp.MustCompile(`^(.*-(\d+)\+\d+)\.(\d+)$`)

const sectorSize, sectorChecksumSize = 4096, 4

// fragmentSet has the files of one attempt.
type fragmentSet struct {
	dataCount int
	paths     map[int]string
	// indexesByZone has one index for each disk with a fragment.
	indexesByZone map[string][]int
}

// waitForEncodedBytes makes sure that a run with -encode has erasure-coded something.
func (s *scenario) waitForEncodedBytes() {
	if !*encodeFlag {
		return
	}
	s.waitFor(promiseRepair, func() error {
		status, err := s.cluster.GetStatus(s.t.Context())
		if err == nil && status.Redundancy.EncodedBytes == 0 {
			return errors.New("no extent is encoded")
		}
		return err
	})
}

// findEncodedBodies reports which of bodies are in the data fragments of a set that survives a zone and two disks.
func (s *scenario) findEncodedBodies(bodies [][]byte) []bool {
	isFound := make([]bool, len(bodies))
	for _, set := range s.listFragmentSets() {
		if !set.survivesZoneAndTwoDisks() {
			continue
		}
		var content []byte
		for index := range set.dataCount {
			file, _ := os.ReadFile(set.paths[index]) // Compaction may have deleted it.
			for sector := range slices.Chunk(file, sectorSize) {
				content = append(content, sector[:max(0, len(sector)-sectorChecksumSize)]...)
			}
		}
		for index, body := range bodies {
			isFound[index] = isFound[index] || bytes.Contains(content, body)
		}
	}
	return isFound
}

func (f *fragmentSet) survivesZoneAndTwoDisks() bool {
	return !slices.ContainsFunc(zones, func(lostZone string) bool {
		var remaining []int
		for zone, indexes := range f.indexesByZone {
			if zone != lostZone {
				remaining = append(remaining, indexes...)
			}
		}
		slices.Sort(remaining)
		return len(slices.Compact(remaining)) < f.dataCount+2
	})
}

func (s *scenario) listFragmentSets() map[string]*fragmentSet {
	sets := map[string]*fragmentSet{}
	for _, node := range s.nodes {
		for _, disk := range node.Disks {
			paths, err := filepath.Glob(filepath.Join(disk, "fragments", "*", "*"))
			require.NoError(s.t, err)
			isOnDisk := map[string]bool{}
			for _, path := range paths {
				match := fragmentPattern.FindStringSubmatch(filepath.Base(path))
				if match == nil || isOnDisk[match[1]] {
					continue
				}
				name := match[1]
				if isOnDisk[name] = true; sets[name] == nil {
					dataCount, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
					sets[name] = &fragmentSet{dataCount: dataCount, paths: map[int]string{}, indexesByZone: map[string][]int{}}
				}
				index, _ := strconv.Atoi(match[3])
				sets[name].paths[index], sets[name].indexesByZone[node.Zone] = path, append(sets[name].indexesByZone[node.Zone], index)
			}
		}
	}
	return sets
}
