package s3

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// testAccess implements Access.
type testAccess struct {
	// keys and sessions are keyed by ID.
	keys, sessions sync.Map
	tokens         *access.Tokens
}

func newTestAccess() *testAccess { return &testAccess{tokens: access.NewTokens(nil)} }

func (a *testAccess) Resolve(id, token string) (principal access.Principal, err error) {
	if token != "" {
		session, isFound := a.sessions.Load(id)
		if principal.Session, _ = session.(*access.Session); !isFound || principal.Session.Token != token {
			return access.Principal{}, access.ErrInvalidToken
		}
		id = principal.Session.ParentID
	}
	key, isFound := a.keys.Load(id)
	if !isFound {
		return access.Principal{}, access.ErrUnknownKey
	}
	principal.Key, principal.Time = key.(*topology.AccessKey), time.Now()
	return principal, nil
}

func (a *testAccess) Confirm(principal access.Principal) (*topology.AccessKey, uint64, error) {
	current, err := a.Resolve(principal.Key.Id, "")
	return current.Key, topology.InitialRevocationVersion, err
}

func (a *testAccess) IssueSession(parent access.Principal, request access.SessionRequest) (*access.Session, error) {
	session, err := a.tokens.Issue(parent, request)
	if err == nil {
		a.sessions.Store(session.ID, session)
	}
	return session, err
}

// policyStore has the policy of the bucket "lake". Its cache is always current.
type policyStore struct {
	text atomic.Pointer[string]
	// readCount counts the reads that would be messages.
	readCount atomic.Int64
}

func (s *policyStore) ResolveBucketPolicy(_ context.Context, bucket string) (object.BucketPolicy, error) {
	if text := s.text.Load(); text != nil && bucket == "lake" {
		return object.BucketPolicy{Text: []byte(*text), HasBucket: true}, nil
	}
	return object.BucketPolicy{CORS: testSettings.CORS, HasBucket: true}, nil
}

func (s *policyStore) GetBucketPolicy(ctx context.Context, bucket string) (object.BucketPolicy, error) {
	s.readCount.Add(1)
	return s.ResolveBucketPolicy(ctx, bucket)
}

func (s *policyStore) IsBucketPolicyCached(object.BucketPolicy) bool { return true }

func (s *policyStore) SetBucketPolicy(_ context.Context, _ string, text []byte) error {
	s.text.Store(new(string(text)))
	return nil
}

// formatStatement takes the actions and the resources without their prefixes, separated by spaces.
func formatStatement(effect, actions, resources, condition string) string {
	return fmt.Sprintf(`{"Effect": %q, "Principal": "*", "Action": ["s3:%s"], "Resource": ["arn:aws:s3:::%s"], "Condition": {%s}}`,
		effect, strings.ReplaceAll(actions, " ", `", "s3:`), strings.ReplaceAll(resources, " ", `", "arn:aws:s3:::`), condition)
}

func formatPolicy(statements ...string) string {
	return `{"Statement": [` + strings.Join(statements, ", ") + `]}`
}

func (s *testServer) putPolicy(statements ...string) {
	actual := s.send(testRequest{line: "PUT /lake?policy", body: formatPolicy(statements...)})
	require.Equal(s.t, http.StatusNoContent, actual.status, actual.body)
}

// createSession returns a request that has only the credentials of a session of unrestrictedKey.
func (s *testServer) createSession(duration time.Duration, statements ...string) testRequest {
	session, err := s.IssueSession(access.Principal{Key: unrestrictedKey, Time: time.Now()},
		access.SessionRequest{Name: "job", Duration: duration, PolicyTexts: []string{formatPolicy(statements...)}})
	require.NoError(s.t, err)
	return testRequest{key: &topology.AccessKey{Id: session.ID, Secret: session.Secret}, headers: []string{tokenHeader + ": " + session.Token}}
}

// withSession takes a result of createSession. A presigned request gets the token in its query.
func (r testRequest) withSession(session testRequest) testRequest {
	if r.key = session.key; !r.isPresigned {
		return r.withHeaders(session.headers...)
	}
	if !strings.Contains(r.line, "?") {
		r.line += "?"
	}
	r.line += "&" + tokenParameter + "=" + url.QueryEscape(strings.TrimPrefix(session.headers[0], tokenHeader+": "))
	return r
}

func getXMLText(document, name string) string {
	for decoder := xml.NewDecoder(strings.NewReader(document)); ; {
		token, err := decoder.Token()
		if err != nil {
			return ""
		}
		var text string
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == name && decoder.DecodeElement(&text, &start) == nil {
			return text
		}
	}
}

func (s *policyStore) ReadRevocationFloor(context.Context) error { return nil }
