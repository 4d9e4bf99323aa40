package session

import (
	"slices"
	"sync"
)

// Pool holds a client's sessions for one shard. It has several only if the unfinished commands once exceeded one window.
// It reuses them, because a shard keeps the outcomes of an abandoned session until it evicts that. The zero value is
// empty, and it is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// sessions starts with the one that was used last, so that concurrent commands can share a batch.
	sessions []*Session
}

// Begin reserves count numbers, at most MaxWindow, in a session with room for them, or in a new one with floor. It first
// discards expired, which may be nil, and the sessions that are rotationAge older than floor.
func (p *Pool) Begin(count int, floor uint64, expired *Session) (session *Session, first uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions = slices.DeleteFunc(p.sessions, func(session *Session) bool {
		// A restore can return a cluster to the middle of its upgrade, where shards refuse times.
		return session == expired || session.Floor+rotationAge <= floor || floor < MinTimeFloor && session.Floor >= MinTimeFloor
	})
	for index := 0; ; index++ {
		if index == len(p.sessions) {
			p.sessions = append(p.sessions, New(floor))
		}
		if first, isReserved := p.sessions[index].Begin(count); isReserved {
			p.sessions[0], p.sessions[index] = p.sessions[index], p.sessions[0]
			return p.sessions[0], first
		}
	}
}
