package client

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/session"
)

const (
	// maxBatchesInFlight is per client and shard. Commands that arrive while that many batches
	// await replies form the next batch, so batches grow with the load and need no timer. A
	// lower limit adds latency and saves no CPU; see journal/measurements/metadata-costs.md.
	maxBatchesInFlight = 32
	maxBatchCommands   = 1000
	maxBatchSize       = 512 << 10
	// maxAcceptedCommands counts those that wait or are in flight. It sheds load at the client when a shard cannot keep up.
	maxAcceptedCommands = 8192
)

// commitQueue makes the first attempt of single commands to one presumed leader.
type commitQueue struct {
	client *Client
	leader *routing.Leader

	mutex         sync.Mutex
	waiting       []*queuedCommand
	inFlightCount int
	// sentCommandCount is the number of commands in those batches.
	sentCommandCount int
	// isGathering is true while a caller of add has yielded, and will then send the waiting commands.
	isGathering bool
	// wasLastBatchShared is true if the last batch had several commands.
	wasLastBatchShared bool
}

type queuedCommand struct {
	ctx     context.Context
	session *session.Session
	history *shardHistory
	encoded []byte
	// status has capacity one.
	status chan metadata.Status
	// storedTime is set before status is sent. A withdrawn command can still receive it.
	storedTime atomic.Int64
}

func (c *Client) getQueue(leader *routing.Leader) *commitQueue {
	state := getRouteState(leader.Route)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.queue == nil || (state.queue.leader != leader && state.queue.leader.IsReplaced()) {
		state.queue = &commitQueue{client: c, leader: leader}
	}
	return state.queue
}

// sendBatched makes one attempt for the only command of w.
func (c *Client) sendBatched(ctx context.Context, leader *routing.Leader, w *write) {
	queue := c.getQueue(leader)
	command := &queuedCommand{ctx: ctx, session: w.session, history: w.history, encoded: metadata.AppendCommand(nil, w.commands[0]), status: make(chan metadata.Status, 1)}
	leader.Route.BeginCall()
	queue.add(command)
	var status metadata.Status
	select {
	case status = <-command.status:
	case <-ctx.Done():
		status = queue.withdraw(command)
	case <-queue.leader.Replaced():
		status = queue.withdraw(command)
	}
	leader.Route.EndCall(!status.NeedsOtherLeader())
	w.setStatus(0, status)
	w.storedTime = command.storedTime.Load()
}

// add yields the processor before it sends, unless the queue has a lone caller. The writes of one append become
// runnable together, and then share a call.
func (q *commitQueue) add(command *queuedCommand) {
	q.mutex.Lock()
	if len(q.waiting)+q.sentCommandCount < maxAcceptedCommands {
		q.waiting = append(q.waiting, command)
	} else {
		command.status <- metadata.Status_STATUS_OVERLOADED
	}
	if q.isGathering {
		q.mutex.Unlock()
		return
	}
	if q.inFlightCount > 0 || q.wasLastBatchShared {
		q.isGathering = true
		q.mutex.Unlock()
		runtime.Gosched()
		q.mutex.Lock()
		q.isGathering = false
	}
	// Commands of different sessions or histories need separate batches.
	for commands := q.takeBatchLocked(); len(commands) > 0; commands = q.takeBatchLocked() {
		q.mutex.Unlock()
		q.send(commands)
		q.mutex.Lock()
	}
	q.mutex.Unlock()
}

// withdraw returns the status of a command whose caller stops waiting.
func (q *commitQueue) withdraw(command *queuedCommand) metadata.Status {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiting, command); index >= 0 {
		q.waiting = slices.Delete(q.waiting, index, index+1)
		return metadata.Status_STATUS_NOT_LEADER
	}
	select {
	case status := <-command.status:
		return status
	default:
		return metadata.Status_STATUS_OUTCOME_UNKNOWN
	}
}

// takeBatchLocked returns nothing if no command waits or too many batches are in flight.
func (q *commitQueue) takeBatchLocked() []*queuedCommand {
	if q.inFlightCount >= maxBatchesInFlight || len(q.waiting) == 0 {
		return nil
	}
	count, size := 0, 0
	for count < min(len(q.waiting), maxBatchCommands) && size < maxBatchSize && q.waiting[count].session == q.waiting[0].session &&
		q.waiting[count].history == q.waiting[0].history {
		size += len(q.waiting[count].encoded)
		count++
	}
	commands := slices.Clone(q.waiting[:count])
	q.waiting = slices.Delete(q.waiting, 0, count)
	q.inFlightCount, q.sentCommandCount, q.wasLastBatchShared = q.inFlightCount+1, q.sentCommandCount+count, count > 1
	return commands
}

// finishBatch returns the next batch, if any.
func (q *commitQueue) finishBatch(commandCount int) []*queuedCommand {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.inFlightCount, q.sentCommandCount = q.inFlightCount-1, q.sentCommandCount-commandCount
	return q.takeBatchLocked()
}

// send returns to its caller each command whose context may have been abandoned, and sends the others.
func (q *commitQueue) send(commands []*queuedCommand) {
	for len(commands) > 0 {
		takenCount := len(commands)
		commands = slices.DeleteFunc(commands, func(command *queuedCommand) bool {
			isReturned := !mayCommitFromQueue(command.ctx)
			if isReturned {
				command.status <- metadata.Status_STATUS_NOT_LEADER
			}
			return isReturned
		})
		if len(commands) > 0 {
			q.sendBatch(commands, takenCount)
			return
		}
		commands = q.finishBatch(takenCount)
	}
}

func (q *commitQueue) sendBatch(commands []*queuedCommand, takenCount int) {
	size := 0
	for _, command := range commands {
		size += len(command.encoded)
	}
	request := commands[0].history.newCommitRequest(encodeBatchHeader(commands[0].session, size))
	for _, command := range commands {
		request.Batch = append(request.Batch, command.encoded...)
	}
	metadata.CommitMethod.Go(q.client.transport, q.leader.GetCallAddress(), request, routing.AttemptTimeout, func(response *metadata.CommitResponse, err error) {
		for index, status := range q.client.getStatuses(q.leader.Route, response, err, len(commands)) {
			commands[index].storedTime.Store(getStoredTime(response, index))
			commands[index].status <- status
		}
		q.send(q.finishBatch(takenCount))
	})
}
