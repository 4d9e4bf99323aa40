package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestAttemptNeedsBothHeadersAndNoPresignedURL(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, test := range []struct {
		attempt     string
		isPresigned bool
		expected    object.Attempt
	}{
		{"attempt=1; max=3", false, object.Attempt{AccessKeyID: unrestrictedKey.Id, InvocationID: "id"}},
		{"ttl=20270101T000000Z; attempt=2; max=3", false, object.Attempt{AccessKeyID: unrestrictedKey.Id, InvocationID: "id", IsRetry: true}},
		{"attempt=2", true, object.Attempt{}},
		{omitted, false, object.Attempt{}},
	} {
		request := validRequests["DeleteObject"].withHeaders("if-match: *", "amz-sdk-invocation-id: id", "amz-sdk-request: "+test.attempt)
		request.isPresigned = test.isPresigned
		server.send(request)
		require.Equal(t, test.expected, store.takeCalls()[0][1].(object.Deletion).Attempt, "%+v", test)
	}
}
