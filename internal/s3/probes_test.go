package s3

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestProbesAnswerAsS3Does(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	emptyServer := startServer(t, Config{Objects: &recordingStore{err: object.ErrNoSuchBucket}})
	otherBucketKey := server.createKey("read:other")
	for expected, targets := range map[string]string{
		"200 ": "?abac ?accelerate ?acl ?logging ?notification ?requestPayment " +
			"?analytics ?intelligent-tiering ?inventory ?metrics /key?acl /key?annotation /key?annotation&annotation-prefix=a&max-annotation-results=5",
		"400 InvalidRequest":                        "/key?legal-hold /key?retention&versionId=null",
		"404 NoSuchConfiguration":                   "?analytics&id=a ?intelligent-tiering&id=a ?inventory&id=a ?metrics&id=a",
		"404 NoSuchWebsiteConfiguration":            "?website",
		"404 ObjectLockConfigurationNotFoundError":  "?object-lock",
		"404 ReplicationConfigurationNotFoundError": "?replication",
	} {
		for target := range strings.FieldsSeq(targets) {
			line := "GET /lake" + target
			actual := server.send(testRequest{line: line})
			require.Equal(t, expected, fmt.Sprint(actual.status, " ", actual.code), line)
			require.NoError(t, xml.Unmarshal([]byte(actual.body), &struct{}{}), line)
			require.Len(t, store.takeCalls(), 1, line)

			require.Equal(t, "NoSuchBucket", emptyServer.send(testRequest{line: line}).code, line)
			require.Equal(t, "AccessDenied", server.send(testRequest{line: line, key: otherBucketKey}).code, line)
			for _, method := range []string{http.MethodPut, http.MethodDelete} {
				if method == http.MethodPut && expected == "400 InvalidRequest" {
					require.Equal(t, actual.code, server.send(testRequest{line: method + " /lake" + target}).code, target)
					require.Len(t, store.takeCalls(), 1, target)
				} else if _, isAccepted := neutralChanges[method+" /lake"+strings.TrimSuffix(target, "&id=a")]; !isAccepted {
					require.Equal(t, "NotImplemented", server.send(testRequest{line: method + " /lake" + target, body: "<AccessControlPolicy/>"}).code, "%s %s", method, target)
				}
			}
			require.Empty(t, store.takeCalls(), line)
		}
	}
	require.Equal(t, "AccessDenied", server.send(testRequest{line: "GET /lake/key?acl", key: server.createKey("read:lake/logs/")}).code)
}

// neutralChanges ask for what a probe reports.
var neutralChanges = map[string]struct {
	root, content  string
	expectedStatus int
}{
	"PUT /lake?abac":                   {"AbacStatus", "<Status>Disabled</Status>", http.StatusOK},
	"PUT /lake?logging":                {"BucketLoggingStatus", "", http.StatusOK},
	"PUT /lake?notification":           {"NotificationConfiguration", " ", http.StatusOK},
	"PUT /lake?requestPayment":         {"RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>", http.StatusOK},
	"DELETE /lake?replication":         {expectedStatus: http.StatusNoContent},
	"DELETE /lake?website":             {expectedStatus: http.StatusNoContent},
	"DELETE /lake?analytics":           {expectedStatus: http.StatusNotFound},
	"DELETE /lake?intelligent-tiering": {expectedStatus: http.StatusNotFound},
	"DELETE /lake?inventory":           {expectedStatus: http.StatusNotFound},
	"DELETE /lake?metrics":             {expectedStatus: http.StatusNotFound},
}

func TestOnlyChangesToTheCurrentStateAreAccepted(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	emptyServer := startServer(t, Config{Objects: &recordingStore{err: object.ErrNoSuchBucket}})
	for line, test := range neutralChanges {
		wrapContent := func(content string) testRequest {
			return testRequest{line: line, body: string(document(nil).open(test.root).raw(content).close(test.root))}
		}
		request := wrapContent(test.content)
		require.Equal(t, test.expectedStatus, server.send(request).status, line)
		require.Equal(t, "NoSuchBucket", emptyServer.send(request).code, line)
		request.key = server.createKey("read-put:lake")
		require.Equal(t, "AccessDenied", server.send(request).code, line)
		if test.root != "" {
			for _, content := range []string{test.content + "<Other><A/></Other>", "<Status>Enabled</Status>", "<Payer>Requester</Payer>"} {
				require.Equal(t, "NotImplemented", server.send(wrapContent(content)).code, line)
			}
		}
	}
}

func TestExpectedOwnerIsCheckedOnEveryOperation(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for name, request := range validRequests {
		headers := []string{expectedOwnerHeader}
		if strings.Contains(name, "Copy") {
			headers = append(headers, expectedSourceOwnerHeader)
		}
		for _, header := range headers {
			require.Equal(t, http.StatusForbidden, server.send(request.withHeaders(header+": 111122223333")).status, name)
			require.Empty(t, store.takeCalls(), name)
			require.Less(t, server.send(request.withHeaders(header+": tyto")).status, http.StatusMultipleChoices, name)
			require.Len(t, store.takeCalls(), 1, name)
		}
	}
}
