package s3

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/webidentity"
	"github.com/tyto-store/tyto/internal/webidentity/issuertest"
)

// sendForm signs signedForm for service with unrestrictedKey, unless service is empty, and sends form.
func (s *testServer) sendForm(service, signedForm, form string) (status int, body string) {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+s.address, strings.NewReader(form))
	require.NoError(s.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
	if digest := sha256.Sum256([]byte(signedForm)); service != "" {
		credentials := aws.Credentials{AccessKeyID: unrestrictedKey.Id, SecretAccessKey: unrestrictedKey.Secret}
		request.Header.Set("x-amz-content-sha256", hex.EncodeToString(digest[:]))
		require.NoError(s.t, v4.NewSigner().SignHTTP(s.t.Context(), credentials, request, hex.EncodeToString(digest[:]), service, DefaultRegion, time.Now()))
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(content)
}

func TestAssumeRoleRefusesWhatItWouldNotEnforce(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	const assume = "Action=AssumeRole&Version=2011-06-15"
	policy := "&Policy=" + url.QueryEscape(formatPolicy(formatStatement("Allow", "GetObject", "lake/*", "")))
	for form, expected := range map[string]string{
		assume: "",
		assume + policy + "&ExternalId=a&Tags.member.1.Key=a&Tags.member.1.Value=b&TransitiveTagKeys.member.1=a&PolicyArns=": "",
		assume + "&Policy=":                                     "MalformedPolicyDocument",
		assume + policy + policy:                                "ValidationError",
		assume + "&Policy.member.1=a":                           "ValidationError",
		assume + "&policy=a":                                    "ValidationError",
		assume + "&PolicyArns.member.1.arn=a":                   "ValidationError",
		assume + "&DurationSeconds=899":                         "ValidationError",
		assume + "&DurationSeconds=43201":                       "ValidationError",
		assume + "&RoleSessionName=a%0Ab":                       "ValidationError",
		assume + "&Policy=%zz":                                  "ValidationError",
		assume + strings.Repeat("&", maxFormSize+1-len(assume)): "ValidationError",
		"Action=ListRoles":                                      "InvalidAction",
	} {
		status, body := server.sendForm("sts", form, form)
		require.Equal(t, expected, getXMLText(body, "Code"), body)
		require.Equal(t, expected == "", status == http.StatusOK && getXMLText(body, "SessionToken") != "")
	}
	for service, expected := range map[string]string{"sts": "SignatureDoesNotMatch", "s3": "AuthorizationHeaderMalformed", "": "AccessDenied"} {
		_, body := server.sendForm(service, assume+policy, assume)
		require.Contains(t, body, "<ErrorResponse")
		require.Equal(t, expected, getXMLText(body, "Code"))
	}
}

func TestSessionNeedsItsTokenAndEndsWithItsTimeOrParent(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	all := formatStatement("Allow", "*", "*", "")
	session, expired := server.createSession(time.Hour, all), server.createSession(0, all)
	for _, isPresigned := range []bool{false, true} {
		server.keys.Store(unrestrictedKey.Id, unrestrictedKey)
		get := testRequest{line: "GET /lake/key", isPresigned: isPresigned}
		require.Equal(t, http.StatusOK, server.send(get.withSession(session)).status)
		require.Equal(t, "ExpiredToken", server.send(get.withSession(expired)).code)
		require.Equal(t, "InvalidAccessKeyId", server.send(testRequest{line: get.line, isPresigned: isPresigned, key: session.key}).code)
		require.Equal(t, "InvalidToken", server.send(get.withSession(testRequest{key: session.key, headers: expired.headers})).code)
		withParentSecret := testRequest{key: &topology.AccessKey{Id: session.key.Id, Secret: unrestrictedKey.Secret}, headers: session.headers}
		require.Equal(t, "SignatureDoesNotMatch", server.send(get.withSession(withParentSecret)).code)
		server.keys.Delete(unrestrictedKey.Id)
		require.Equal(t, "InvalidAccessKeyId", server.send(get.withSession(session)).code)
	}
}

func TestWebIdentityGetsASessionOfItsRolesKey(t *testing.T) {
	t.Parallel()
	issuer := issuertest.Start(t)
	roles, err := webidentity.LoadRoles(issuer.WriteRoles("read:lake"))
	require.NoError(t, err)
	server := startServer(t, Config{Objects: &recordingStore{}, WebIdentityRoles: roles})
	assume := func(role, token string) string {
		_, body := server.sendForm("", "", "Action=AssumeRoleWithWebIdentity&RoleArn=arn:aws:iam::1:role/"+role+"&WebIdentityToken="+token)
		return body
	}
	token := issuer.Sign(issuer.GetClaims())
	require.Equal(t, "AccessDenied", getXMLText(assume("engine", token), "Code"), "the key does not exist")
	server.createKey("read:lake")
	require.Equal(t, "AccessDenied", getXMLText(assume("other", token), "Code"))
	require.Equal(t, "InvalidIdentityToken", getXMLText(assume("engine", "a"+token), "Code"))

	result := assume("engine", token)
	require.Equal(t, "lake:trino", getXMLText(result, "SubjectFromWebIdentityToken"))
	session := testRequest{
		key:     &topology.AccessKey{Id: getXMLText(result, "AccessKeyId"), Secret: getXMLText(result, "SecretAccessKey")},
		headers: []string{tokenHeader + ": " + getXMLText(result, "SessionToken")},
	}
	require.Equal(t, http.StatusOK, server.send(validRequests["GetObject"].withSession(session)).status)
	require.Equal(t, "AccessDenied", server.send(validRequests["PutObject"].withSession(session)).code)
}
