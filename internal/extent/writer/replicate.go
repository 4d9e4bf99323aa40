package writer

import (
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// sendAppend sends request to each of disks, and returns at once. It overwrites request.Disk, and retains neither
// request nor its data. onResult runs once for each disk, never on the calling goroutine, and must not block.
func (w *Writer) sendAppend(disks []topology.DiskID, request *extent.AppendRequest, class rpc.Class, onResult func(topology.DiskID, error)) {
	for _, disk := range disks {
		request.Disk = disk
		extent.AppendMethod.WithClass(class).Go(w.config.Transport, w.client.FindAddress(disk), request, appendTimeout,
			func(response *extent.ReplicaResponse, err error) {
				onResult(disk, extent.CheckStatus(disk, response.GetStatus(), err))
			})
	}
}
