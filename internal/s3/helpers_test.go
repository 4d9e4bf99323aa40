package s3

import (
	"bufio"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/cors"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
	"github.com/tyto-store/tyto/internal/topology"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// recordingStore records each call that would take effect, and returns preset outputs.
type recordingStore struct {
	mutex sync.Mutex
	calls [][]any

	// The fields below are set before the server starts.
	err     error
	get     object.GetOutput
	list    object.ListOutput
	buckets []object.Bucket
}

func (s *recordingStore) record(arguments ...any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = append(s.calls, arguments)
	return s.err
}

// takeCalls returns the arguments of the calls since its last use.
func (s *recordingStore) takeCalls() (calls [][]any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	calls, s.calls = s.calls, nil
	return calls
}

// recordPayload records input only after a clean end of payload, as package object commits.
func (s *recordingStore) recordPayload(payload *object.Payload, input any) (_ object.WriteOutput, err error) {
	if payload.Data = slices.Clone(payload.Data); payload.Reader != nil {
		if payload.Data, err = io.ReadAll(payload.Reader); err == nil {
			err = resolveTrailingChecksum(payload)
		}
		if err != nil {
			return object.WriteOutput{}, fmt.Errorf("read the body: %w", err)
		}
	}
	return object.WriteOutput{Checksum: payload.Checksum}, s.record(input)
}

func (s *recordingStore) CreateBucketWithSettings(_ context.Context, name string, _ object.BucketSettings) error {
	return s.record(name)
}

func (s *recordingStore) UpdateBucketSettings(_ context.Context, name string, _ func(*object.BucketSettings)) error {
	return s.record(name)
}

// testSettings are those of every bucket.
var testSettings = func() object.BucketSettings {
	rules, _ := (&cors.Configuration{Rules: []*cors.Rule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}}}).MarshalVT()
	return object.BucketSettings{Tags: object.AppendPair(nil, "a", "b"), CORS: rules, PublicAccessBlock: &object.PublicAccessBlock{}}
}()

func (s *recordingStore) DeleteBucket(_ context.Context, name string) error { return s.record(name) }

func (s *recordingStore) GetBucket(_ context.Context, name string) (object.Bucket, error) {
	return object.Bucket{BucketSettings: testSettings}, s.record(name)
}

func (s *recordingStore) ListBuckets(context.Context) ([]object.Bucket, error) {
	return s.buckets, s.record()
}

func (s *recordingStore) PutObject(_ context.Context, input object.PutInput) (object.WriteOutput, error) {
	return s.recordPayload(&input.Payload, &input)
}

func (s *recordingStore) UploadPart(_ context.Context, input object.UploadPartInput) (object.WriteOutput, error) {
	return s.recordPayload(&input.Payload, &input)
}

func (s *recordingStore) CopyObject(_ context.Context, input object.CopyInput) (object.WriteOutput, error) {
	if err := input.AuthorizeSource(&s.get.Info); err != nil {
		return object.WriteOutput{}, err
	}
	return object.WriteOutput{}, s.record(input)
}

func (s *recordingStore) GetObject(_ context.Context, input object.GetInput) (object.GetOutput, error) {
	return s.get, s.record(input)
}

func (s *recordingStore) HeadObject(ctx context.Context, input object.GetInput) (object.GetOutput, error) {
	return s.GetObject(ctx, input)
}

func (s *recordingStore) GetObjectAttributes(_ context.Context, input object.GetInput, page object.PartPage) (object.AttributesOutput, error) {
	return object.AttributesOutput{}, s.record(input, page)
}

func (s *recordingStore) SetObjectTags(_ context.Context, bucket, key, _ string, tags object.Pairs) error {
	return s.record(bucket, key, tags)
}

func (s *recordingStore) DeleteObject(_ context.Context, bucket string, deletion object.Deletion) object.DeletionResult {
	return object.DeletionResult{Err: s.record(bucket, deletion)}
}

func (s *recordingStore) DeleteObjects(_ context.Context, bucket string, deletions []object.Deletion) ([]object.DeletionResult, error) {
	return make([]object.DeletionResult, len(deletions)), s.record(bucket, deletions)
}

func (s *recordingStore) ListObjects(_ context.Context, input object.ListInput) (object.ListOutput, error) {
	return s.list, s.record(input)
}

func (s *recordingStore) ListVersions(_ context.Context, input object.ListVersionsInput) (output object.ListVersionsOutput, err error) {
	for _, entry := range s.list.Objects {
		output.Versions = append(output.Versions, object.ListedVersion{ListEntry: entry, VersionID: object.NullVersionID, IsLatest: true})
	}
	return output, s.record(input.ListInput)
}

func (s *recordingStore) GetVersioning(_ context.Context, bucket string) (object.Versioning, error) {
	return "", s.record(bucket)
}

func (s *recordingStore) SetVersioning(_ context.Context, bucket string, versioning object.Versioning) error {
	return s.record(bucket, versioning)
}

func (s *recordingStore) CreateUpload(_ context.Context, input object.CreateUploadInput) (object.Upload, error) {
	return object.Upload{}, s.record(input)
}

func (s *recordingStore) UploadPartCopy(_ context.Context, input object.CopyPartInput) (object.WriteOutput, error) {
	return object.WriteOutput{}, s.record(input)
}

func (s *recordingStore) CompleteUpload(_ context.Context, input object.CompleteUploadInput) (object.WriteOutput, error) {
	return object.WriteOutput{}, s.record(input)
}

func (s *recordingStore) AbortUpload(_ context.Context, name object.UploadName) error {
	return s.record(name)
}

func (s *recordingStore) ListParts(_ context.Context, name object.UploadName, page object.PartPage) (object.ListPartsOutput, error) {
	return object.ListPartsOutput{}, s.record(name, page)
}

func (s *recordingStore) ListUploads(_ context.Context, input object.ListUploadsInput) (object.ListUploadsOutput, error) {
	return object.ListUploadsOutput{}, s.record(input)
}

type testServer struct {
	*Server
	t       testing.TB
	address string
	*testAccess
	policies *policyStore
}

var unrestrictedKey = &topology.AccessKey{Id: "unrestricted", Secret: "secret"}

func startServer(t testing.TB, config Config, options ...func(*Server)) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &testServer{t: t, address: listener.Addr().String(), testAccess: newTestAccess(), policies: &policyStore{}}
	server.keys.Store(unrestrictedKey.Id, unrestrictedKey)
	config.Clock = clock.System{}
	config.Access, config.Policies = server.testAccess, server.policies
	server.Server = NewServer(config)
	for _, applyOption := range options {
		applyOption(server.Server)
	}
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-served)
	})
	return server
}

// testRequest is written to the wire as given, which an SDK would not allow.
type testRequest struct {
	// line is "METHOD TARGET".
	line string
	// headers are "name: value" in lower case. They replace the defaults.
	headers []string
	body    string
	// key defaults to unrestrictedKey, and signedAt to the current time.
	key         *topology.AccessKey
	signedAt    time.Time
	isPresigned bool
}

func (r testRequest) withHeaders(headers ...string) testRequest {
	r.headers = slices.Concat(r.headers, headers)
	return r
}

func (r testRequest) encode(t testing.TB) string {
	method, target, _ := strings.Cut(r.line, " ")
	path, rawQuery, _ := strings.Cut(target, "?")
	query, _ := sigv4.AppendQuery(nil, rawQuery)
	request := &sigv4.Request{Method: method, Path: path, Query: query}
	key, signedAt := cmp.Or(r.key, unrestrictedKey), cmp.Or(r.signedAt, time.Now())

	defaults := []string{"host: s3.test", fmt.Sprint("content-length: ", len(r.body))}
	if !r.isPresigned {
		defaults = append(defaults, "x-amz-content-sha256: "+sigv4.UnsignedPayload, "x-amz-date: "+signedAt.UTC().Format(sigv4.TimeFormat))
	}
	for index, header := range slices.Concat(r.headers, defaults) {
		name, value, _ := strings.Cut(header, ": ")
		if _, isSet := sigv4.FindField(request.Headers, name); !isSet || index < len(r.headers) {
			request.Headers = append(request.Headers, sigv4.Field{Name: name, Value: value})
		}
	}
	request.Headers = slices.DeleteFunc(request.Headers, func(header sigv4.Field) bool { return header.Value == omitted })
	slices.SortStableFunc(request.Headers, func(a, b sigv4.Field) int { return strings.Compare(a.Name, b.Name) })

	signer := sigv4.NewSigner(key.Id, key.Secret, DefaultRegion)
	head := r.line + " HTTP/1.1\r\n"
	if r.isPresigned {
		signedQuery, err := signer.Presign(request, signedAt, time.Minute)
		require.NoError(t, err)
		head = method + " " + path + "?" + signedQuery + " HTTP/1.1\r\n"
	} else if key.Id != "" {
		head += "authorization: " + string(signer.AppendAuthorization(nil, request)) + "\r\n"
	}
	for _, header := range request.Headers {
		head += header.Name + ": " + header.Value + "\r\n"
	}
	return head + "\r\n" + r.body
}

// omitted is the header value that removes a default header.
const omitted = "(omitted)"

type testResponse struct {
	status int
	header http.Header
	body   string
	// code is the S3 error code.
	code string
}

func (s *testServer) connect() *net.TCPConn {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn.(*net.TCPConn)
}

// start sends request, and returns the connection on which its response will arrive.
func (s *testServer) start(request testRequest) *net.TCPConn {
	conn := s.connect()
	_, err := io.WriteString(conn, request.encode(s.t))
	require.NoError(s.t, err)
	return conn
}

func (s *testServer) receive(conn net.Conn, method string) testResponse {
	defer conn.Close()
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	var failure struct {
		Code      string
		RequestID string `xml:"RequestId"`
	}
	if response.StatusCode >= http.StatusBadRequest && method != http.MethodHead {
		// S3 Control wraps the Error element.
		unwrapped := strings.NewReplacer("<ErrorResponse>", "", "</ErrorResponse>", "").Replace(string(body))
		require.NoError(s.t, xml.Unmarshal([]byte(unwrapped), &failure), "%s", body)
		require.Equal(s.t, response.Header.Get("x-amz-request-id"), failure.RequestID)
	}
	return testResponse{response.StatusCode, response.Header, string(body), failure.Code}
}

func (s *testServer) send(request testRequest) testResponse {
	conn := s.start(request)
	require.NoError(s.t, conn.CloseWrite())
	return s.receive(conn, strings.Fields(request.line)[0])
}

// validRequests has one request for each operation. Every key in them starts with "data/".
var validRequests = map[string]testRequest{
	"GetObjectTagging":        {line: "GET /lake/data/key?tagging"},
	"GetObjectAttributes":     {line: "GET /lake/data/key?attributes", headers: []string{"x-amz-object-attributes: ETag"}},
	"ListParts":               {line: "GET /lake/data/key?uploadId=u"},
	"GetObject":               {line: "GET /lake/data/key?x-id=GetObject"},
	"HeadObject":              {line: "HEAD /lake/data/key?versionId=null"},
	"PutObjectTagging":        {line: "PUT /lake/data/key?tagging", body: "<Tagging><TagSet/></Tagging>"},
	"PutObjectAcl":            {line: "PUT /lake/data/key?acl", headers: []string{"x-amz-acl: private"}},
	"PutBucketAcl":            {line: "PUT /lake?acl", headers: []string{"x-amz-acl: bucket-owner-full-control"}},
	"UploadPartCopy":          {line: "PUT /lake/data/key?uploadId=u&partNumber=1", headers: []string{"x-amz-copy-source: lake/data/source"}},
	"UploadPart":              {line: "PUT /lake/data/key?uploadId=u&partNumber=1", body: "bytes"},
	"CopyObject":              {line: "PUT /lake/data/key?", headers: []string{"x-amz-copy-source: /lake/data/source"}},
	"PutObject":               {line: "PUT /lake/data/key?", body: "bytes"},
	"CreateMultipartUpload":   {line: "POST /lake/data/key?uploads="},
	"CompleteMultipartUpload": {line: "POST /lake/data/key?uploadId=u", body: "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>"},
	"DeleteObjectTagging":     {line: "DELETE /lake/data/key?tagging"},
	"AbortMultipartUpload":    {line: "DELETE /lake/data/key?uploadId=u"},
	"DeleteObject":            {line: "DELETE /lake/data/key?"},
	"ListObjectsV2":           {line: "GET /lake/?list-type=2&prefix=data%2F"},
	"ListObjectVersions":      {line: "GET /lake?versions&prefix=data/"},
	"ListMultipartUploads":    {line: "GET /lake?uploads&prefix=data/"},
	"GetBucketLocation":       {line: "GET /lake?location"},
	"GetBucketVersioning":     {line: "GET /lake?versioning"},
	"PutBucketVersioning":     {line: "PUT /lake?versioning", body: "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"},
	"ListObjects":             {line: "GET /lake?prefix=data/"},
	"HeadBucket":              {line: "HEAD /lake?"},
	"CreateBucket":            {line: "PUT /lake?"},
	"DeleteObjects":           {line: "POST /lake?delete", body: "<Delete><Object><Key>data/key</Key></Object></Delete>"},
	"DeleteBucket":            {line: "DELETE /lake?"},
	"ListBuckets":             {line: "GET /?"},

	"GetBucketLifecycleConfiguration": {line: "GET /lake?lifecycle"},
	"PutBucketLifecycleConfiguration": {line: "PUT /lake?lifecycle", body: wrapRules("<Filter/><Status>Enabled</Status>" + oneDayExpiration)},
	"DeleteBucketLifecycle":           {line: "DELETE /lake?lifecycle"},

	"GetBucketEncryption":    {line: "GET /lake?encryption"},
	"PutBucketEncryption":    {line: "PUT /lake?encryption", body: wrapEncryptionRule(defaultAlgorithmElement, "<BucketKeyEnabled>true</BucketKeyEnabled>")},
	"DeleteBucketEncryption": {line: "DELETE /lake?encryption"},

	"GetBucketTagging":    {line: "GET /lake?tagging"},
	"PutBucketTagging":    {line: "PUT /lake?tagging", body: "<Tagging><TagSet/></Tagging>"},
	"DeleteBucketTagging": {line: "DELETE /lake?tagging"},
	"ListTagsForResource": {line: "GET " + lakeTagsPath, headers: accountHeaders},
	"TagResource":         {line: "POST " + lakeTagsPath, headers: accountHeaders, body: "<TagResourceRequest><Tags/></TagResourceRequest>"},
	"UntagResource":       {line: "DELETE " + lakeTagsPath + "tagKeys=a&tagKeys=b", headers: accountHeaders},

	"GetBucketCors":    {line: "GET /lake?cors"},
	"PutBucketCors":    {line: "PUT /lake?cors", body: "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"},
	"DeleteBucketCors": {line: "DELETE /lake?cors"},

	"GetPublicAccessBlock":    {line: "GET /lake?publicAccessBlock"},
	"PutPublicAccessBlock":    {line: "PUT /lake?publicAccessBlock", body: "<PublicAccessBlockConfiguration/>"},
	"DeletePublicAccessBlock": {line: "DELETE /lake?publicAccessBlock"},

	"GetBucketOwnershipControls":    {line: "GET /lake?ownershipControls"},
	"PutBucketOwnershipControls":    {line: "PUT /lake?ownershipControls", body: "<OwnershipControls><Rule><ObjectOwnership>ObjectWriter</ObjectOwnership></Rule></OwnershipControls>"},
	"DeleteBucketOwnershipControls": {line: "DELETE /lake?ownershipControls"},
}

const lakeTagsPath = controlTagsPath + "arn%3Aaws%3As3%3A%3A%3Alake?"

var accountHeaders = []string{accountIDHeader + ": 000000000000"}
