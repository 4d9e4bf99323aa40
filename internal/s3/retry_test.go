package s3

import (
	"testing"
	"time"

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

func TestAttemptOfASessionNamesItsParent(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	request := validRequests["DeleteObject"].withHeaders("if-match: *", "amz-sdk-invocation-id: id", "amz-sdk-request: attempt=1")
	server.send(request.withSession(server.createSession(time.Hour, `{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}`)))
	actual := store.takeCalls()[0][1].(object.Deletion).Attempt
	require.Equal(t, unrestrictedKey.Id, actual.AccessKeyID)
	require.NotEmpty(t, actual.SessionID)
}

func TestOneETagMakesEveryEntryOfDeleteObjectsPartOfTheCall(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for condition, expected := range map[string]string{"": "", "<ETag>tag</ETag>": "id"} {
		request := testRequest{
			line: "POST /lake?delete", body: "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key>" + condition + "</Object></Delete>",
		}
		server.send(request.withHeaders("amz-sdk-invocation-id: id", "amz-sdk-request: attempt=1"))
		require.Equal(t, expected, store.takeCalls()[0][1].([]object.Deletion)[0].Attempt.InvocationID)
	}
}

func TestFingerprintMustBeAsListed(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	for value, expected := range map[string]string{
		"0123456789abcdef0123456789abcdef": "", "": "InvalidArgument", "0123456789abcdef-123456789abcdef": "InvalidArgument",
	} {
		request := validRequests["DeleteObject"].withHeaders(object.NewestFingerprintHeader + ": " + value)
		require.Equal(t, expected, server.send(request).code, value)
	}
}
