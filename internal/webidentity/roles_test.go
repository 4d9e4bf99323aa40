package webidentity

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/webidentity/issuertest"
)

func TestOnlyAValidTokenOfAListedSubjectAssumesTheRole(t *testing.T) {
	issuer, otherIssuer, now := issuertest.Start(t), issuertest.Start(t), time.Now()
	roles, err := LoadRoles(issuer.WriteRoles("KEY"))
	require.NoError(t, err)
	valid := issuer.Sign(issuer.GetClaims())
	identity, err := roles.Verify(t.Context(), "engine", valid+"\n", now)
	require.NoError(t, err)
	require.Equal(t, []string{"KEY", "lake:trino"}, []string{identity.AccessKeyID, identity.Subject})

	signChanged := func(change func(*jwt.Claims)) string {
		claims := issuer.GetClaims()
		change(&claims)
		return issuer.Sign(claims)
	}
	parts := strings.Split(valid, ".")
	replaceHeader := func(header, signature string) string {
		return base64.RawURLEncoding.EncodeToString([]byte(header)) + "." + parts[1] + "." + signature
	}
	otherSubject := signChanged(func(claims *jwt.Claims) { claims.Subject = "lakes:trino" })
	for expected, tokens := range map[error][]string{
		ErrNotAllowed:   {otherSubject},
		ErrExpiredToken: {signChanged(func(claims *jwt.Claims) { claims.Expiry = jwt.NewNumericDate(now) })},
		ErrInvalidToken: {
			"", replaceHeader(`{"alg":"none"}`, ""), replaceHeader(`{"alg":"HS256"}`, parts[2]),
			parts[0] + "." + parts[1] + "." + strings.Split(otherSubject, ".")[2],
			otherIssuer.Sign(issuer.GetClaims()), otherIssuer.Sign(otherIssuer.GetClaims()),
			signChanged(func(claims *jwt.Claims) { claims.Issuer = otherIssuer.URL }),
			signChanged(func(claims *jwt.Claims) { claims.Audience = jwt.Audience{"other"} }),
			signChanged(func(claims *jwt.Claims) { claims.Expiry = nil }),
			signChanged(func(claims *jwt.Claims) { claims.NotBefore = jwt.NewNumericDate(now.Add(time.Hour)) }),
		},
	} {
		for index, token := range tokens {
			_, err := roles.Verify(t.Context(), "engine", token, now)
			require.ErrorIs(t, err, expected, index)
		}
	}
	require.Zero(t, otherIssuer.FetchCount.Load())
	_, err = roles.Verify(t.Context(), "other", valid, now)
	require.ErrorIs(t, err, ErrNotAllowed)
}

func TestKeysFollowRotationsAndOutlastAShortOutage(t *testing.T) {
	issuer := issuertest.Start(t)
	cache, verifyAfter := startClockedRoles(t, issuer)
	first := issuer.Sign(issuer.GetClaims())
	require.NoError(t, verifyAfter(0, first))
	issuer.RotateKey()
	second := issuer.Sign(issuer.GetClaims())
	require.ErrorIs(t, verifyAfter(0, second), ErrInvalidToken)
	require.EqualValues(t, 1, issuer.FetchCount.Load())
	cache.waiterCount.Store(maxWaiters)
	require.ErrorIs(t, verifyAfter(minFetchInterval, second), ErrIssuerUnavailable)
	cache.waiterCount.Store(0)
	require.NoError(t, verifyAfter(0, second))
	require.ErrorIs(t, verifyAfter(0, first), ErrInvalidToken)

	issuer.IsDown.Store(true)
	require.NoError(t, verifyAfter(refreshAge, second))
	require.ErrorIs(t, verifyAfter(maxKeyAge, second), ErrIssuerUnavailable)
	issuer.IsDown.Store(false)
	require.NoError(t, verifyAfter(minFetchInterval, second))
	issuer.RotateKey()
	require.ErrorIs(t, verifyAfter(refreshAge, second), ErrInvalidToken)
}

func TestInvalidRoleFileNamesTheCause(t *testing.T) {
	const valid = `{name: a, issuer: "http://127.0.0.1:1", audience: b, subjects: [c], access_key: d}`
	path := filepath.Join(t.TempDir(), "roles.yaml")
	for content, expected := range map[string]string{
		valid + ", " + valid: "repeated",
		"null":               "expected name",
		strings.Replace(valid, "audience: b, ", "", 1):         "expected name",
		strings.Replace(valid, "subjects", "subject", 1):       "subject not found",
		strings.Replace(valid, "[c]", `["a*c"]`, 1):            "at most at its end",
		strings.Replace(valid, "127.0.0.1", "issuer.test", 1):  "expected https",
		strings.Replace(valid, "}", ", ca_file: "+path+"}", 1): "no PEM certificate",
	} {
		require.NoError(t, os.WriteFile(path, []byte("roles: ["+content+"]"), 0o600))
		_, err := LoadRoles(path)
		require.ErrorContains(t, err, expected, content)
	}
}

// startClockedRoles returns the cache of the issuer's keys, and a function that advances its clock and verifies a token.
func startClockedRoles(t *testing.T, issuer *issuertest.Issuer) (*keyCache, func(time.Duration, string) error) {
	roles, err := LoadRoles(issuer.WriteRoles("KEY"))
	require.NoError(t, err)
	cache, now := roles.byName["engine"].keys, time.Now()
	cache.getTime = func() time.Time { return now }
	return cache, func(delay time.Duration, token string) error {
		now = now.Add(delay)
		_, err := roles.Verify(t.Context(), "engine", token, now)
		return err
	}
}

func TestBurstUsesOldKeysOnlyWhileTheIssuerIsDown(t *testing.T) {
	t.Parallel()
	issuer := issuertest.Start(t)
	cache, verifyAfter := startClockedRoles(t, issuer)
	token := issuer.Sign(issuer.GetClaims())
	require.NoError(t, verifyAfter(0, token))
	cache.waiterCount.Store(maxWaiters)
	require.ErrorIs(t, verifyAfter(refreshAge, token), ErrIssuerUnavailable)

	issuer.IsDown.Store(true)
	cache.waiterCount.Store(0)
	require.NoError(t, verifyAfter(0, token))
	cache.waiterCount.Store(maxWaiters)
	require.NoError(t, verifyAfter(minFetchInterval, token))
	require.ErrorIs(t, verifyAfter(time.Minute, token), ErrIssuerUnavailable, "the issuer may have returned")
}

func TestKeyThatIsReplacedWithoutANewIDIsFetched(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"", "constant"} {
		issuer := issuertest.Start(t)
		_, verifyAfter := startClockedRoles(t, issuer)
		for range 2 {
			issuer.ReplaceKey(id)
			require.NoError(t, verifyAfter(minFetchInterval, issuer.Sign(issuer.GetClaims())))
		}
	}
}
