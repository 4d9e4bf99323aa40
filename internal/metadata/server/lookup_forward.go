package server

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// A voter that lacks the block of a one-way lookup sends its response through a node that stores the block. The
// gateway checks the response's proof against the time of its request, so the extra hop is only a network delay.

const forwardedBlockSlotCount = 1 << 16

// forwardedBlockTable is a direct-mapped set of the blocks whose lookups this node forwarded recently.
type forwardedBlockTable [forwardedBlockSlotCount]atomic.Uint64

// addBlock reports whether block was absent.
func (t *forwardedBlockTable) addBlock(block missingBlock) bool {
	hash := xxhash.Sum64(block.part.WriteId) + uint64(block.result.BlockIndex)
	return t[hash%forwardedBlockSlotCount].Swap(hash) != hash
}

func (s *lookupServer) serveOneWay(peer rpc.Peer, request *metadata.LookupRequest, _ func(*rpc.Empty, error)) {
	s.serve(peer, request, func(response *metadata.LookupResponse, err error) {
		delivery := &metadata.LookupDelivery{Id: request.DeliveryId, Response: response}
		if err != nil {
			delivery.Error = err.Error()
		}
		s.sendDelivery(peer.Address, delivery)
	})
}

// sendDelivery ignores a failure, because the gateway hedges a lookup that has no answer.
func (s *lookupServer) sendDelivery(address string, delivery *metadata.LookupDelivery) {
	_ = metadata.DeliverLookupMethod.Send(s.server.transport, address, delivery)
}

// forwardResponse reports whether another node now has to deliver response. It declines the second lookup of a block,
// so that a fetch caches the block here.
func (l *lookup) forwardResponse(response *metadata.LookupResponse, missing []missingBlock) bool {
	if l.request.DeliveryId == 0 || len(response.Results) != 1 || len(missing) != 1 {
		return false
	}
	block := missing[0]
	disk, node := (*l.blocks.Load()).ChooseReplica(block.part.Segments, block.result.BlockIndex, block.age)
	if node.GetProtocolVersion() < metadata.ForwardingVersion || node.Id == l.proof.Arrival.NodeId || !l.forwardedBlocks.addBlock(block) {
		return false
	}
	return metadata.ForwardLookupMethod.Send(l.server.transport, node.Address, &metadata.LookupForward{
		GatewayAddress: l.peer.Address, Disk: disk, Delivery: &metadata.LookupDelivery{Id: l.request.DeliveryId, Response: response},
	}) == nil
}

// serveForward delivers the response even without its block. The read queue of the disk bounds the forwards that wait.
func (s *lookupServer) serveForward(_ rpc.Peer, forward *metadata.LookupForward, _ func(*rpc.Empty, error)) {
	source, results := s.blocks.Load(), forward.Delivery.GetResponse().GetResults()
	var object metadata.Object
	if source == nil || len(results) != 1 || metadata.DecodeRecord(results[0].Record, &object) != nil || len(object.Parts) != 1 {
		s.sendDelivery(forward.GatewayAddress, forward.Delivery)
		return
	}
	part := object.Parts[0]
	(*source).ReadLocalBlock(forward.Disk, extent.WriteID(part.WriteId), part.Segments, results[0].BlockIndex, func(block []byte) {
		results[0].Block = block
		s.sendDelivery(forward.GatewayAddress, forward.Delivery)
	})
}
