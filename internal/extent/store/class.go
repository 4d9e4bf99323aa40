package store

import (
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

// maxSmallTransferSize holds the largest small object with its framing.
const maxSmallTransferSize = extent.MaxSmallSize + extent.Alignment

// getAppendClass ranks a compaction that frees space like the client writes that it must keep up with.
func getAppendClass(request *extent.AppendRequest) flow.Class {
	switch {
	case request.Background && !request.SkipThrottle:
		return flow.ClassBackground
	case request.Background || !request.KeepInMemory && len(request.Data) > maxSmallTransferSize:
		return flow.ClassLarge
	default:
		return flow.ClassSmallWrite
	}
}

func getReadClass(length int, isLarge bool) flow.Class {
	if isLarge || length > maxSmallTransferSize {
		return flow.ClassLarge
	}
	return flow.ClassSmallRead
}
