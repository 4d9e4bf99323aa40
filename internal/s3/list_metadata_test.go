package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestListingWithMetadata(t *testing.T) {
	store := &recordingStore{list: object.ListOutput{Objects: []object.ListEntry{
		{Key: "data/plain", Metadata: &object.ListedMetadata{}},
		{Key: "data/full", Metadata: &object.ListedMetadata{
			Headers: createPairs("Content-Type", "text/csv", "x-amz-meta-mc-attrs", "<a&b>", "x-amz-meta-a&b", "no XML name"),
			Tags:    createPairs("a b", "c+d", "e", "f&g="),
		}},
	}}}
	server := startServer(t, Config{Objects: store})
	for _, line := range []string{"GET /lake?list-type=2&metadata=true&prefix=data/", "GET /lake?versions&metadata=true&prefix=data/"} {
		body := server.send(testRequest{line: line, key: server.createKey("read:lake/data/")}).body
		require.Contains(t, body, "<UserMetadata><content-type>binary/octet-stream</content-type></UserMetadata><")
		require.Contains(t, body, "<UserMetadata><content-type>text/csv</content-type><X-Amz-Meta-Mc-Attrs>&lt;a&amp;b&gt;</X-Amz-Meta-Mc-Attrs></UserMetadata>"+
			"<UserTags>a%20b=c%2Bd&amp;e=f%26g%3D</UserTags><OtherHeaders>x-amz-meta-a%26b=no%20XML%20name</OtherHeaders>")
		require.True(t, store.takeCalls()[0][0].(object.ListInput).IncludesMetadata)

		require.Equal(t, "AccessDenied", server.send(testRequest{line: line, key: server.createKey("read:lake/data/plain")}).code)
		require.Empty(t, store.takeCalls())
	}
}

func TestReadReturnsTagsOnRequestToThoseWhoMayReadThem(t *testing.T) {
	store := &recordingStore{}
	store.get.Tags = createPairs("a b", "c+d", "e", "\r\n")
	server := startServer(t, Config{Objects: store})
	onlyObjects := server.createSession(time.Hour, formatStatement("Allow", "GetObject", "lake/*", ""))
	for _, line := range []string{"GET /lake/key", "HEAD /lake/key"} {
		plain := testRequest{line: line}
		withDirective := plain.withHeaders("x-amz-tagging-directive: ACCESS")
		require.Equal(t, "a%20b=c%2Bd&e=%0D%0A", server.send(withDirective).header.Get("x-amz-tagging"))
		for _, request := range []testRequest{plain, withDirective.withSession(onlyObjects)} {
			response := server.send(request)
			require.Equal(t, http.StatusOK, response.status)
			require.Empty(t, response.header.Get("x-amz-tagging"))
		}
	}
}
