package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// throttledConn writes bytesPerSecond bytes each second, or without a limit if that is 0.
type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c *throttledConn) Write(data []byte) (int, error) {
	if c.bytesPerSecond == 0 {
		return c.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, c.bytesPerSecond) {
		time.Sleep(time.Second)
		if _, err := c.Conn.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestReadOfLargeTLSRecordsTimesOutOnlyWithoutProgress(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	clientConfig := source.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName, clientConfig.DynamicRecordSizingDisabled = "example.com", true
	for bytesPerSecond, expected := range map[int]error{100: os.ErrDeadlineExceeded, 150: nil, 400: nil} {
		synctest.Test(t, func(t *testing.T) {
			serverConn, clientConn := net.Pipe()
			defer serverConn.Close()
			body := make([]byte, 3*maxRecordSize)
			go func() {
				link := &throttledConn{Conn: clientConn}
				if client := tls.Client(link, clientConfig); client.Handshake() == nil {
					link.bytesPerSecond = bytesPerSecond
					_, _ = client.Write(body)
				}
			}()
			socket := &newConnection(NewServer(Config{TLS: source.TLS}), serverConn, nil).socket
			require.NoError(t, socket.conn.(*tls.Conn).Handshake())
			_, err := io.ReadFull(socket, make([]byte, len(body)))
			require.NoError(t, clientConn.Close())
			time.Sleep(time.Second) // The client's write ends.
			require.ErrorIs(t, err, expected, bytesPerSecond)
		})
	}
}

// pausingConn returns from its next read after a pause of the process.
type pausingConn struct {
	net.Conn
	pause time.Duration
	// readsBeforePause selects whether that read returns input, or starts after its deadline.
	readsBeforePause bool
}

func (c *pausingConn) Read(buffer []byte) (int, error) {
	pause := c.pause
	if c.pause = 0; c.readsBeforePause {
		defer time.Sleep(pause)
	} else {
		time.Sleep(pause)
	}
	return c.Conn.Read(buffer)
}

func TestPauseOfTheServerDoesNotTimeOutAClientThatKeptSending(t *testing.T) {
	for _, readsBeforePause := range []bool{false, true} {
		for bytesPerSecond, expected := range map[int]error{100: os.ErrDeadlineExceeded, 0: nil} {
			synctest.Test(t, func(t *testing.T) {
				serverConn, clientConn := net.Pipe()
				body := make([]byte, 3*progressSize)
				go func() { _, _ = (&throttledConn{clientConn, bytesPerSecond}).Write(body) }()
				paused := &pausingConn{Conn: serverConn, readsBeforePause: readsBeforePause}
				socket := &newConnection(NewServer(Config{}), paused, nil).socket
				var err error
				for range len(body) / progressSize {
					paused.pause = 2 * socket.config.ProgressTimeout
					if _, err = io.CopyN(io.Discard, iotest.OneByteReader(socket), progressSize); err != nil {
						break
					}
				}
				require.NoError(t, serverConn.Close())
				time.Sleep(time.Second) // The client's write ends.
				require.ErrorIs(t, err, expected, "readsBeforePause=%t, bytesPerSecond=%d", readsBeforePause, bytesPerSecond)
			})
		}
	}
}
