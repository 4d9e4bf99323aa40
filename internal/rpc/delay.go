package rpc

import (
	"bytes"
	"net"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

// delayLineLength bounds the writes that one connection holds back.
const delayLineLength = 256

type delayedWrite struct {
	data []byte
	due  time.Time
}

// SetDelays injects latency: what is sent to each address in delays leaves that much later, in order.
// It replaces the earlier delays. delays must not be modified afterwards.
func (t *Transport) SetDelays(delays map[string]time.Duration) { t.delays.Store(&delays) }

// getDelay returns the injected latency, which is 0 until the handshake has named the peer.
func (s *socket) getDelay() time.Duration {
	if delays, address := s.owner.transport.delays.Load(), s.peerAddress.Load(); delays != nil && address != nil {
		return (*delays)[*address]
	}
	return 0
}

// writeLater takes ownership of output. Once it has been called, every write must use it to keep the order.
func (s *socket) writeLater(data []byte, delay time.Duration) error {
	if s.delayLine == nil {
		s.delayLine = make(chan delayedWrite, delayLineLength)
		s.owner.transport.goroutines.Go(s.runDelayLine)
	}
	// A pooled buffer is far larger than most writes, and each peer would hold hundreds of them.
	select {
	case s.delayLine <- delayedWrite{bytes.Clone(data), time.Now().Add(delay)}:
		return nil
	case <-s.owner.ctx.Done():
		return net.ErrClosed
	}
}

func (s *socket) runDelayLine() {
	for ctx := s.owner.ctx; ctx.Err() == nil; {
		select {
		case write := <-s.delayLine:
			if remaining := time.Until(write.due); remaining > 0 {
				clock.Sleep(ctx, remaining)
			}
			if err := s.write(write.data); err != nil {
				s.owner.close(err)
			}
		case <-ctx.Done():
		}
	}
}
