package restore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/sigv4"
)

// listedMetadata is what an upgraded cluster lists of a version without headers.
const listedMetadata = "<UserMetadata><content-type>text</content-type></UserMetadata><Fingerprint>0</Fingerprint>"

// test/s3api checks a restore on a cluster. This server has the failures.
func TestRestoreRetriesSkipsChangedKeysAndStopsAtARefusal(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var writes []string
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		switch attempt := request.Header.Get("amz-sdk-request"); {
		case request.URL.Query().Has("versioning"):
			fmt.Fprint(response, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		case request.Method == http.MethodGet:
			fmt.Fprint(response, "<ListVersionsResult><Name>lake</Name>")
			for _, key := range []string{"busy", "changed", "denied", "later"} {
				fmt.Fprintf(response, "<Version><Key>%s</Key><ETag>tag</ETag><LastModified>2020-01-10T08:00:01.000Z</LastModified>", key)
				fmt.Fprint(response, listedMetadata, "</Version>")
			}
			fmt.Fprint(response, "</ListVersionsResult>")
		default:
			write := fmt.Sprint(request.Method, " ", request.URL.Path, " ", request.Header.Get("if-match"), " ", attempt)
			writes = append(writes, write)
			if failure, found := map[string]responseError{
				"DELETE /lake/busy tag attempt=1":    {status: http.StatusServiceUnavailable, Code: "SlowDown"},
				"DELETE /lake/changed tag attempt=1": {status: http.StatusPreconditionFailed, Code: "PreconditionFailed"},
				"DELETE /lake/denied tag attempt=1":  {status: http.StatusForbidden, Code: "AccessDenied"},
			}[write]; found {
				response.WriteHeader(failure.status)
				fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", failure.Code)
			}
		}
	}))
	defer server.Close()
	config := Config{Endpoints: []string{server.URL}, Bucket: "lake", Time: time.Date(2020, 1, 10, 8, 0, 0, 0, time.UTC), Concurrency: 1}
	restorer, err := New(t.Context(), config)
	require.NoError(t, err)
	defer restorer.Close()

	actual := make(map[string]error)
	err = restorer.ApplyChanges(t.Context(), func(change Change, err error) { actual[change.Key] = err })
	require.ErrorContains(t, err, `restore key "denied": 403 AccessDenied`)
	require.Equal(t, map[string]error{"busy": nil, "changed": ErrKeyChanged}, actual)
	server.Close()
	require.Len(t, writes, 4)

	config.Endpoints = []string{"host:9000"}
	_, err = New(t.Context(), config)
	require.ErrorContains(t, err, "expected http://HOST:PORT")
}

func TestRestoreSkipsAFutureVersionAndComparesEveryHeader(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			assert.NotEqual(t, "/lake/future", request.URL.Path)
			return
		}
		const older = "<VersionId>1</VersionId><ETag>tag</ETag><LastModified>2019-01-01T00:00:00Z</LastModified>" + listedMetadata
		fmt.Fprint(response, "<Result><Status>Enabled</Status>",
			"<DeleteMarker><Key>deleted</Key><LastModified>9999-01-01T00:00:00Z</LastModified><Fingerprint>0</Fingerprint></DeleteMarker>",
			"<Version><Key>deleted</Key>", older, "</Version>",
			"<Version><Key>future</Key><ETag>tag</ETag><LastModified>9999-01-01T00:00:00Z</LastModified>", listedMetadata, "</Version>",
			"<Version><Key>header</Key><ETag>tag</ETag><LastModified>2021-01-01T00:00:00Z</LastModified><OtherHeaders>a=b</OtherHeaders>",
			listedMetadata, "</Version>",
			"<Version><Key>header</Key>", older, "</Version></Result>")
	}))
	defer server.Close()
	restorer, err := New(t.Context(), Config{Endpoints: []string{server.URL}, Bucket: "lake", Time: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), Concurrency: 1})
	require.NoError(t, err)
	defer restorer.Close()

	actual := make(map[string]error)
	require.NoError(t, restorer.ApplyChanges(t.Context(), func(change Change, err error) { actual[change.Key] = err }))
	require.ErrorIs(t, actual["future"], ErrFutureVersion)
	delete(actual, "future")
	require.Equal(t, map[string]error{"deleted": nil, "header": nil}, actual)
}

func TestChangeDependsOnTheListedVersionsAndUndoesEncryption(t *testing.T) {
	t.Parallel()
	target := listedVersion{Key: "key", ETag: "tag", VersionID: "1", Fingerprint: "old", Encryption: "SSE-S3", MasterKeyID: "first"}
	target.UserMetadata.Content = "<content-type>text</content-type>"
	planAfter := func(update func(newest *listedVersion)) (*Change, error) {
		newest := target
		newest.VersionID, newest.Fingerprint = "2", "new"
		update(&newest)
		return planChange(&newest, &target)
	}
	change, err := planAfter(func(*listedVersion) {})
	require.NoError(t, err)
	require.Nil(t, change)
	for _, update := range []func(*listedVersion){
		func(newest *listedVersion) { newest.Encryption = "" },
		func(newest *listedVersion) { newest.MasterKeyID = "second" },
		func(newest *listedVersion) { newest.StoredChecksum = "ChecksumCRC32 AAAAAA==" },
	} {
		change, err = planAfter(update)
		require.NoError(t, err)
		require.Equal(t, []sigv4.Field{
			{Name: "x-amz-tyto-if-newest-fingerprint", Value: "new"}, {Name: "if-match", Value: "tag"},
			{Name: "x-amz-tyto-copy-source-if-fingerprint", Value: "old"}, {Name: "x-amz-server-side-encryption", Value: "AES256"},
		}, change.headers)
	}
	_, err = planAfter(func(newest *listedVersion) { newest.UserMetadata.Content = "" })
	require.ErrorContains(t, err, "s3:GetObjectVersionTagging")
	_, err = planAfter(func(newest *listedVersion) { newest.Fingerprint = "" })
	require.ErrorContains(t, err, "upgrade every node")
}
