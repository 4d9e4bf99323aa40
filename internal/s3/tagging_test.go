package s3

import (
	"encoding/xml"
	"testing"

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
