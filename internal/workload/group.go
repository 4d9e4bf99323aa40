package workload

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	groupProtocolVersion = 3
	// joinTimeout bounds the wait for another client to listen.
	joinTimeout      = 2 * time.Minute
	maxMessageSize   = 256 * mebibyte
	tokenHeader      = "Tyto-Bench-Token"
	gatherPath       = "/gather"
	crossCheckPath   = "/cross-check"
	leaveTimeout     = 5 * time.Second
	livenessInterval = 2 * time.Second
)

// clientGroup connects the processes that share a run. Each is started with the same options and
// listens on its own address. They exchange results and observations, never commands. The methods
// that the Runner calls in every run accept a nil receiver, which is a group of one.
type clientGroup struct {
	run *Runner
	// token proves that a client has the same secret key and options.
	token  string
	server *http.Server
	client *http.Client
	// round counts this client's calls of gather.
	round int

	// mutex guards rounds, which only client 0 uses.
	mutex  sync.Mutex
	rounds map[int]*gatherRound
	// broken is closed when a client has left in the middle of the run.
	broken    chan struct{}
	breakOnce sync.Once

	crossChecker
}

type gatherRequest struct {
	Round, ClientIndex int
	Value              []byte
}

type gatherRound struct {
	values   [][]byte
	complete chan struct{}
	count    int
}

// joinClientGroup waits for all clients, and returns the run ID that client 0 proposed.
func joinClientGroup(ctx context.Context, r *Runner, proposedRunID string) (*clientGroup, string, error) {
	c := &r.config
	listener, err := net.Listen("tcp", c.Clients[c.ClientIndex])
	if err != nil {
		return nil, "", fmt.Errorf("listen for the other clients: %w", err)
	}
	mac := hmac.New(sha256.New, []byte(c.SecretKey))
	fmt.Fprintln(mac, groupProtocolVersion, c.Clients, c.Endpoints, c.Bucket, c.Workload, c.Sizes, c.Mix, c.Multipart, c.Objects, c.Connections)
	fmt.Fprintln(mac, c.MetricsURLs, c.HostMetricsURLs, c.Limits, c.TrialDuration, c.SettleTimeout, c.SearchPrecision, c.PartitionInterval)
	g := &clientGroup{
		run: r, token: fmt.Sprintf("%x", mac.Sum(nil)), client: &http.Client{Transport: &http.Transport{}},
		rounds: map[int]*gatherRound{}, broken: make(chan struct{}),
	}
	mux := http.NewServeMux()
	handle(g, mux, gatherPath, g.serveGather)
	handle(g, mux, crossCheckPath, g.serveCrossCheck)
	g.initializeCrossChecker()
	g.server = &http.Server{Handler: mux, ReadHeaderTimeout: DefaultTimeout}
	go g.server.Serve(listener) //nolint:errcheck // It returns when close stops the server.

	r.printProgress("waiting for %d clients", len(c.Clients))
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	runIDs, err := gather(joinContext, g, proposedRunID)
	for isDialError(err) && sleep(joinContext, retryDelay) {
		g.round = 0
		runIDs, err = gather(joinContext, g, proposedRunID)
	}
	if err != nil {
		g.close()
		return nil, "", err
	}
	g.remoteSpaces = newKeySpaces(runIDs[0], g.getFollowedIndex(), true, r.definition)
	if c.ClientIndex == 0 {
		g.watchClients()
	}
	return g, runIDs[0], nil
}

func isDialError(err error) bool {
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && operation.Op == "dial"
}

// watchClients ends every wait of client 0 when another client stops listening. The others notice the
// loss of client 0 by themselves, because their requests fail.
func (g *clientGroup) watchClients() {
	for _, address := range g.run.config.Clients[1:] {
		g.goroutines.Go(func() {
			dialer := net.Dialer{Timeout: joinTimeout}
			for sleep(g.ctx, livenessInterval) {
				socket, err := dialer.DialContext(g.ctx, "tcp", address)
				if err != nil {
					g.breakOnce.Do(func() { close(g.broken) })
					return
				}
				socket.Close()
			}
		})
	}
}

// close lets the replies to the last gather reach the other clients.
func (g *clientGroup) close() {
	g.cancel()
	g.goroutines.Wait()
	g.breakOnce.Do(func() { close(g.broken) })
	g.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if g.server.Shutdown(ctx) != nil {
		g.server.Close()
	}
}

func handle[Request, Response any](g *clientGroup, mux *http.ServeMux, path string, serve func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		if !hmac.Equal([]byte(httpRequest.Header.Get(tokenHeader)), []byte(g.token)) {
			http.Error(writer, "the secret key, the options or the version differ between the clients", http.StatusForbidden)
			return
		}
		var request Request
		var response Response
		err := gob.NewDecoder(io.LimitReader(httpRequest.Body, maxMessageSize)).Decode(&request)
		if err == nil {
			response, err = serve(httpRequest.Context(), request)
		}
		if err == nil {
			err = gob.NewEncoder(writer).Encode(response)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	})
}

func (g *clientGroup) call(ctx context.Context, clientIndex int, path string, request, response any) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.run.config.Clients[clientIndex]+path, &body)
	if err != nil {
		return err
	}
	httpRequest.Header.Set(tokenHeader, g.token)
	httpResponse, err := g.client.Do(httpRequest)
	if err != nil {
		return fmt.Errorf("client %d: %w", clientIndex, err)
	}
	defer httpResponse.Body.Close()
	content, err := io.ReadAll(io.LimitReader(httpResponse.Body, maxMessageSize))
	if err != nil {
		return fmt.Errorf("client %d: %w", clientIndex, err)
	}
	if httpResponse.StatusCode != http.StatusOK {
		return fmt.Errorf("client %d: %s", clientIndex, bytes.TrimSpace(content))
	}
	return gob.NewDecoder(bytes.NewReader(content)).Decode(response)
}

func (g *clientGroup) serveGather(ctx context.Context, request gatherRequest) ([][]byte, error) {
	clientCount := len(g.run.config.Clients)
	g.mutex.Lock()
	round := g.rounds[request.Round]
	if round == nil {
		round = &gatherRound{values: make([][]byte, clientCount), complete: make(chan struct{})}
		g.rounds[request.Round] = round
	}
	isValid := request.ClientIndex >= 0 && request.ClientIndex < clientCount && round.values[request.ClientIndex] == nil
	if isValid {
		round.values[request.ClientIndex] = request.Value
		if round.count++; round.count == clientCount {
			close(round.complete)
		}
	}
	g.mutex.Unlock()
	if !isValid {
		return nil, fmt.Errorf("client index %d is out of range or used twice", request.ClientIndex)
	}
	select {
	case <-round.complete:
	case <-g.broken:
	case <-ctx.Done():
	}
	select {
	case <-round.complete:
		return round.values, nil
	default:
		return nil, errors.New("a client left before the end of the run")
	}
}

// gather waits until every client has called it, and returns their values by client index. With an
// error, it returns only the caller's value.
func gather[T any](ctx context.Context, g *clientGroup, own T) ([]T, error) {
	if g == nil {
		return []T{own}, nil
	}
	var encoded bytes.Buffer
	var replies [][]byte
	err := gob.NewEncoder(&encoded).Encode(own)
	if g.round++; err == nil {
		err = g.call(ctx, 0, gatherPath, gatherRequest{g.round, g.run.config.ClientIndex, encoded.Bytes()}, &replies)
	}
	values := make([]T, len(replies))
	for index := 0; index < len(replies) && err == nil; index++ {
		err = gob.NewDecoder(bytes.NewReader(replies[index])).Decode(&values[index])
	}
	if err != nil {
		return []T{own}, err
	}
	return values, nil
}

func (g *clientGroup) waitForAll(ctx context.Context) error {
	_, err := gather(ctx, g, true)
	return err
}
