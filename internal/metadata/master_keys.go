package metadata

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/journal"
)

// The numbers of Object.size, of the field encryption in Object and Upload, and of Encryption.master_key_id.
const (
	objectSizeField  = 1
	encryptionField  = 48
	masterKeyIDField = 1
)

// MasterKeyTables has the tables whose rows can name a master key. A part has that of its upload or version.
var MasterKeyTables = [...]journal.Table{MainTable, UploadTable, VersionTable}

// FindField returns the bytes of an encoded message from the value of a field on, or nil if it is absent or the message is malformed.
func FindField(message []byte, field protowire.Number) []byte {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		if number == field {
			return message[protowire.SizeTag(number):]
		}
		message = message[size:]
	}
	return nil
}

// FindNeededMasterKey returns the ID of the master key that a row of one of MasterKeyTables needs, or 0. An empty version needs none.
func FindNeededMasterKey(table journal.Table, value []byte) uint64 {
	record, _ := StripFormatVersion(value)
	encryption, _ := protowire.ConsumeBytes(FindField(record, encryptionField))
	if encryption == nil || table != UploadTable && FindField(record, objectSizeField) == nil {
		return 0
	}
	id, _ := protowire.ConsumeFixed64(FindField(encryption, masterKeyIDField))
	return id
}
