package reader

import (
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// ChooseReplica returns the disk that FetchRange would ask first for the block at blockIndex, and its node.
// The node is nil if none is known.
func (r *Reader) ChooseReplica(segments []*extent.Segment, blockIndex int64, age time.Duration) (topology.DiskID, *topology.Node) {
	blocks, err := planFetch(extent.WriteID{}, segments, blockIndex, (blockIndex+1)*extent.BlockSize)
	if err != nil {
		return 0, nil
	}
	blocks.isNew = age < asyncReplicaLag
	_, preferred := r.findReplicas(blocks)
	ranked, _ := r.rankReplicas(preferred, blocks.segment, time.Now())
	if len(ranked) == 0 {
		return 0, nil
	}
	_, node := r.config.View.Snapshot().FindDisk(ranked[0])
	return ranked[0], node
}

// ReadLocalBlock reads the block at blockIndex from disk, which belongs to this node, and does not block. consume runs
// once, with the verified block (I11) or nil. It must neither block nor retain the block.
func (r *Reader) ReadLocalBlock(disk topology.DiskID, writeID extent.WriteID, segments []*extent.Segment, blockIndex int64, consume func(block []byte)) {
	blocks, err := planFetch(writeID, segments, blockIndex, (blockIndex+1)*extent.BlockSize)
	if err != nil {
		consume(nil)
		return
	}
	request := blocks.newReadRequest()
	request.Disk = disk
	r.config.ReadLocalRange(request, func(response *extent.ReplicaResponse, err error) {
		var verified [1][]byte
		switch {
		case extent.CheckStatus(disk, response.GetStatus(), err) != nil:
		case failpoint.IsEnabled("forward-unverified-block"):
			verified[0] = response.Data[:len(response.Data)-extent.ChecksumSize]
		default:
			r.verifyBlocks(blocks, readResult{disk: disk, data: response.Data}, verified[:])
		}
		consume(verified[0])
	})
}
