package rpc

import "github.com/tyto-store/tyto/internal/socketio"

// Class selects the queue that carries a call, so that one kind of traffic never queues behind
// another. Messages are ordered only within a class. The values are part of the wire protocol.
type Class uint8

const (
	// ClassControl is for Raft, leases and heartbeats. A receiver never sheds it.
	ClassControl Class = iota
	// ClassMetadata is for reads and writes of records.
	ClassMetadata
	// ClassData is for small foreground payloads.
	ClassData
	// ClassBulk is for large foreground payloads and snapshots.
	ClassBulk
	// ClassBackground is for repair and compaction.
	ClassBackground
	// ClassJoin is the only class between a member and a node that has not joined a cluster.
	ClassJoin

	classCount = iota
)

const (
	// sharedClassCount is the number of classes, from ClassControl, that use one connection in both directions.
	sharedClassCount = ClassData + 1
	// sharedSocketBytes is the socketBytes of such a connection.
	sharedSocketBytes = 128 << 10
)

// classSettings bounds the memory of one channel.
type classSettings struct {
	name string
	// queueBytes limits unsent bytes, and separately the requests that blocking handlers hold.
	queueBytes int
	// socketBytes is the most that one system call reads or writes on a dedicated connection.
	socketBytes int
}

var settingsByClass = [classCount]classSettings{
	ClassControl:    {"control", 64 << 20, 64 << 10},
	ClassMetadata:   {"metadata", 32 << 20, 64 << 10},
	ClassData:       {"data", 64 << 20, 128 << 10},
	ClassBulk:       {"bulk", 128 << 20, 256 << 10},
	ClassBackground: {"background", 64 << 20, 256 << 10},
	ClassJoin:       {"join", 64 << 20, 64 << 10},
}

func (c Class) String() string { return settingsByClass[c].name }

func (c *connection) getPriority() socketio.Priority {
	switch c.class {
	case ClassBulk:
		return socketio.PriorityLarge
	case ClassBackground:
		return socketio.PriorityBackground
	default:
		return socketio.PrioritySmall
	}
}
