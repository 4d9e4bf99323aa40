package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// This file has the rules of protocol version 4, which apply until every node is upgraded, and to old logs. calls.go replaces them.

// minRequestResults is the number of latest results that an eviction keeps. It takes place at twice that number.
// Replicas must agree on the value, so changing it needs a new protocol version.
const minRequestResults = 8192

// sequenceTimeShift leaves 1,024 sequence numbers for each millisecond.
const sequenceTimeShift = 10

// requestLog indexes the shard-local rows with the results of the latest successful commands that had a
// Conditions.request_id. A row's key is the hash of that ID, and its value a sequence number and an Object without parts.
// Sequence numbers increase in log order, and follow the gateways' times, so those of two shards can be compared.
type requestLog struct {
	sequenceByHash map[uint64]uint64
	lastSequence   uint64
}

func scanRequestResults(reader localReader, visit func(hash, sequence uint64, result []byte) error) error {
	return scanLocalRows(reader, requestPrefix, func(hash uint64, value []byte) error {
		sequence, result, err := metadata.DecodeNumbered(value)
		if err != nil {
			return err
		}
		return visit(hash, sequence, result)
	})
}

func loadRequestLog(reader localReader) (requestLog, error) {
	log := requestLog{sequenceByHash: make(map[uint64]uint64)}
	err := scanRequestResults(reader, func(hash, sequence uint64, _ []byte) error {
		log.sequenceByHash[hash], log.lastSequence = sequence, max(log.lastSequence, sequence)
		return nil
	})
	return log, err
}

// findRequestResult returns the version that the request stored, which is empty for a deletion, or nil if the shard
// knows of no success. The record of a current version keeps the ID after the log has evicted it.
// callID may be nil.
func findRequestResult(reader journal.Reader, key, requestID, callID []byte) (*metadata.Object, error) {
	current, err := getRecord[metadata.Object](reader, metadata.MainTable, key)
	if err != nil {
		return nil, err
	}
	value, found, err := reader.GetLocal(encodeLocalKey(requestPrefix, xxhash.Sum64(requestID)))
	if err != nil {
		return nil, err
	}
	if found {
		result := &metadata.Object{}
		_, encoded, err := metadata.DecodeNumbered(value)
		if err = cmp.Or(err, metadata.DecodeRecord(encoded, result)); err != nil || bytes.Equal(result.RequestId, requestID) {
			return result, err
		}
	}
	if current != nil && (bytes.Equal(current.RequestId, requestID) || len(callID) > 0 && bytes.Equal(current.RequestId, callID)) {
		return summarizeResult(current, requestID), nil
	}
	return nil, nil
}

// summarizeResult returns what the response to a write shows of version, which may be nil.
func summarizeResult(version *metadata.Object, requestID []byte) *metadata.Object {
	result := &metadata.Object{
		Size: version.GetSize(), Md5: version.GetMd5(), PartCount: version.GetPartCount(), ModifiedTime: version.GetModifiedTime(),
		Checksum: version.GetChecksum(), RequestId: requestID, Encryption: version.GetEncryption(),
	}
	if version.GetVersionSequence() > 0 {
		result.WriteId, result.HasVersionId, result.VersionSequence = version.WriteId, version.HasVersionId, version.VersionSequence
	}
	return result
}

// applyRequest applies a command with a request ID, unless it is the retry of a request that has succeeded.
func (s *Machine) applyRequest(batch journal.Batch, operation *operation, command *metadata.Command) (metadata.Status, error) {
	requestID := command.Conditions.RequestId
	if command.Conditions.IsRetry {
		if result, err := findRequestResult(batch, command.Key, requestID, nil); err != nil || result != nil {
			return metadata.Status_STATUS_OK, err
		}
	}
	if status, err := s.applyOperation(batch, operation, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	version, err := s.findAddedVersion(batch, command)
	if err != nil {
		return 0, err
	}
	result := metadata.EncodeRecord(summarizeResult(version, requestID))
	if err := s.requests.setResult(batch, xxhash.Sum64(requestID), s.requests.getNextSequence(command.GatewayTime), result); err != nil {
		return 0, err
	}
	return metadata.Status_STATUS_OK, s.requests.evictIfFull(batch)
}

func (l *requestLog) getNextSequence(gatewayTime int64) uint64 {
	return max(l.lastSequence+1, uint64(max(gatewayTime, 0))<<sequenceTimeShift)
}

func (l *requestLog) setResult(batch journal.Batch, hash, sequence uint64, result []byte) error {
	l.sequenceByHash[hash], l.lastSequence = sequence, max(l.lastSequence, sequence)
	return batch.SetLocal(encodeLocalKey(requestPrefix, hash), metadata.EncodeNumbered(sequence, result))
}

func (l *requestLog) evictIfFull(batch journal.Batch) error {
	if len(l.sequenceByHash) <= 2*minRequestResults {
		return nil
	}
	hashes := slices.SortedFunc(maps.Keys(l.sequenceByHash), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(l.sequenceByHash[b], l.sequenceByHash[a]), cmp.Compare(a, b))
	})
	for _, hash := range hashes[minRequestResults:] {
		delete(l.sequenceByHash, hash)
		if err := batch.DeleteLocal(encodeLocalKey(requestPrefix, hash)); err != nil {
			return err
		}
	}
	return nil
}

// merge adds the results of the absorbed shard.
func (l *requestLog) merge(batch journal.Batch, right localReader) error {
	err := scanRequestResults(right, func(hash, sequence uint64, result []byte) error {
		if sequence <= l.sequenceByHash[hash] {
			return nil
		}
		return l.setResult(batch, hash, sequence, result)
	})
	if err != nil {
		return err
	}
	return l.evictIfFull(batch)
}
