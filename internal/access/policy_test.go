package access

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

// fakeEnvironment has the values of the present keys.
type fakeEnvironment map[string]string

func (e fakeEnvironment) FindConditionValue(key string) (string, Presence) {
	switch value, isSet := e[key]; {
	case !isSet:
		return "", Absent
	case value == "(ambiguous)":
		return "", Ambiguous
	case value == "(earlier)":
		return "", CheckedEarlier
	}
	return e[key], Present
}

func createPrincipal(t *testing.T, grants ...string) *Principal {
	principal := &Principal{Key: &topology.AccessKey{Id: "KEY", Secret: "secret"}, Time: time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)}
	for _, text := range grants {
		grant, err := ParseGrant(text)
		require.NoError(t, err)
		principal.Key.Grants = append(principal.Key.Grants, grant)
	}
	return principal
}

func wrapStatements(statements ...string) string {
	return `{"Version": "2012-10-17", "Statement": [{` + strings.Join(statements, "}, {") + `}]}`
}

func parseLakePolicy(t *testing.T, statements ...string) *Policy {
	policy, err := ParseBucketPolicy([]byte(wrapStatements(statements...)), "lake")
	require.NoError(t, err)
	return policy
}

func TestPatternAgreesWithARegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tokens := [][2]string{{"a", "a"}, {"/", "/"}, {"é", "é"}, {"*", ".*"}, {"?", "."}, {"${*}", `\*`}, {"${?}", `\?`}, {"${$}", `\$`}}
	characters, matchCount := []rune("aa/é*?$"), 0
	for range 2000 {
		text, expression := "", ""
		for range random.IntN(6) {
			token := tokens[min(random.IntN(len(tokens)), random.IntN(len(tokens)+4))]
			text, expression = text+token[0], expression+token[1]
		}
		parsed, err := parsePattern(text, true)
		require.NoError(t, err)
		reference := regexp.MustCompile("^" + expression + "$")
		for range 20 {
			subject := ""
			for range random.IntN(6) {
				subject += string(characters[random.IntN(len(characters))])
			}
			actual := parsed.matches(subject)
			require.Equal(t, reference.MatchString(subject), actual, "%q against %q", text, subject)
			if actual {
				matchCount++
			}
		}
	}
	require.Greater(t, matchCount, 1000)
}

func TestOnlyReadWriteCanRemoveData(t *testing.T) {
	require.LessOrEqual(t, len(knownActions), 64*len(actionSet{}))
	readPut, read := createPrincipal(t, "read-put:lake"), createPrincipal(t, "read:lake")
	var actual []Action
	for action := range knownActions {
		request := &Request{Action: action, Bucket: "lake"}
		require.Equal(t, strings.HasPrefix(string(action), "s3:Get") || strings.HasPrefix(string(action), "s3:List"), read.Allows(request, nil, nil), action)
		if readPut.Allows(request, nil, nil) && !read.Allows(request, nil, nil) {
			actual = append(actual, action)
		}
	}
	require.ElementsMatch(t, []Action{PutObject, "s3:PutObjectAcl", "s3:PutObjectVersionAcl", "s3:AbortMultipartUpload", "s3:CreateBucket"}, actual)
	require.True(t, readPut.Allows(&Request{Action: PutObjectTagging, Bucket: "lake", Key: "a", IsPartOfPut: true}, nil, nil))
	require.Equal(t, "read-put:lake", FormatGrant(readPut.Key.Grants[0]))
	require.Equal(t, Action("s3:DeleteObjectVersion"), Action("s3:DeleteObject").SelectForVersion("null"))
}

func TestGrantsBucketPolicyAndSessionPoliciesCombine(t *testing.T) {
	const (
		allow = `"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::lake/data/*"`
		deny  = `"Effect": "Deny", "Principal": "*", "Action": "s3:get*", "Resource": "*"`
		other = `"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "*"`
	)
	for _, test := range []struct {
		grant                 string
		statements, inSession []string
		expected              bool
	}{
		{grant: "read:lake", expected: true},
		{grant: "read:other"},
		{grant: "read:lake", statements: []string{other}, expected: true},
		{grant: "read:other", statements: []string{other}},
		{grant: "read:other", statements: []string{allow}, expected: true},
		{grant: "read:lake", statements: []string{allow, deny}},
		{grant: "read:lake", statements: []string{deny, allow}},
		{grant: "read:lake", inSession: []string{allow}, expected: true},
		{grant: "read:other", inSession: []string{allow}},
		{grant: "read:other", statements: []string{allow}, inSession: []string{allow}, expected: true},
		{grant: "read:lake", statements: []string{allow}, inSession: []string{other}},
		{grant: "read:lake", statements: []string{deny}, inSession: []string{allow}},
		{grant: "read:lake", inSession: []string{allow, other}},
		{grant: "read:lake", inSession: []string{allow + "}, {" + deny}},
		{grant: "read:lake", statements: []string{strings.Replace(deny, `"*"`, `{"AWS": "OTHER"}`, 1)}, expected: true},
		{grant: "read:lake", statements: []string{strings.Replace(deny, `"*"`, `{"AWS": ["OTHER", "arn:aws:iam::1:user/KEY"]}`, 1)}},
		{grant: "read:lake", statements: []string{strings.Replace(deny, `"Principal": "*"`, `"NotPrincipal": {"AWS": "KEY"}`, 1)}, expected: true},
		{grant: "read:lake", statements: []string{strings.Replace(deny, `"Principal": "*"`, `"NotPrincipal": {"AWS": "OTHER"}`, 1)}},
		{grant: "read:lake", statements: []string{strings.Replace(deny, "Action", "NotAction", 1)}, expected: true},
		{grant: "read:other", statements: []string{strings.Replace(other, "Action", "NotAction", 1)}, expected: true},
		{grant: "read:other", statements: []string{strings.Replace(allow, `"Resource`, `"NotResource`, 1)}},
		{grant: "read:lake", statements: []string{strings.Replace(deny, `"Resource": "*"`, `"NotResource": "arn:aws:s3:::lake/public/*"`, 1)}},
	} {
		principal := createPrincipal(t, test.grant)
		var bucketPolicy *Policy
		if test.statements != nil {
			bucketPolicy = parseLakePolicy(t, test.statements...)
		}
		if test.inSession != nil {
			principal.Session = &Session{}
			for _, statement := range test.inSession {
				principal.Session.PolicyTexts = append(principal.Session.PolicyTexts, wrapStatements(statement))
			}
			require.NoError(t, NewTokens(nil).parsePolicies(principal.Session))
		}
		require.Equal(t, test.expected, principal.Allows(&Request{Action: GetObject, Bucket: "lake", Key: "data/a"}, bucketPolicy, nil), "%+v", test)
	}
}

func TestOnlyAnUnrestrictedKeyCanAlwaysReplaceAPolicy(t *testing.T) {
	denyAll := parseLakePolicy(t, `"Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "*"`)
	request, session := &Request{Action: "s3:PutBucketPolicy", Bucket: "lake"}, createPrincipal(t)
	session.Session = &Session{}
	require.True(t, createPrincipal(t).Allows(request, denyAll, nil))
	require.False(t, createPrincipal(t).Allows(&Request{Action: "s3:DeleteBucket", Bucket: "lake"}, denyAll, nil))
	require.False(t, createPrincipal(t, "read-write:lake").Allows(request, denyAll, nil))
	require.False(t, session.Allows(request, denyAll, nil))
}

func TestConditionOperators(t *testing.T) {
	environment := fakeEnvironment{
		"aws:sourceip": "10.1.2.3", "aws:securetransport": "false", "s3:max-keys": "100", "aws:useragent": "Trino*",
		"aws:referer": "(ambiguous)", "s3:x-amz-acl": "(earlier)",
	}
	// expected says whether the condition holds in an Allow, and in a Deny.
	for expected, conditions := range map[[2]bool][]string{
		{true, true}: {
			`"StringEquals": {"s3:prefix": ["other", "data/"]}`, `"StringLike": {"S3:Prefix": "d?t*"}`, `"StringNotLike": {"s3:prefix": "logs/*"}`,
			`"StringEqualsIgnoreCase": {"aws:UserAgent": "trino${*}"}`, `"StringNotEquals": {"s3:delimiter": "/"}`,
			`"StringEqualsIfExists": {"s3:delimiter": "/"}`, `"ForAllValues:StringEquals": {"s3:delimiter": "/"}`,
			`"Null": {"s3:delimiter": true, "s3:prefix": "false"}`, `"Bool": {"aws:SecureTransport": false}`,
			`"IpAddress": {"aws:SourceIp": ["::1", "10.1.0.0/16"]}`, `"NotIpAddress": {"aws:SourceIp": "10.1.2.4"}`,
			`"NumericLessThanEquals": {"s3:max-keys": 100}, "NumericGreaterThan": {"s3:max-keys": "99"}`,
			`"DateLessThan": {"aws:CurrentTime": "2027-01-10T00:00:01Z"}`, `"ArnLike": {"aws:PrincipalArn": "arn:aws:iam::*:user/KEY"}`,
		},
		{false, false}: {
			`"StringEquals": {"s3:prefix": "d*"}`, `"StringLike": {"s3:prefix": "d${*}"}`, `"StringNotEquals": {"s3:prefix": ["other", "data/"]}`,
			`"StringLike": {"s3:delimiter": "*"}`, `"StringEqualsIfExists": {"s3:prefix": "other"}`, `"ForAnyValue:StringNotEquals": {"s3:delimiter": "/"}`,
			`"Null": {"s3:prefix": "true"}`, `"Null": {"s3:versionid": "false"}`, `"Bool": {"aws:SecureTransport": "TRUE"}`,
			`"IpAddress": {"aws:SourceIp": "10.2.0.0/16"}`, `"NumericNotEquals": {"s3:max-keys": 100}`, `"DateGreaterThan": {"aws:EpochTime": "2027-01-10"}`,
			`"StringEquals": {"s3:prefix": "data/", "aws:userid": "OTHER"}`,
		},
		{false, true}: {`"StringEquals": {"aws:Referer": "a"}`, `"StringNotEquals": {"aws:Referer": "a"}`},
		{true, false}: {`"StringEquals": {"s3:x-amz-acl": "a"}`, `"Null": {"s3:x-amz-acl": "true"}`},
	} {
		for _, condition := range conditions {
			allows := func(grant, effect string) bool {
				policy := parseLakePolicy(t, fmt.Sprintf(`"Effect": %q, "Principal": "*", "Action": "*", "Resource": "*", "Condition": {%s}`, effect, condition))
				return createPrincipal(t, grant).Allows(&Request{Action: ListBucket, Bucket: "lake", IsListing: true, Prefix: "data/"}, policy, environment)
			}
			require.Equal(t, expected, [2]bool{allows("read:other", "Allow"), !allows("read:lake", "Deny")}, condition)
		}
	}
}

func TestPolicyThatCannotBeEvaluatedAsWrittenIsRefused(t *testing.T) {
	const valid = `"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::lake/*"`
	replace := func(old, replacement string) string {
		return wrapStatements(strings.Replace(valid, old, replacement, 1))
	}
	addCondition := func(condition string) string { return wrapStatements(valid + `, "Condition": {` + condition + `}`) }
	for text, expected := range map[string]string{
		"": "not valid JSON", wrapStatements(valid) + "{}": "not valid JSON", replace("lake/*", "lake/\xff"): "UTF-8",
		"[]": "not a JSON object", `{"Statement": []}`: "no Statement", `{"Version": {}, "Statement": {}}`: "Version",
		wrapStatements(valid) + strings.Repeat(" ", MaxPolicySize):    "at most 20480",
		wrapStatements(valid + `, "Effect": "Allow"`):                 "repeated",
		wrapStatements(valid + `, "Conditions": {}`):                  `the member "Conditions"`,
		wrapStatements(valid + `, "Condition": null`):                 "null",
		wrapStatements(valid + `, "NotAction": "*"`):                  "either Action or NotAction",
		replace("Deny", "deny"):                                       "Effect",
		replace(`"Principal": "*", `, ""):                             "either Principal",
		replace(`"*"`, `{"Service": "logs"}`):                         `"Service"`,
		replace(`"*"`, `{"AWS": "arn:aws:iam::1:root"}`):              "access key ID",
		replace(`"*"`, `{"AWS": []}`):                                 "at least one",
		replace(`"Deny", "Principal"`, `"Allow", "NotPrincipal"`):     "needs the Effect Deny",
		replace("GetObject", "GetObjects"):                            "not an action",
		replace("s3:GetObject", "sts:AssumeRole"):                     "not an action",
		replace("arn:aws:s3:::", ""):                                  "neither * nor",
		replace("lake/*", "lakes/*"):                                  "not in the bucket",
		replace("lake/*", "lak"):                                      "not in the bucket",
		replace("lake/*", "lake/${aws:username}/*"):                   "policy variable",
		replace("lake/*", "lake/"+strings.Repeat("?", 65)):            "more than 64",
		addCondition(`"StringSimilar": {"s3:prefix": "a"}`):           `operator "StringSimilar"`,
		addCondition(`"StringSimilar": {}`):                           "has no key",
		addCondition(`"StringEquals": {"s3:ExistingObjectTag/a": 1}`): "condition key",
		addCondition(`"StringEquals": {"aws:SourceIp": "10.0.0.1"}`):  "does not apply",
		addCondition(`"StringEquals": {"s3:prefix": "${a}"}`):         "policy variable",
		addCondition(`"IpAddress": {"aws:SourceIp": "10.0.0/8"}`):     "not an IPv4",
		addCondition(`"Bool": {"aws:SecureTransport": "no"}`):         "neither true nor false",
		addCondition(`"NumericEquals": {"s3:max-keys": 1.5}`):         "not an integer",
		addCondition(`"DateEquals": {"aws:CurrentTime": "today"}`):    "RFC 3339",
	} {
		_, err := ParseBucketPolicy([]byte(text), "lake")
		require.ErrorContains(t, err, expected, text)
	}
}

// BenchmarkAuthorization measures what a GET spends on its token and on a catalog's policy, without the signature.
func BenchmarkAuthorization(b *testing.B) {
	tokens, key := NewTokens(nil), &topology.AccessKey{Id: "KEY", Secret: GenerateSecret(), Grants: []*topology.Grant{{Bucket: "lake"}}}
	session, err := tokens.Issue(Principal{Key: key}, SessionRequest{PolicyTexts: []string{wrapStatements(
		`"Effect": "Allow", "Action": ["s3:PutObject", "s3:DeleteObject"], "Resource": "arn:aws:s3:::lake/db/events/*"`,
		`"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::lake", "Condition": {"StringLike": {"s3:prefix": "db/events/*"}}`,
		`"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::lake/db/events/*"`,
	)}})
	require.NoError(b, err)
	request := &Request{Action: GetObject, Bucket: "lake", Key: "db/events/data/00000-0-0123456789abcdef.parquet"}
	for _, variant := range []string{"key", "cached session", "new session"} {
		b.Run(variant, func(b *testing.B) {
			principal := &Principal{Key: key}
			for b.Loop() {
				if variant == "new session" {
					tokens.sessions.Invalidate(session.ID)
				}
				if variant != "key" {
					principal.Session, err = tokens.open(session.ID, session.Token)
				}
				if err != nil || variant != "key" && !principal.Session.hasParent(key) || !principal.Allows(request, nil, nil) {
					b.Fatal("the request was refused", err)
				}
			}
		})
	}
}
