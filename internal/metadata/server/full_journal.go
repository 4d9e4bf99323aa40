package server

import (
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/state"
)

// growingOperations add to the records at a client's request. A completion is not among them, because it replaces the rows of its parts.
var growingOperations = []metadata.Operation{
	metadata.Operation_OPERATION_PUT_OBJECT, metadata.Operation_OPERATION_SET_TAGS, metadata.Operation_OPERATION_SET_ATTRIBUTES,
	metadata.Operation_OPERATION_CREATE_UPLOAD, metadata.Operation_OPERATION_PUT_PART, metadata.Operation_OPERATION_PUT_LONG_PART,
}

// proposeWithoutGrowth answers the growingOperations of encoded with STATUS_JOURNAL_FULL, and proposes its other commands.
// A gateway batches the deletions of one client with the PUTs of another, so a refusal of the whole batch would starve them.
func (s *Server) proposeWithoutGrowth(replica *journal.Replica, term uint64, encoded []byte, finish func(any, error)) {
	batch, err := metadata.DecodeCommandBatch(encoded)
	if err != nil {
		finish(nil, err)
		return
	}
	commands := batch.Commands
	batch.Commands = nil
	var proposedIndexes []int
	for index, encodedCommand := range commands {
		command := &metadata.Command{}
		if err := command.Decode(encodedCommand); err != nil {
			finish(nil, err)
			return
		}
		if !slices.Contains(growingOperations, command.Operation) {
			batch.Commands = append(batch.Commands, encodedCommand)
			proposedIndexes = append(proposedIndexes, index)
		}
	}
	statuses := slices.Repeat([]metadata.Status{metadata.Status_STATUS_JOURNAL_FULL}, len(commands))
	if len(proposedIndexes) == 0 {
		finish(&metadata.CommitResponse{Statuses: statuses}, nil)
		return
	}
	encoded, err = batch.MarshalVT()
	if err != nil {
		finish(nil, err)
		return
	}
	summary, err := state.InspectBatch(encoded)
	if err != nil {
		finish(nil, err)
		return
	}
	s.gate.propose(replica, term, summary.KeyHashes, encoded, func(result any, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		response := result.(*metadata.CommitResponse).CloneVT()
		response.Statuses = scatterValues(response.Statuses, proposedIndexes, statuses)
		response.StoredTimes = scatterValues(response.StoredTimes, proposedIndexes, make([]int64, len(commands)))
		finish(response, nil)
	})
}

// scatterValues stores each of values in destination at its element of indexes, and returns destination.
func scatterValues[T any](values []T, indexes []int, destination []T) []T {
	for position, value := range values {
		destination[indexes[position]] = value
	}
	return destination
}
