package metadata

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// CommandVersion is the Command.protocol_version that a client sends. Every peer has it.
const CommandVersion = 3

// TimeFloorVersion is the protocol version from which a shard keeps the time of every deleted version, however far
// ahead, and passes it on to the next bucket of the same name.
const TimeFloorVersion = 3

// BoundedMoveVersion is the protocol version from which OPERATION_MOVE_SEGMENTS reads a bounded number of part rows.
const BoundedMoveVersion = 3

// commandsField is the number of CommandBatch.commands.
const commandsField = 5

// AppendCommand adds command to an encoded CommandBatch.
func AppendCommand(batch []byte, command *Command) []byte {
	size := command.SizeVT()
	batch = slices.Grow(batch, protowire.SizeTag(commandsField)+protowire.SizeBytes(size))
	batch = protowire.AppendVarint(protowire.AppendTag(batch, commandsField, protowire.BytesType), uint64(size))
	return AppendMessage(batch, command, size)
}

func DecodeCommandBatch(encoded []byte) (*CommandBatch, error) {
	commands := &CommandBatch{}
	if err := commands.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode command batch: %w", err)
	}
	if commands.FormatVersion != FormatVersion || len(commands.Commands) == 0 && commands.WitnessGroups == nil {
		return nil, fmt.Errorf("command batch has format version %d and %d commands, expected version %d and at least 1",
			commands.FormatVersion, len(commands.Commands), FormatVersion)
	}
	return commands, nil
}

// Decode replaces the content of c, which then aliases encoded.
func (c *Command) Decode(encoded []byte) error {
	*c = Command{}
	if err := c.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode command: %w", err)
	}
	return nil
}

// VisitCommands visits the commands of an encoded CommandBatch. Each is valid only during its visit.
func VisitCommands(encoded []byte, visit func(*Command) error) error {
	batch, err := DecodeCommandBatch(encoded)
	if err != nil {
		return err
	}
	command := &Command{}
	for _, encodedCommand := range batch.Commands {
		if err := command.Decode(encodedCommand); err != nil {
			return err
		}
		if err := visit(command); err != nil {
			return err
		}
	}
	return nil
}

// HashObjectKey returns the identity of a routing key in the lease tables.
func HashObjectKey(objectKey []byte) (uint64, bool) {
	bucketID, isObjectKey := keys.GetBucketID(objectKey)
	if !isObjectKey {
		return 0, false
	}
	return coherence.HashKey(bucketID, ViewAsString(keys.DecodeObject(objectKey))), true
}

// IsBefore reports whether t precedes unixMilliseconds or epoch.
func (t *ActivityTime) IsBefore(unixMilliseconds int64, epoch uint32) bool {
	return t.UnixMilliseconds < unixMilliseconds || t.Epoch < epoch
}

// GetExtentIDs returns the Command.extent_ids for a write that references parts.
func GetExtentIDs(parts ...*Part) (ids []uint64) {
	for _, part := range parts {
		for _, segment := range part.Segments {
			ids = append(ids, segment.ExtentId)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
