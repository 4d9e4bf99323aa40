package s3

import (
	"bufio"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestFullGateAnswersSlowDown(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, exhausted := range []*limit{&server.writeAdmission.demand, &server.documentBytes} {
		exhausted.used.Add(maxBufferedBytes)
		actual := server.send(testRequest{line: "POST /lake?delete", body: strings.Repeat(" ", maxUncountedSize+1)})
		require.Equal(t, http.StatusServiceUnavailable, actual.status)
		require.Equal(t, "SlowDown", actual.code)
		require.Empty(t, store.takeCalls())
		require.Equal(t, http.StatusOK, server.send(validRequests["GetObject"]).status)
		store.takeCalls()
		exhausted.release(maxBufferedBytes)
	}
}

// fillShardWindow makes a refuse every request for one shard.
func fillShardWindow(a *admissionController, id topology.ShardID) {
	a.overload.busyLoad = -1
	a.shards[id] = &shardLoad{windows: map[string]*loadWindow{unrestrictedKey.Id: {enforcedUntil: time.Now().Add(time.Hour)}}}
}

func TestRefusedSmallPutKeepsItsConnection(t *testing.T) {
	t.Parallel()
	for _, headers := range [][]string{nil, {"expect: 100-continue"}} {
		store := &recordingStore{}
		server := startServer(t, Config{Objects: store}, func(s *Server) { fillShardWindow(s.writeAdmission, 0) })
		conn := server.start(createPut(strings.Repeat("x", maxRefusedBodySize)).withHeaders(headers...))
		_, err := io.WriteString(conn, validRequests["GetObject"].encode(t))
		require.NoError(t, err)
		expected, reader := []int{http.StatusServiceUnavailable, http.StatusOK}, bufio.NewReader(conn)
		if headers != nil {
			expected = slices.Insert(expected, 0, http.StatusContinue)
		}
		for _, status := range expected {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, status, response.StatusCode)
		}
		require.Len(t, store.takeCalls(), 1)
	}
}

func TestRequestsCountAgainstTheShardOfTheirKeyOrPrefix(t *testing.T) {
	t.Parallel()
	findShard := func(bucket, key string) topology.ShardID {
		if bucket == "lake" && strings.HasPrefix(key, "hot/") {
			return 1
		}
		return 2
	}
	server := startServer(t, Config{Objects: &recordingStore{}, FindShard: findShard}, func(s *Server) { fillShardWindow(s.readAdmission, 1) })
	for _, line := range []string{"GET /lake/cold/key", "GET /lake?prefix=cold/", "GET /other/hot/key", "PUT /lake/hot/key"} {
		require.Equal(t, http.StatusOK, server.send(testRequest{line: line}).status, line)
	}
	require.Equal(t, "SlowDown", server.send(testRequest{line: "GET /lake?prefix=hot/"}).code)
}

func TestCostFollowsTheSizeOfARequest(t *testing.T) {
	t.Parallel()
	const deletionSize, partSize = 64, 90
	for _, test := range []struct {
		operationName      string
		size, expectedCost int64
	}{
		{"GetObject", httpserver.LengthAbsent, 1},
		{"ListObjectsV2", 0, 4},
		{"PutObject", 16 << 10, 1},
		{"PutObject", 1 << 30, 5},
		{"DeleteObjects", deletionSize, 1},
		{"DeleteObjects", 1000 * deletionSize, 63},
		{"DeleteObjects", httpserver.LengthChunked, maxCost},
		{"CompleteMultipartUpload", 10000 * partSize, maxCost},
	} {
		index := slices.IndexFunc(operations, func(o *operation) bool { return o.name == test.operationName })
		c := &call{operation: operations[index], exchange: &httpserver.Exchange{ContentLength: test.size}}
		require.Equal(t, test.expectedCost, c.estimateCost(), "%+v", test)
	}
}

// fillNodeWindow makes a admit only the requests that fit into its reserve, at whatever speed the test runs.
func fillNodeWindow(a *admissionController) {
	later := time.Now().Add(time.Hour)
	a.overload.markBusy(later)
	a.window.enforcedAt, a.window.enforcedUntil, a.prunedAt = later, later, later
	a.shards[0] = &shardLoad{windows: map[string]*loadWindow{}, latencyRatio: math.MaxFloat32}
}

func TestReserveAdmitsOneCostlyRequestBesideStreamedUploads(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}}, func(s *Server) {
		s.readAdmission, s.writeAdmission = newAdmissionControllers(4 * busyLoadPerThread)
		fillNodeWindow(s.writeAdmission)
	})
	server.startStalledRequests("PUT /lake/key", 2*maxBufferedPayloadSize, 4)
	document := "<Delete>" + strings.Repeat("<Object><Key>key</Key></Object>", object.MaxPageSize) + "</Delete>"
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "POST /lake?delete", body: document}).status)
}

func TestUnansweredRequestGetsSlowDownOnlyWhileTheNodeShedsLoad(t *testing.T) {
	t.Parallel()
	for expected, sheddingTime := range map[string]time.Duration{"SlowDown": time.Hour, "ServiceUnavailable": -time.Hour} {
		server := startServer(t, Config{Objects: &recordingStore{err: object.ErrUnavailable}}, func(s *Server) {
			s.readAdmission.overload.markShedding(time.Now().Add(sheddingTime))
		})
		for _, name := range []string{"GetObject", "PutObject"} {
			require.Equal(t, expected, server.send(validRequests[name]).code, name)
		}
	}
}
