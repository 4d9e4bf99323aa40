package journal

import (
	"bytes"
	"errors"
	"path"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// ClosedStore reads the files of a store that is not open. It sends no message and stores no entry.
type ClosedStore struct {
	db      *database
	states  Lineages
	logs    map[topology.ShardID]*shardLog
	batches []*stateBatch
}

// OpenClosedStore locks the store's directory until Close.
func OpenClosedStore(config Config) (_ *ClosedStore, err error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	s := &ClosedStore{}
	// A failure in the background also fails the reads.
	if s.db, err = openDatabase(&config, func(error) {}); err != nil {
		return nil, classifyError(err)
	}
	if s.states, err = s.db.readDurableStates(); err == nil {
		s.logs, _, _, err = replayLog(logFiles{config.Disk, path.Join(config.Directory, logDirectory), config.StoreID}, s.states)
	}
	if err != nil {
		return nil, errors.Join(classifyError(err), s.Close())
	}
	for shard, log := range s.logs {
		log.alignWithState(s.states[shard].getApplied())
	}
	return s, nil
}

// Close invalidates the results of ApplyLogs.
func (s *ClosedStore) Close() (err error) {
	for _, batch := range s.batches {
		err = errors.Join(err, batch.batch.Close())
	}
	return errors.Join(err, s.db.close())
}

// CommandApplier is the part of a StateMachine that ApplyLogs uses.
type CommandApplier interface {
	Apply(batch Batch, command []byte) (result any, err error)
	Flush(batch Batch) error
}

// ApplyLogs returns the state of each replica after all commands in its log, committed or not, in the order of the keys. The
// changes stay in memory. Splits and merges in a log are skipped. The readers are not safe for concurrent use.
func (s *ClosedStore) ApplyLogs(loadMachine func(Reader) (CommandApplier, error)) (readers []Reader, err error) {
	for shard, log := range s.logs {
		batch := newStateBatch(s.db.DB, s.states[shard].Shard)
		s.batches, readers = append(s.batches, batch), append(readers, batch)
		machine, err := loadMachine(batch)
		for index := s.states[shard].AppliedIndex + 1; err == nil && index <= log.getLast().index; index++ {
			if entry := log.getSlot(index).entry; holdsCommands(entry) && len(entry.Data) > 0 {
				err = visitCommands(shard, entry.Data, func(command []byte) error {
					_, err := machine.Apply(batch, command)
					return err
				})
			}
		}
		if err == nil {
			err = machine.Flush(batch)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(readers, func(a, b Reader) int { return bytes.Compare(a.Shard().StartKey, b.Shard().StartKey) })
	return readers, nil
}

// ReadClosedStore returns the last log position and the state of each replica of a store that is not open.
// The positions include entries that the replica has not applied, because a leader may have acknowledged them.
func ReadClosedStore(config Config) (AppliedPositions, Lineages, error) {
	store, err := OpenClosedStore(config)
	if err != nil {
		return nil, nil, err
	}
	positions := make(AppliedPositions)
	for shard, log := range store.logs {
		positions[shard] = AppliedPosition{log.getLast().term, log.getLast().index}
	}
	return positions, store.states, store.Close()
}
