package sigv4

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const (
	testAccessKey = "TESTACCESSKEY"
	testSecret    = "test/secret+key"
	testRegion    = "us-east-1"
)

var (
	testTime       = time.Date(2026, time.March, 4, 5, 6, 7, 0, time.UTC)
	sdkCredentials = aws.Credentials{AccessKeyID: testAccessKey, SecretAccessKey: testSecret}
	sdkSigner      = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
)

// convertRequest returns the request as a server receives it.
func convertRequest(t require.TestingT, source *http.Request) *Request {
	query, err := AppendQuery(nil, source.URL.RawQuery)
	require.NoError(t, err)
	request := &Request{Method: source.Method, Path: source.URL.EscapedPath(), Query: query}
	request.Headers = []Field{{"host", source.Host}}
	for name, values := range source.Header {
		for _, value := range values {
			request.Headers = append(request.Headers, Field{strings.ToLower(name), value})
		}
	}
	slices.SortStableFunc(request.Headers, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	return request
}

func verifyRequest(request *Request, secret string, now time.Time) (*Authorization, error) {
	var authorization Authorization
	if err := authorization.Parse(request); err != nil {
		return nil, err
	}
	return &authorization, NewVerifier().Verify(request, &authorization, secret, nil, now)
}

func drawRequest(t *rapid.T) *http.Request {
	query := url.Values{}
	for _, name := range rapid.SliceOfNDistinct(rapid.StringMatching(`[a-z][a-z-]{0,8}`), 0, 4, rapid.ID).Draw(t, "names") {
		query.Set(name, rapid.String().Draw(t, "value"))
	}
	path := string(AppendEscapedPath(nil, "/bucket/"+rapid.String().Draw(t, "key")))
	request, err := http.NewRequest(http.MethodGet, "http://s3.test:9000"+path+"?"+query.Encode(), nil)
	require.NoError(t, err)
	for _, value := range rapid.SliceOfN(rapid.StringMatching(`[!-~]( {0,3}[!-~]){0,5}`), 0, 3).Draw(t, "headers") {
		request.Header.Add("X-Amz-Meta-Color", value)
	}
	return request
}

func signWithSDK(t require.TestingT, request *http.Request, payloadHash string) *Request {
	request.Header.Set(payloadHashHeader, payloadHash)
	require.NoError(t, sdkSigner.SignHTTP(request.Context(), sdkCredentials, request, payloadHash, "s3", testRegion, testTime))
	return convertRequest(t, request)
}

func createSignedRequest(t testing.TB, payloadHash string) *Request {
	request, err := http.NewRequest(http.MethodPut, "http://s3.test/bucket/key?tagging", nil)
	require.NoError(t, err)
	request.Header.Set("X-Amz-Meta-Color", "red")
	return signWithSDK(t, request, payloadHash)
}

func removeField(fields []Field, name string) []Field {
	return slices.DeleteFunc(fields, func(field Field) bool { return field.Name == name })
}

func setHeader(request *Request, name, value string) {
	request.Headers = append(removeField(request.Headers, name), Field{name, value})
}

func TestHeaderSignaturesAgreeWithSDK(t *testing.T) {
	signer := NewSigner(testAccessKey, testSecret, testRegion)
	rapid.Check(t, func(t *rapid.T) {
		request := signWithSDK(t, drawRequest(t), EmptyPayloadHash)
		authorization, err := verifyRequest(request, testSecret, testTime)
		require.NoError(t, err)
		require.Equal(t, testAccessKey, authorization.AccessKey)

		expected, _ := FindField(request.Headers, "authorization")
		request.Headers = removeField(request.Headers, "authorization")
		require.Equal(t, expected, string(signer.AppendAuthorization(nil, request)))
	})
}

func TestPresignedSignaturesAgreeWithSDK(t *testing.T) {
	signer := NewSigner(testAccessKey, testSecret, testRegion)
	rapid.Check(t, func(t *rapid.T) {
		source := drawRequest(t)
		actualQuery, err := signer.Presign(convertRequest(t, source), testTime, time.Minute)
		require.NoError(t, err)

		source.URL.RawQuery += "&X-Amz-Expires=60"
		signedURL, _, err := sdkSigner.PresignHTTP(source.Context(), sdkCredentials, source, UnsignedPayload, "s3", testRegion, testTime)
		require.NoError(t, err)
		source.URL, err = url.Parse(signedURL)
		require.NoError(t, err)
		request := convertRequest(t, source)
		_, err = verifyRequest(request, testSecret, testTime)
		require.NoError(t, err)

		actual, err := AppendQuery(nil, actualQuery)
		require.NoError(t, err)
		require.Equal(t, request.Query, actual)
	})
}

func TestAlteredRequestsAreRefused(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*Request) {
		return func(request *Request) {
			value, _ := FindField(request.Headers, "authorization")
			setHeader(request, "authorization", strings.Replace(value, old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		alter    func(*Request)
		expected error
	}{
		"method":          {func(r *Request) { r.Method = http.MethodDelete }, ErrSignatureMismatch},
		"path":            {func(r *Request) { r.Path += "2" }, ErrSignatureMismatch},
		"query":           {func(r *Request) { r.Query = nil }, ErrSignatureMismatch},
		"header":          {func(r *Request) { setHeader(r, "x-amz-meta-color", "blue") }, ErrSignatureMismatch},
		"repeated header": {func(r *Request) { r.Headers = append(r.Headers, Field{"x-amz-meta-color", "blue"}) }, ErrSignatureMismatch},
		"payload hash":    {func(r *Request) { setHeader(r, payloadHashHeader, UnsignedPayload) }, ErrSignatureMismatch},
		"added header":    {func(r *Request) { setHeader(r, "x-amz-copy-source", "a/b") }, ErrUnsignedHeader},
		"no header":       {func(r *Request) { r.Headers = removeField(r.Headers, "authorization") }, ErrAnonymous},
		"no payload hash": {func(r *Request) { r.Headers = removeField(r.Headers, payloadHashHeader) }, ErrMissingPayloadHash},
		"no timestamp":    {func(r *Request) { r.Headers = removeField(r.Headers, timestampHeader) }, ErrMissingTimestamp},
		"invalid day":     {func(r *Request) { setHeader(r, timestampHeader, "20260231T050607Z") }, ErrMissingTimestamp},
		"version 2":       {func(r *Request) { setHeader(r, "authorization", "AWS key:signature") }, ErrUnsupportedAlgorithm},
		"unsigned host":   {replaceInAuthorization("host;", ""), ErrUnsignedHeader},
		"repeated name":   {replaceInAuthorization("host;", "host;host;"), ErrMalformedHeader},
		"long region":     {replaceInAuthorization(testRegion, strings.Repeat("r", maxRegionLength+1)), ErrMalformedHeader},
		"region":          {replaceInAuthorization(testRegion, "eu-west-1"), ErrSignatureMismatch},
		"service":         {replaceInAuthorization("/s3/", "/iam/"), ErrMalformedHeader},
		"scope date":      {replaceInAuthorization("20260304", "20260303"), ErrMalformedHeader},
	} {
		t.Run(name, func(t *testing.T) {
			request := createSignedRequest(t, EmptyPayloadHash)
			test.alter(request)
			_, err := verifyRequest(request, testSecret, testTime)
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestCachedKeyDoesNotOutliveItsSecret(t *testing.T) {
	request := createSignedRequest(t, EmptyPayloadHash)
	verifier := NewVerifier()
	var authorization Authorization
	require.NoError(t, authorization.Parse(request))
	require.NoError(t, verifier.Verify(request, &authorization, testSecret, nil, testTime))
	require.ErrorIs(t, verifier.Verify(request, &authorization, "rotated", nil, testTime), ErrSignatureMismatch)
}

func TestRecentKeyServesOnlyItsScope(t *testing.T) {
	verifier, recentKey := NewVerifier(), &atomic.Value{}
	verify := func(secret, region string, now time.Time) error {
		request := &Request{Method: "GET", Path: "/", Headers: []Field{
			{"host", "test"}, {payloadHashHeader, EmptyPayloadHash}, {timestampHeader, now.UTC().Format(TimeFormat)},
		}}
		request.Headers = append(request.Headers, Field{"authorization", string(NewSigner("id", secret, region).AppendAuthorization(nil, request))})
		var authorization Authorization
		require.NoError(t, authorization.Parse(request))
		return verifier.Verify(request, &authorization, testSecret, recentKey, now)
	}
	require.ErrorIs(t, verify("other", "us-east-1", testTime), ErrSignatureMismatch)
	require.Nil(t, recentKey.Load(), "a refused request has stored a key")
	for _, region := range []string{"us-east-1", "us-east-1", "eu-west-1", strings.Repeat("r", maxRegionLength)} {
		for _, now := range []time.Time{testTime, testTime, testTime.Add(24 * time.Hour)} {
			require.NoError(t, verify(testSecret, region, now))
			require.ErrorIs(t, verify("other", region, now), ErrSignatureMismatch)
		}
	}
	require.NotNil(t, recentKey.Load())
}

func TestValidityPeriod(t *testing.T) {
	for offset, expected := range map[time.Duration]error{
		-16 * time.Minute: ErrTimeSkewed, -14 * time.Minute: nil, 14 * time.Minute: nil, 16 * time.Minute: ErrTimeSkewed,
	} {
		_, err := verifyRequest(createSignedRequest(t, EmptyPayloadHash), testSecret, testTime.Add(offset))
		require.ErrorIs(t, err, expected, "header signature at age %v", offset)
	}
	for _, test := range []struct {
		lifetime, age time.Duration
		expected      error
	}{
		{time.Hour, 59 * time.Minute, nil},
		{time.Hour, 61 * time.Minute, ErrExpired},
		{time.Hour, -16 * time.Minute, ErrExpired},
		{-time.Minute, -2 * time.Minute, ErrExpired},
		{maxPresignedLifetime + time.Second, 0, ErrExpired},
	} {
		request := &Request{Method: http.MethodGet, Path: "/bucket/key", Headers: []Field{{"host", "s3.test"}}}
		query, err := NewSigner(testAccessKey, testSecret, testRegion).Presign(request, testTime, test.lifetime)
		require.NoError(t, err)
		request.Query, err = AppendQuery(nil, query)
		require.NoError(t, err)
		_, err = verifyRequest(request, testSecret, testTime.Add(test.age))
		require.ErrorIs(t, err, test.expected, "%+v", test)
	}
}

func TestPathIsDecodedOnceAndSignedCanonically(t *testing.T) {
	for _, test := range []struct{ signed, sent string }{
		{"/b/region%3Dap%2520south", "/b/region=ap%2520south"},
		{"/b/a%2Bb~", "/b/a+b%7e"},
		{"/b/a=b/../c", "/b/a=b/../c"},
	} {
		source, err := http.NewRequest(http.MethodGet, "http://s3.test"+test.signed, nil)
		require.NoError(t, err)
		request := signWithSDK(t, source, EmptyPayloadHash)
		request.Path = test.sent
		_, err = verifyRequest(request, testSecret, testTime)
		require.NoError(t, err, test.sent)
	}
}

func TestTabInAHeaderMayBeSignedAsASpace(t *testing.T) {
	const sent = "dark \t red"
	for _, signed := range []string{sent, "dark red"} {
		source, err := http.NewRequest(http.MethodPut, "http://s3.test/bucket/key", nil)
		require.NoError(t, err)
		source.Header.Set("X-Amz-Meta-Color", signed)
		request := signWithSDK(t, source, EmptyPayloadHash)
		setHeader(request, "x-amz-meta-color", sent)
		_, err = verifyRequest(request, testSecret, testTime)
		require.NoError(t, err, signed)
	}
}

func TestQueryIsSortedByEscapedForm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.String().Draw(t, "a"), rapid.String().Draw(t, "b")
		require.Equal(t, slices.Compare(AppendEscaped(nil, a), AppendEscaped(nil, b)), compareEscaped(a, b))
	})
}

// FuzzVerify checks that no input is accepted without the secret, and that none causes a panic.
func FuzzVerify(f *testing.F) {
	header, _ := FindField(createSignedRequest(f, EmptyPayloadHash).Headers, "authorization")
	timestamp := testTime.Format(TimeFormat)
	f.Add("/bucket/key", "tagging", header, timestamp)
	f.Add("/%", "X-Amz-Algorithm="+algorithm+"&X-Amz-Credential=a/20260304/r/s3/aws4_request&X-Amz-Date="+timestamp+
		"&X-Amz-Expires="+strconv.Itoa(60)+"&X-Amz-SignedHeaders=host&X-Amz-Signature=00", "", "")
	f.Fuzz(func(t *testing.T, path, rawQuery, header, timestamp string) {
		query, _ := AppendQuery(nil, rawQuery)
		request := &Request{Method: http.MethodPut, Path: path, Query: query, Headers: []Field{{"host", "s3.test"}}}
		if header != "" {
			request.Headers = append(request.Headers,
				Field{"authorization", header}, Field{timestampHeader, timestamp}, Field{payloadHashHeader, EmptyPayloadHash})
		}
		_, err := verifyRequest(request, "another secret", testTime)
		require.Error(t, err)
	})
}

func BenchmarkVerify(b *testing.B) {
	request := createSignedRequest(b, EmptyPayloadHash)
	verifier := NewVerifier()
	var authorization Authorization
	b.ReportAllocs()
	for b.Loop() {
		if authorization.Parse(request) != nil || verifier.Verify(request, &authorization, testSecret, nil, testTime) != nil {
			b.Fatal("the request was refused")
		}
	}
}
