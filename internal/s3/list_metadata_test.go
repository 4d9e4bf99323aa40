package s3

import (
	"testing"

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
