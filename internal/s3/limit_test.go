package s3

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxBufferedBytes is the default budget of payloads, and of documents.
const maxBufferedBytes = 256 << 20

var otherKey = &topology.AccessKey{Id: "other", Secret: "secret"}

func TestOneAccessKeyCannotExhaustRequestsOrDocumentBytes(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	server.keys.Store(otherKey.Id, otherKey)
	document := "<Delete>" + strings.Repeat("<Object><Key>key</Key></Object>", object.MaxPageSize) + "</Delete>"
	for exhausted, capacity := range map[*limit]int64{&server.writeAdmission.demand: maxActiveRequests, &server.documentBytes: maxBufferedBytes} {
		var held []allocation
		for isAcquired := true; isAcquired; {
			var next allocation
			next, isAcquired = exhausted.tryAcquire(unrestrictedKey.Id, capacity/1024, capacity)
			held = append(held, next)
		}
		require.Greater(t, exhausted.used.Load(), capacity*9/10)
		require.Equal(t, "SlowDown", server.send(testRequest{line: "POST /lake?delete", body: document}).code)
		require.Equal(t, http.StatusOK, server.send(testRequest{line: "POST /lake?delete", body: document, key: otherKey}).status)

		for index := range held {
			held[index].release()
		}
		require.Eventually(t, func() bool {
			exhausted.mutex.Lock()
			defer exhausted.mutex.Unlock()
			return exhausted.used.Load() == 0 && len(exhausted.reserveUsage) == 0
		}, testTimeout, time.Millisecond)
	}
}

func TestOneAccessKeyCannotHoldEveryConnection(t *testing.T) {
	const capacity, maxKeyConnections = 32, 29
	server := startServer(t, Config{Objects: &recordingStore{}, GetMaxConnections: func() int { return capacity }})
	server.keys.Store(otherKey.Id, otherKey)
	sendAndKeepOpen := func(conn net.Conn) int {
		_, err := io.WriteString(conn, validRequests["HeadBucket"].encode(t))
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	var connections []net.Conn
	for index := range 2 * capacity {
		connections = append(connections, server.connect())
		require.Equal(t, index < maxKeyConnections, sendAndKeepOpen(connections[index]) == http.StatusOK, "connection %d", index)
	}
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "GET /lake/key", key: otherKey}).status)
	require.Equal(t, http.StatusOK, sendAndKeepOpen(connections[0]), "a connection counts once")

	for _, conn := range connections {
		require.NoError(t, conn.Close())
	}
	require.Eventually(t, func() bool { return server.connections.used.Load() == 0 }, testTimeout, time.Millisecond)
}

func TestUnreadListingsCountAgainstTheDocumentBudget(t *testing.T) {
	store := &recordingStore{}
	for range object.MaxPageSize {
		store.list.Objects = append(store.list.Objects, object.ListEntry{Key: strings.Repeat("&", object.MaxKeyLength)})
	}
	server := startServer(t, Config{Objects: store})
	server.keys.Store(otherKey.Id, otherKey)
	server.documentBytes.used.Add(maxBufferedBytes - maxBufferedBytes/reserveDivisor)

	// A response has 5 MiB, so the key's share of the reserve holds one. The sockets may buffer some responses.
	for attempt, status := 0, ""; status != "HTTP/1.1 503"; attempt++ {
		require.Less(t, attempt, 20, "no listing was refused")
		conn := server.start(validRequests["ListObjectsV2"])
		statusLine := make([]byte, len("HTTP/1.1 503"))
		_, err := io.ReadFull(conn, statusLine)
		require.NoError(t, err)
		status = string(statusLine)
	}
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "GET /lake", key: otherKey}).status)
}

func TestExhaustedMemoryAdmitsOnlyAFewRequests(t *testing.T) {
	memory := flow.NewMemory(flow.MinMemoryLimit, flow.MinCacheBytes)
	server := startServer(t, Config{Objects: &recordingStore{}, Memory: memory})
	memory.ObserveUsage(flow.MinMemoryLimit)
	require.Equal(t, http.StatusOK, server.send(createPut("x")).status)
	server.writeAdmission.demand.used.Add(minActiveRequests)
	require.Equal(t, "SlowDown", server.send(createPut("x")).code)
	memory.ObserveUsage(0)
	require.Equal(t, http.StatusOK, server.send(createPut("x")).status)
}

func TestLowMemoryLimitBoundsTheRequestsInProgress(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}, Memory: flow.NewMemory(flow.MinMemoryLimit, flow.MinCacheBytes)})
	require.Equal(t, http.StatusOK, server.send(createPut("x")).status)
	server.writeAdmission.demand.used.Add(flow.MinMemoryLimit / bytesPerRequestPair)
	require.Equal(t, "SlowDown", server.send(createPut("x")).code)
}
