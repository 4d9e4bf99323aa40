package state

import (
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// moveLocatedSegments reads only the row that each move names, however many the key has. A frame has one reference, so
// a move that finds it there is complete. STATUS_CONFLICT means that some frame has left its row, and the others have moved.
func (s *Machine) moveLocatedSegments(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	movesByRow := make(map[string][]*metadata.SegmentMove)
	var locators []metadata.RowLocator
	for _, move := range command.Moves {
		locator := metadata.RowLocator(move.Row)
		if !locator.IsValid() || !keys.GetRowSpan(command.Key).Contains(locator.GetKey(command.Key)) {
			return metadata.Status_STATUS_INVALID_REQUEST, nil
		}
		if movesByRow[string(locator)] = append(movesByRow[string(locator)], move); len(movesByRow[string(locator)]) == 1 {
			locators = append(locators, locator)
		}
	}
	s.uploads.remove(command)
	status := metadata.Status_STATUS_OK
	for _, locator := range locators {
		rowKey, moves, movedCount := locator.GetKey(command.Key), movesByRow[string(locator)], 0
		part, err := getRecord[metadata.Part](batch, locator.GetTable(), rowKey)
		if err != nil {
			return 0, err
		}
		if part != nil {
			movedCount = applyMoves(part, moves)
		}
		if movedCount > 0 {
			if err := batch.Set(locator.GetTable(), rowKey, metadata.EncodeRecord(part)); err != nil {
				return 0, err
			}
		}
		if movedCount > 0 && locator.GetTable() == metadata.ContentTable {
			if err := moveCopiedSegments(batch, command.Key, moves); err != nil {
				return 0, err
			}
		}
		if movedCount < len(moves) && !failpoint.IsEnabled("ignore-frame-outside-its-row") {
			status = metadata.Status_STATUS_CONFLICT
		}
	}
	return status, nil
}
