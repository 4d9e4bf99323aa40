package restore

import (
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/sigv4"
)

const (
	maxAttempts    = 10
	attemptTimeout = 30 * time.Second
	// maxResponseSize exceeds a page of the longest keys with their metadata.
	maxResponseSize = 16 << 20
)

// responseError is an S3 error that a retry would not change.
type responseError struct {
	status        int
	Code, Message string
}

func (e *responseError) Error() string { return fmt.Sprintf("%d %s: %s", e.status, e.Code, e.Message) }

// client sends S3 requests without a body to one bucket. It is safe for concurrent use.
type client struct {
	config       *Config
	signer       *sigv4.Signer
	transport    *http.Transport
	requestCount atomic.Uint64
}

func newClient(config *Config) *client {
	return &client{
		config: config, signer: sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region),
		transport: &http.Transport{MaxIdleConnsPerHost: config.Concurrency + 1},
	}
}

// send returns the body of a successful response. It numbers the attempts as the AWS SDKs do, so the retry of a conditional
// write that has succeeded succeeds too. query must be sorted by name.
func (c *client) send(ctx context.Context, method, key string, query []sigv4.Field, headers ...sigv4.Field) ([]byte, error) {
	invocationID, backoff := rand.Text(), flow.Backoff{Min: 50 * time.Millisecond, Max: 5 * time.Second}
	for attempt, delay := 1, backoff.Min; ; attempt, delay = attempt+1, backoff.GetNextDelay(delay) {
		body, err := c.sendOnce(ctx, sigv4.Request{
			Method: method, Path: escapePath("/" + c.config.Bucket + "/" + key), Query: query,
			Headers: slices.Concat(headers, []sigv4.Field{
				{Name: "amz-sdk-invocation-id", Value: invocationID}, {Name: "amz-sdk-request", Value: fmt.Sprint("attempt=", attempt)},
			}),
		})
		failure, isResponse := errors.AsType[*responseError](err)
		if err == nil || isResponse && failure.status < http.StatusInternalServerError || attempt == maxAttempts || !clock.Sleep(ctx, delay) {
			return body, err
		}
	}
}

func escapePath(path string) string { return string(sigv4.AppendEscapedPath(nil, path)) }

func (c *client) sendOnce(ctx context.Context, signed sigv4.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	endpoint := c.config.Endpoints[c.requestCount.Add(1)%uint64(len(c.config.Endpoints))]
	target, separator := []byte(strings.TrimSuffix(endpoint, "/")+signed.Path), byte('?')
	for _, parameter := range signed.Query {
		target, separator = sigv4.AppendEscaped(append(append(append(target, separator), parameter.Name...), '='), parameter.Value), '&'
	}
	request, err := http.NewRequestWithContext(ctx, signed.Method, string(target), nil)
	if err != nil {
		return nil, err
	}
	signed.Headers = append(signed.Headers, sigv4.Field{Name: "host", Value: request.Host},
		sigv4.Field{Name: "x-amz-content-sha256", Value: sigv4.UnsignedPayload}, sigv4.Field{Name: "x-amz-date", Value: time.Now().UTC().Format(sigv4.TimeFormat)})
	if c.config.SessionToken != "" {
		signed.Headers = append(signed.Headers, sigv4.Field{Name: "x-amz-security-token", Value: c.config.SessionToken})
	}
	slices.SortFunc(signed.Headers, func(left, right sigv4.Field) int { return strings.Compare(left.Name, right.Name) })
	for _, header := range signed.Headers {
		request.Header.Set(header.Name, header.Value)
	}
	request.Header.Set("Authorization", string(c.signer.AppendAuthorization(nil, &signed)))

	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", endpoint, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return body, err
	}
	failure := &responseError{status: response.StatusCode}
	_ = xml.Unmarshal(body, failure) // A proxy's response has only its status.
	return nil, failure
}

// readDocument decodes the response to a GET of the bucket.
func (c *client) readDocument(ctx context.Context, query []sigv4.Field, document any) error {
	body, err := c.send(ctx, http.MethodGet, "", query)
	if err != nil {
		return err
	}
	return xml.Unmarshal(body, document)
}
