package s3

import (
	"encoding/xml"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// Release 0.2 accepted such tags.
func TestStoredTagWithACharacterThatXMLForbidsIsReadable(t *testing.T) {
	store := &recordingStore{}
	store.get.Tags = object.AppendPair(object.AppendPair(nil, "a\x00", "b\x1b\uffff"), "owner", "\t\r\n<é")
	response := startServer(t, Config{Objects: store}).send(validRequests["GetObjectTagging"])
	type tag struct{ Key, Value string }
	var result struct {
		Tags []tag `xml:"TagSet>Tag"`
	}
	require.NoError(t, xml.Unmarshal([]byte(response.body), &result))
	require.Equal(t, []tag{{"a?", "b??"}, {"owner", "\t\r\n<é"}}, result.Tags)
}

func TestCreatingATaggedBucketNeedsTagResource(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	request := testRequest{line: "PUT /lake", body: "<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>b</Value></Tag></Tags></CreateBucketConfiguration>"}
	for actions, expected := range map[string]string{"CreateBucket": "AccessDenied", "CreateBucket TagResource": ""} {
		require.Equal(t, expected, server.send(request.withSession(server.createSession(time.Hour, formatStatement("Allow", actions, "lake", "")))).code)
	}
	request.key = server.createKey("read-put:lake")
	require.Empty(t, server.send(request).code)
}
