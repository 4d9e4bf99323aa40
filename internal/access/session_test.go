package access

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

const readDataPolicy = `{"Statement": {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::lake/data/*"}}`

func TestTokenOpensOnlyUnchangedForItsIDAndCluster(t *testing.T) {
	issuer, parent := NewTokens([]byte("cluster")), *createPrincipal(t)
	request := SessionRequest{Name: "job", PolicyTexts: []string{readDataPolicy}, Duration: time.Hour}
	session, err := issuer.Issue(parent, request)
	require.NoError(t, err)
	other, err := issuer.Issue(parent, SessionRequest{Duration: time.Hour})
	require.NoError(t, err)

	otherNode := NewTokens([]byte("cluster"))
	actual, err := otherNode.open(session.ID, session.Token)
	require.NoError(t, err)
	require.Equal(t, session, actual)

	// The session is now cached.
	invalidTokens := []string{other.Token, session.Token + "A", session.Token + "\n", tokenPrefix}
	for index := range len(session.Token) {
		changed := []byte(session.Token)
		changed[index] ^= 1
		invalidTokens = append(invalidTokens, string(changed), session.Token[:index])
	}
	for _, token := range invalidTokens {
		_, err = otherNode.open(session.ID, token)
		require.ErrorIs(t, err, ErrInvalidToken, token)
	}
	_, err = otherNode.open(parent.Key.Id, session.Token)
	require.ErrorIs(t, err, ErrInvalidToken)
	_, err = NewTokens([]byte("other cluster")).open(session.ID, session.Token)
	require.ErrorIs(t, err, ErrInvalidToken)

	require.True(t, actual.hasParent(parent.Key))
	require.False(t, actual.hasParent(&topology.AccessKey{Id: parent.Key.Id, Secret: "imported later"}))
}

func TestChildSessionCanDoNoMoreAndEndsNoLater(t *testing.T) {
	tokens, principal := NewTokens(nil), createPrincipal(t)
	principal.Key.ExpiresUnixSeconds = principal.Time.Add(2 * time.Hour).Unix()
	issue := func(duration time.Duration, policies ...string) (err error) {
		session, err := tokens.Issue(*principal, SessionRequest{PolicyTexts: policies, Duration: duration})
		if err == nil {
			principal.Session, err = tokens.open(session.ID, session.Token)
		}
		return err
	}
	require.NoError(t, issue(3*time.Hour))
	require.Equal(t, principal.Key.ExpiresUnixSeconds, principal.Session.ExpiresUnixSeconds)
	require.ErrorIs(t, issue(time.Hour, "{}"), ErrInvalidPolicy)
	incompressible := ""
	for range 500 {
		incompressible += rand.Text()
	}
	require.ErrorIs(t, issue(time.Hour, strings.Replace(readDataPolicy, "data", incompressible, 1)), ErrTokenTooLarge)
	require.NoError(t, issue(time.Hour, readDataPolicy))
	require.NoError(t, issue(2*time.Hour, strings.Replace(readDataPolicy, "data/", "", 1)))
	require.ErrorIs(t, issue(time.Hour), ErrChainTooLong)

	require.True(t, principal.Allows(&Request{Action: GetObject, Bucket: "lake", Key: "data/a"}, nil, nil))
	require.False(t, principal.Allows(&Request{Action: GetObject, Bucket: "lake", Key: "secret"}, nil, nil))
	principal.Time = principal.Time.Add(time.Hour - time.Second)
	require.NoError(t, principal.CheckExpiry())
	principal.Time = principal.Time.Add(time.Second)
	require.ErrorIs(t, principal.CheckExpiry(), ErrExpiredToken)
}
