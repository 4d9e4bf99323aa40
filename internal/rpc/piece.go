package rpc

import "encoding/binary"

// A shared connection carries pieces. A piece is a header and the next bytes of one channel, regardless of
// the boundaries of frames. The header is little-endian:
//
//	length (2) | index of the receiving channel (1) | flags (1)
const pieceHeaderBytes = 4

const (
	// maxPieceBytes is the most that one channel sends before every other channel may send.
	maxPieceBytes = 16 << 10
	// flagAcknowledgment means that the sender has received bytes from a client since its previous piece.
	flagAcknowledgment = 1
)

func getChannelIndex(class Class, isServer bool) uint8 {
	if isServer {
		return 2*uint8(class) + 1
	}
	return 2 * uint8(class)
}

func appendPiece(buffer []byte, channelIndex, flags uint8, data []byte) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(data)))
	return append(append(buffer, channelIndex, flags), data...)
}

func decodePieceHeader(header [pieceHeaderBytes]byte) (length int64, channelIndex int, flags uint8) {
	return int64(binary.LittleEndian.Uint16(header[:])), int(header[2]), header[3]
}
