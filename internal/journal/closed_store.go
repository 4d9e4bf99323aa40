package journal

import (
	"errors"
	"path"
)

// ReadClosedStore returns the last log position and the state of each replica of a store that is not open.
// The positions include entries that the replica has not applied, because a leader may have acknowledged them.
// It sends no message and applies no entry.
func ReadClosedStore(config Config) (_ AppliedPositions, _ Lineages, err error) {
	if err := config.applyDefaults(); err != nil {
		return nil, nil, err
	}
	// A failure in the background also fails the reads below.
	db, err := openDatabase(&config, func(error) {})
	if err != nil {
		return nil, nil, classifyError(err)
	}
	defer func() { err = errors.Join(err, db.close()) }()
	states, err := db.readDurableStates()
	if err != nil {
		return nil, nil, classifyError(err)
	}
	logs, _, _, err := replayLog(logFiles{config.Disk, path.Join(config.Directory, logDirectory), config.StoreID}, states)
	if err != nil {
		return nil, nil, classifyError(err)
	}
	positions := make(AppliedPositions)
	for shard, log := range logs {
		log.alignWithState(states[shard].getApplied())
		positions[shard] = AppliedPosition{log.getLast().term, log.getLast().index}
	}
	return positions, states, nil
}
