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

	"github.com/tyto-store/tyto/internal/erasure"
)

// fragmentPattern matches the name of a finished fragment, as docs/erasure-coding.md describes it: set, K, M and index.
var fragmentPattern = regexp.MustCompile(`^(.*-(\d+)\+(\d+))\.(\d+)$`)

const sectorSize, sectorChecksumSize = 4096, 4

// fragmentSet has the files of one attempt.
type fragmentSet struct {
	dataCount, parityCount int
	// files has at most one on each disk.
	files []fragmentFile
}

type fragmentFile struct {
	path, zone string
	index      int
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
		content, isIntact := set.readContent()
		if !set.survivesZoneAndTwoDisks(isIntact) {
			continue
		}
		for index, body := range bodies {
			isFound[index] = isFound[index] || bytes.Contains(content, body)
		}
	}
	return isFound
}

// readContent returns the content of the data fragments, and for each file whether it has its part of their encoding.
func (f *fragmentSet) readContent() (content []byte, isIntact []bool) {
	actual, expected := make([][]byte, len(f.files)), make([][]byte, f.dataCount+f.parityCount)
	for position, file := range f.files {
		sectors, _ := os.ReadFile(file.path) // Compaction may have deleted it.
		for sector := range slices.Chunk(sectors, sectorSize) {
			actual[position] = append(actual[position], sector[:max(0, len(sector)-sectorChecksumSize)]...)
		}
		if file.index < f.dataCount {
			expected[file.index] = actual[position]
		}
	}
	for index := f.dataCount; index < len(expected); index++ {
		expected[index] = make([]byte, len(expected[0]))
	}
	code, err := erasure.GetCode(f.dataCount, f.parityCount)
	isEncoded := err == nil && code.Encode(expected) == nil
	for position, file := range f.files {
		isIntact = append(isIntact, isEncoded && bytes.Equal(actual[position], expected[file.index]))
	}
	return slices.Concat(expected[:f.dataCount]...), isIntact
}

func (f *fragmentSet) survivesZoneAndTwoDisks(isIntact []bool) bool {
	return !slices.ContainsFunc(zones, func(lostZone string) bool {
		remainingIndexes := map[int]bool{}
		for position, file := range f.files {
			if file.zone != lostZone && isIntact[position] {
				remainingIndexes[file.index] = true
			}
		}
		return len(remainingIndexes) < f.dataCount+2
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
					parityCount, _ := strconv.Atoi(match[3])
					sets[name] = &fragmentSet{dataCount: dataCount, parityCount: parityCount}
				}
				index, _ := strconv.Atoi(match[4])
				sets[name].files = append(sets[name].files, fragmentFile{path, node.Zone, index})
			}
		}
	}
	return sets
}
