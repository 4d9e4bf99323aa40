package journal

import (
	"encoding/binary"
	"hash/crc32"
	"path"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// The log stores a commit index only with the next entries. Without the commit hints, a replica of an idle
// shard would not know after a crash that its last entry is committed, and so would not notice a divergence.
// They have their own file, so that no append waits for them.
const (
	commitHintsFile    = "commits"
	commitHintsVersion = 1
	commitHintInterval = 500 * time.Millisecond
	// A hint is a shard ID, a term and an index.
	commitHintBytes = 3 * 8
)

// runCommitHintWriter rewrites the file whenever a replica has an unstored commit index.
func (s *Store) runCommitHintWriter() error {
	for clock.Sleep(s.ctx, commitHintInterval) {
		var content []byte
		s.update(func() {
			for _, g := range s.groups {
				if g.log.commit > max(g.log.storedCommit, g.log.base.index) {
					content = s.encodeCommitHints()
					break
				}
			}
		})
		if content == nil {
			continue
		}
		if err := s.config.Disk.WriteFileAtomic(path.Join(s.config.Directory, commitHintsFile), content); err != nil {
			s.config.Logger.Warn("writing the commit hints failed", "error", err)
		}
	}
	return nil
}

func (s *Store) encodeCommitHints() []byte {
	content := []byte{commitHintsVersion}
	for _, g := range s.groups {
		committed := g.getCommitted()
		for _, value := range []uint64{g.id, committed.term, committed.index} {
			content = binary.BigEndian.AppendUint64(content, value)
		}
		g.log.storedCommit = g.log.commit
	}
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// applyCommitHints raises the commit index of each log that has the hinted entry. It ignores a missing or damaged file.
func (s *Store) applyCommitHints(logs map[topology.ShardID]*shardLog) {
	content, err := s.config.Disk.ReadFile(path.Join(s.config.Directory, commitHintsFile))
	end := len(content) - crc32.Size
	if err != nil || end%commitHintBytes != 1 || content[0] != commitHintsVersion ||
		crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) || failpoint.IsEnabled("ignore-commit-hints") {
		return
	}
	for hint := range slices.Chunk(content[1:end], commitHintBytes) {
		log, term, index := logs[binary.BigEndian.Uint64(hint)], binary.BigEndian.Uint64(hint[8:]), binary.BigEndian.Uint64(hint[16:])
		if log != nil && log.getSlot(index) != nil && log.getSlot(index).term == term {
			log.commit = max(log.commit, index)
		}
	}
}
