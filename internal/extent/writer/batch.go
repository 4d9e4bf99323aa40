package writer

import (
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
)

// batch is the requests of one append, and their frames.
type batch struct {
	requests []*appendRequest
	// data is from bufferPool, and nil once the batch has a result.
	data             *[]byte
	descriptionBytes int
	// stampedFor is the append whose location the frame headers in data are bound to.
	stampedFor *sentAppend
}

func encodeBatch(requests []*appendRequest) *batch {
	encoded := &batch{requests: requests, data: bufferPool.Get().(*[]byte)}
	data := (*encoded.data)[:0]
	for _, request := range requests {
		data = extent.AppendFrame(data, &request.owner, request.start, request.blocks)
		encoded.descriptionBytes += request.getDescriptionSize()
	}
	*encoded.data = extent.PadBatch(data)
	return encoded
}

func (b *batch) hasWaitingCaller() bool {
	return slices.ContainsFunc(b.requests, func(request *appendRequest) bool { return !request.isComplete.Load() })
}

func (b *batch) hasResult() bool { return b.data == nil }

func (b *batch) releaseMemory() {
	bufferPool.Put(b.data)
	b.data, b.requests = nil, nil
}

// stampData returns the bytes of the append, which are valid until the next call for the same batch.
func (s *sentAppend) stampData() []byte {
	if s.batch.stampedFor != s {
		s.batch.stampedFor = s
		extent.StampBatch(*s.batch.data, extent.ID(s.attempt.target.row.Id), s.offset)
	}
	return *s.batch.data
}
