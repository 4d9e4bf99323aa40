package s3

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/object"
)

const oneDayExpiration = "<Expiration><Days>1</Days></Expiration>"

func wrapRules(rules ...string) string {
	return `<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Rule>` + strings.Join(rules, "</Rule><Rule>") + "</Rule></LifecycleConfiguration>"
}

func (s *recordingStore) GetLifecycle(_ context.Context, bucket string) (*lifecycle.Configuration, error) {
	return &lifecycle.Configuration{}, s.record(bucket)
}

func (s *recordingStore) SetLifecycle(_ context.Context, bucket string, configuration *lifecycle.Configuration) error {
	return s.record(bucket, configuration)
}

// lifecycleStore keeps one configuration in its stored encoding.
type lifecycleStore struct {
	recordingStore
	encoded atomic.Pointer[[]byte]
}

func (s *lifecycleStore) GetLifecycle(context.Context, string) (*lifecycle.Configuration, error) {
	encoded := s.encoded.Load()
	if encoded == nil {
		return nil, nil
	}
	configuration := &lifecycle.Configuration{}
	return configuration, configuration.UnmarshalVT(*encoded)
}

func (s *lifecycleStore) SetLifecycle(_ context.Context, _ string, configuration *lifecycle.Configuration) error {
	if configuration == nil {
		s.encoded.Store(nil)
		return nil
	}
	s.encoded.Store(new(metadata.EncodeMessage(configuration)))
	return configuration.Validate()
}

func TestLifecycleRulesReturnAsTheyWereStored(t *testing.T) {
	server := startServer(t, Config{Objects: &lifecycleStore{}})
	const enabled = "<Status>Enabled</Status>"
	expected := wrapRules(
		"<ID>empty filter</ID><Filter></Filter>"+enabled+oneDayExpiration,
		"<ID>empty prefix</ID><Filter><Prefix></Prefix></Filter>"+enabled+oneDayExpiration,
		"<ID>old &amp; empty</ID><Prefix></Prefix><Status>Disabled</Status><Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>",
		"<ID>tag</ID><Filter><Tag><Key>k</Key><Value></Value></Tag></Filter>"+enabled+
			"<Expiration><Days>7</Days><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>",
		"<ID>and</ID><Filter><And><Prefix> a/</Prefix><Tag><Key>z</Key><Value>1</Value></Tag><Tag><Key>a</Key><Value>2</Value></Tag>"+
			"<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><ObjectSizeLessThan>5</ObjectSizeLessThan></And></Filter>"+enabled+
			"<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays><NewerNoncurrentVersions>3</NewerNoncurrentVersions></NoncurrentVersionExpiration>",
		"<ID>cleanup</ID><Prefix>tmp/</Prefix>"+enabled+"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"+
			"<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
	)
	for header, expectedHeader := range map[string]string{omitted: defaultTransitionSize, "varies_by_storage_class": "varies_by_storage_class"} {
		stored := server.send(testRequest{line: "PUT /lake?lifecycle", body: expected, headers: []string{transitionSizeHeader + ": " + header}})
		require.Equal(t, http.StatusOK, stored.status, stored.body)
		actual := server.send(testRequest{line: "GET /lake?lifecycle"})
		require.Equal(t, xmlDeclaration+expected, actual.body)
		require.Equal(t, expectedHeader, actual.header.Get(transitionSizeHeader))
	}

	const rule = "<Filter></Filter>" + enabled + oneDayExpiration
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "PUT /lake?lifecycle", body: wrapRules(rule, "<ID>rule-1</ID>"+rule)}).status)
	require.Equal(t, xmlDeclaration+wrapRules("<ID>rule-2</ID>"+rule, "<ID>rule-1</ID>"+rule),
		server.send(testRequest{line: "GET /lake?lifecycle"}).body)

	require.Equal(t, http.StatusNoContent, server.send(testRequest{line: "DELETE /lake?lifecycle"}).status)
	require.Equal(t, "NoSuchLifecycleConfiguration", server.send(testRequest{line: "GET /lake?lifecycle"}).code)
}

func TestRuleWithoutAFilterIsRefusedAndAStoredOneReadsAsAnEmptyFilter(t *testing.T) {
	store := &lifecycleStore{}
	server := startServer(t, Config{Objects: store})
	const action = "<Status>Enabled</Status>" + oneDayExpiration
	require.Equal(t, "MalformedXML", server.send(testRequest{line: "PUT /lake?lifecycle", body: wrapRules("<ID>tmp/</ID>" + action)}).code)
	require.Nil(t, store.encoded.Load())

	stored := &lifecycle.Rule{Id: "old", IsEnabled: true, Expiration: &lifecycle.Expiration{Days: new(int32(1))}}
	require.NoError(t, store.SetLifecycle(t.Context(), "lake", &lifecycle.Configuration{Rules: []*lifecycle.Rule{stored}}))
	require.Equal(t, xmlDeclaration+wrapRules("<ID>old</ID><Filter></Filter>"+action), server.send(testRequest{line: "GET /lake?lifecycle"}).body)
}

func TestLifecycleParserSkipsNoElement(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	const valid = "<Status>Enabled</Status>" + oneDayExpiration
	for body, expected := range map[string]string{
		wrapRules(valid + "<Filter><prefix>tmp/</prefix></Filter>"):                                                              "MalformedXML",
		wrapRules(valid + "<Filter>tmp/</Filter>"):                                                                               "MalformedXML",
		wrapRules(valid + "<Filter><Prefix>tmp/</Prefix></Filter><Filter/>"):                                                     "MalformedXML",
		wrapRules(valid + "<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>"):                                                     "MalformedXML",
		wrapRules(valid + "<Filter><And><And><Prefix>tmp/</Prefix></And></And></Filter>"):                                        "MalformedXML",
		wrapRules(valid + "<Filter><And><Tags><Key>k</Key></Tags></And></Filter>"):                                               "MalformedXML",
		wrapRules(valid + "<Filter><ObjectSizeGreaterThan/></Filter>"):                                                           "MalformedXML",
		wrapRules(valid + "<Filter><ObjectSizeGreaterThan>1 GiB</ObjectSizeGreaterThan></Filter>"):                               "MalformedXML",
		wrapRules("<Filter/>" + valid + "<Tag><Key>k</Key><Value>v</Value></Tag>"):                                               "MalformedXML",
		wrapRules("<Filter/>" + valid + "<NoncurrentVersionExpiration><NewerNoncurrentVersions/></NoncurrentVersionExpiration>"): "MalformedXML",
		wrapRules("<Filter/>" + valid + oneDayExpiration):                                                                        "MalformedXML",
		wrapRules("<Filter/>" + oneDayExpiration):                                                                                "MalformedXML",
		wrapRules("<Filter/>" + "<Status>enabled</Status>" + oneDayExpiration):                                                   "MalformedXML",
		wrapRules("<Filter/>" + "<Status>Enabled</Status><Expiration><Days>4294967297</Days></Expiration>"):                      "MalformedXML",
		wrapRules("<Filter/>" + "<Status>Enabled</Status><Expiration><Date/></Expiration>"):                                      "MalformedXML",
		"<Tagging><Rule>" + valid + "</Rule></Tagging>":                                                                          "MalformedXML",
		wrapRules("<Filter/>" + valid + "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>"):           "InvalidStorageClass",
		wrapRules("<Filter/>" + valid + "<NoncurrentVersionTransition/>"):                                                        "InvalidStorageClass",
	} {
		require.Equal(t, expected, server.send(testRequest{line: "PUT /lake?lifecycle", body: body}).code, body)
		require.Empty(t, store.takeCalls(), body)
	}
}

func TestExpirationHeaderEscapesTheRuleID(t *testing.T) {
	deadline := lifecycle.Deadline{Time: time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC).UnixMilli(), RuleID: "old \"logs\"\r\n"}
	server := startServer(t, Config{Objects: &recordingStore{get: object.GetOutput{Expiration: deadline}}})
	actual := server.send(testRequest{line: "HEAD /lake/key"}).header.Get("x-amz-expiration")
	require.Equal(t, `expiry-date="Wed, 02 Jan 2030 00:00:00 GMT", rule-id="old%20%22logs%22%0D%0A"`, actual)
	require.NotContains(t, server.send(testRequest{line: "PUT /lake/key"}).header, "X-Amz-Expiration")
}

func TestLifecycleRequestOfMcIsAccepted(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	expected := server.send(validRequests["GetBucketLifecycleConfiguration"])
	require.Equal(t, expected.status, server.send(testRequest{line: "GET /lake?lifecycle=&withUpdatedAt=true"}).status)
}
