package usage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/writelog"
)

// memoryState implements the part of journal.Batch that a counter and a log use.
type memoryState struct {
	journal.Batch
	tables [journal.TableCount]map[string][]byte
}

func (s *memoryState) clone() *memoryState {
	cloned := &memoryState{}
	for table := range s.tables {
		cloned.tables[table] = map[string][]byte{}
		maps.Copy(cloned.tables[table], s.tables[table])
	}
	return cloned
}

func (s *memoryState) Get(table journal.Table, key []byte) ([]byte, bool, error) {
	value, found := s.tables[table][string(key)]
	return value, found, nil
}

func (s *memoryState) Set(table journal.Table, key, value []byte) error {
	s.tables[table][string(key)] = value
	return nil
}

func (s *memoryState) Delete(table journal.Table, key []byte) error {
	delete(s.tables[table], string(key))
	return nil
}

func (s *memoryState) DeleteRange(table journal.Table, lower, upper []byte) error {
	maps.DeleteFunc(s.tables[table], func(key string, _ []byte) bool { return keys.Span{Start: lower, End: upper}.Contains([]byte(key)) })
	return nil
}

type memoryIterator struct {
	journal.Iterator
	rows map[string][]byte
	keys []string
}

func (s *memoryState) NewIterator(table journal.Table, lower, upper []byte) (journal.Iterator, error) {
	isOutside := func(key string) bool { return !keys.Span{Start: lower, End: upper}.Contains([]byte(key)) }
	return &memoryIterator{rows: s.tables[table], keys: slices.DeleteFunc(slices.Sorted(maps.Keys(s.tables[table])), isOutside)}, nil
}

func (i *memoryIterator) First() bool                  { return len(i.keys) > 0 }
func (i *memoryIterator) Next() bool                   { i.keys = i.keys[1:]; return len(i.keys) > 0 }
func (i *memoryIterator) Key() []byte                  { return []byte(i.keys[0]) }
func (i *memoryIterator) ValueAndErr() ([]byte, error) { return i.rows[i.keys[0]], nil }
func (*memoryIterator) Close() error                   { return nil }

// sumByDecoding is the model of a counter.
func (s *memoryState) sumByDecoding(t *testing.T) map[uint64]*Counts {
	sums := map[uint64]*Counts{}
	for _, table := range writelog.Tables {
		for key, value := range s.tables[table] {
			id, _ := keys.GetBucketID([]byte(key))
			if sums[id] == nil {
				sums[id] = &Counts{}
			}
			version, part := &metadata.Object{}, &metadata.Part{}
			if table == metadata.UploadTable {
				upload := &metadata.Upload{}
				require.NoError(t, metadata.DecodeRecord(value, upload))
				sums[id].add(&Counts{UploadsByMasterKey: map[uint64]int64{upload.Encryption.MasterKeyId: 1}})
			} else if table == metadata.PartTable {
				require.NoError(t, metadata.DecodeRecord(value, part))
				sums[id].UploadBytes += int64(part.Size)
			} else if require.NoError(t, metadata.DecodeRecord(value, version)); table == metadata.MainTable {
				sums[id].add(&Counts{Objects: 1, ObjectBytes: int64(version.Size)})
			} else if version.IsDeleteMarker {
				sums[id].DeleteMarkers++
			} else {
				sums[id].add(&Counts{NoncurrentVersions: 1, NoncurrentBytes: int64(version.Size)})
			}
			if version.Size > 0 {
				sums[id].add(&Counts{VersionsByMasterKey: map[uint64]int64{version.Encryption.GetMasterKeyId(): 1}})
			}
		}
	}
	return sums
}

func writeRandomRow(t *testing.T, random *rand.Rand, batch journal.Batch) {
	drawKey := func() []byte { return keys.EncodeObject(random.Uint64N(3), fmt.Sprint(random.IntN(12))) }
	table, key := writelog.Tables[random.IntN(len(writelog.Tables))], drawKey()
	encryptions := []*metadata.Encryption{{MasterKeyId: 1}, {MasterKeyId: 1 << 63}, {CustomerKeyVerifier: key}, nil}
	var record metadata.Message = &metadata.Object{
		Size: random.Uint64N(3) << 33, Md5: key, IsDeleteMarker: table == metadata.VersionTable && random.IntN(3) == 0,
		Encryption: encryptions[random.IntN(len(encryptions))],
	}
	switch table {
	case metadata.PartTable:
		record = &metadata.Part{WriteId: key, Size: 1 + random.Uint64N(1000)}
	case metadata.UploadTable:
		record = &metadata.Upload{Id: key, Encryption: encryptions[random.IntN(2)]}
	}
	switch choice := random.IntN(20); {
	case choice == 0:
		require.NoError(t, batch.DeleteRange(table, key, drawKey()))
	case choice < 6:
		require.NoError(t, batch.Delete(table, key))
	default:
		require.NoError(t, batch.Set(table, key, metadata.EncodeRecord(record)))
	}
}

// The replica writes, commits and reports its commit at any point between the steps of the tracker.
func TestCountsEqualThoseOfAFullScan(t *testing.T) {
	checkCount := 0
	for seed := range uint64(20) {
		random, log := rand.New(rand.NewPCG(seed, 0)), &writelog.Log{}
		committed := (&memoryState{}).clone()
		open, isCommitUnreported := committed.clone(), false
		runReplica := func() {
			for range random.IntN(8) {
				switch {
				case isCommitUnreported:
					log.Committed()
					isCommitUnreported = false
				case random.IntN(4) == 0:
					committed, isCommitUnreported = open.clone(), true
				case random.IntN(500) == 0:
					log.Stop()
				default:
					writeRandomRow(t, random, log.Wrap(open))
				}
			}
		}
		var counter *shardCounter
		var previous *memoryState
		for step := range 100 {
			runReplica()
			mark := log.Mark()
			runReplica()
			current := committed
			runReplica()
			if writes, isComplete := log.Take(mark); isComplete {
				require.NoError(t, counter.applyWrites(previous, current, writes))
			} else {
				counter = newShardCounter(keys.GetObjectSpan())
			}
			_, err := counter.advanceScan(current, 1+random.IntN(5))
			require.NoError(t, err)
			if previous = current; counter.isComplete() {
				require.Equal(t, current.sumByDecoding(t), counter.buckets, "seed %d, step %d", seed, step)
				checkCount++
			}
		}
	}
	require.Greater(t, checkCount, 500)
}

func TestLogStopsAtItsLimitAndRecovers(t *testing.T) {
	log, state, key := &writelog.Log{}, (&memoryState{}).clone(), make([]byte, 1<<20)
	writeRows := func(rowCount int) (writeCount int, isComplete bool) {
		for range rowCount {
			require.NoError(t, log.Wrap(state).Delete(metadata.MainTable, key))
		}
		log.Committed()
		writes, isComplete := log.Take(log.Mark())
		return len(writes), isComplete
	}
	for _, test := range []struct {
		rowCount, expectedCount int
		isComplete              bool
	}{{1, 0, false}, {15, 15, true}, {15, 15, true}, {17, 0, false}, {1, 1, true}} {
		writeCount, isComplete := writeRows(test.rowCount)
		require.Equal(t, test.expectedCount, writeCount)
		require.Equal(t, test.isComplete, isComplete)
	}
}
