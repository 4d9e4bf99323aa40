//go:build linux

package main

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"time"
)

// accessChangeCount is the number of changes in a round. Value i of a policy or of grants permits only the object i.
const accessChangeCount = 4

// createAccessKey takes the zero expiryTime for a key that does not expire.
func createAccessKey(grant string, expiryTime time.Time) (key *accessKey, isCreated bool) {
	key = &accessKey{}
	return key, chooseNode().callAdmin("POST", "/v1/keys", map[string]any{"name": fmt.Sprint("key-", lastID.Add(1)), "grants": []string{grant}, "expires": expiryTime}, key, 15) == nil
}

func revokeAccessKey(key *accessKey) bool {
	return chooseNode().callAdmin("DELETE", "/v1/keys/"+key.ID, nil, nil, 15) == nil
}

// requestSession calls an action of STS. The caller's key is nil for a web identity.
func requestSession(caller *accessKey, parameters url.Values) (session *accessKey, answer response) {
	parameters.Set("RoleSessionName", "checker")
	answer = sendRequest(chooseNode(), request{method: "GET", path: "/", query: parameters, key: caller, isSTS: true})
	var document struct {
		Result struct {
			Credentials struct{ AccessKeyId, SecretAccessKey, SessionToken string }
		} `xml:",any"`
		ResponseMetadata struct{}
	}
	if answer.status != 200 || xml.Unmarshal(answer.body, &document) != nil {
		return nil, answer
	}
	credentials := document.Result.Credentials
	sessionSecrets.Store(credentials.SecretAccessKey, credentials.SessionToken)
	return &accessKey{credentials.AccessKeyId, credentials.SecretAccessKey, credentials.SessionToken}, answer
}

// assumeRole returns nil after a failure. resource is what the session may use, as BUCKET/KEY with wildcards.
func assumeRole(parent *accessKey, resource string) *accessKey {
	policy := fmt.Sprintf(`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":"s3:*","Resource":"arn:aws:s3:::%s"}]}`, resource)
	session, _ := requestSession(parent, url.Values{"Action": {"AssumeRole"}, "RoleArn": {"arn:aws:iam::000000000000:role/any"}, "Policy": {policy}})
	return session
}

func writeProbedObjects(bucket string) bool {
	for value := range accessChangeCount + 1 {
		if !sendSimpleRequest("PUT", fmt.Sprint(bucket, "/", value), "probe", nil).isSuccess() {
			return false
		}
	}
	return true
}

// sendAccessProbe reads or writes an object of writeProbedObjects, with one of keys.
func sendAccessProbe(target *node, bucket string, value int, keys ...*accessKey) response {
	input := request{method: "GET", path: fmt.Sprint(bucket, "/", value), key: keys[rand.IntN(len(keys))], isPresigned: rand.IntN(3) == 0}
	if rand.IntN(3) == 0 {
		input.method, input.body = "PUT", []byte("probe")
	}
	return sendRequest(target, input)
}

func probePermission(bucket string, keys ...*accessKey) func(*node, int) (response, bool, bool) {
	return func(target *node, value int) (response, bool, bool) {
		answer := sendAccessProbe(target, bucket, value, keys...)
		return answer, answer.status == 200, answer.status == 200 || answer.errorText == "AccessDenied"
	}
}

// runAccessRound takes one key and a session of it through changes of grants, changes of a policy, and a revocation.
func runAccessRound(bucket string) {
	name := bucket[1:]
	key, isCreated := createAccessKey("read-put:"+name+"/0", time.Time{})
	if !isCreated {
		return
	}
	session := assumeRole(key, name+"/*")
	if session == nil || !writeProbedObjects(bucket) {
		revokeAccessKey(key)
		return
	}
	setGrants := func(grant string) bool {
		return chooseNode().callAdmin("PUT", "/v1/keys/"+key.ID+"/grants", []string{grant}, nil, 15) == nil
	}
	permissions := setting{subject: bucket, changeCount: accessChangeCount, probe: probePermission(bucket, key, session)}
	if rand.IntN(2) == 0 {
		permissions.change = func(value int) bool { return setGrants(fmt.Sprintf("read-put:%s/%d", name, value)) }
		permissions.runRound(promiseGrants)
	} else {
		permissions.change = func(value int) bool {
			statement := fmt.Sprintf(`"Principal":{"AWS":%q},"Action":["s3:GetObject","s3:PutObject"],"Resource":"arn:aws:s3:::%s/`, key.ID, name)
			return configureBucket(bucket, "policy", fmt.Sprintf(`{"Version":"2012-10-17","Statement":[{"Effect":"Deny",%s0"},{"Effect":"Allow",%[1]s%d"}]}`, statement, value))
		}
		permissions.runRound(promisePolicy)
	}
	// With the whole bucket granted, only the revocation can refuse the last object.
	setGrants("read-put:" + name)
	runInvalidationRound(promiseRevocation, bucket, func() bool { return revokeAccessKey(key) }, key, session)
}

// runInvalidationRound probes keys until and after invalidate has ended them.
func runInvalidationRound(checked promise, bucket string, invalidate func() bool, keys ...*accessKey) {
	var hasBegun atomic.Bool
	setting{subject: keys[0].ID, changeCount: 1,
		change: func(int) bool { hasBegun.Store(true); return invalidate() },
		probe: func(target *node, value int) (response, bool, bool) {
			// An earlier refusal shows nothing: the node may have been down when the key was created.
			isRefusalDefinite := hasBegun.Load()
			answer := sendAccessProbe(target, bucket, accessChangeCount, keys...)
			return answer, (answer.status == 200) == (value == 0), answer.status == 200 || isRefusalDefinite && answer.isDefinite()
		},
	}.runRound(checked)
}

func runKeyExpiryRound(bucket string) {
	expiryTime := time.Now().Add(8 * time.Second).Truncate(time.Second)
	key, isCreated := createAccessKey("read-put:"+bucket[1:], expiryTime)
	if !isCreated {
		return
	}
	if session := assumeRole(key, "*"); session != nil && writeProbedObjects(bucket) {
		// A node whose clock is behind knows the majority's time to within a second.
		runInvalidationRound(promiseKeyExpiry, bucket, func() bool { time.Sleep(time.Until(expiryTime) + time.Second); return true }, key, session)
	}
}

// runSessionRound narrows a session twice, and uses it on every node.
func runSessionRound(bucket string) {
	wide := assumeRole(&defaultKey, bucket[1:]+"/1")
	if wide == nil || !writeProbedObjects(bucket) {
		return
	}
	nested := assumeRole(wide, "*")
	if nested == nil {
		return
	}
	forged := &accessKey{wide.ID, wide.Secret, nested.sessionToken}
	runConcurrently(nodes, len(nodes), func(n *node) {
		promiseSession.verifyStatus("within the policy", sendAccessProbe(n, bucket, 1, wide, nested), 200)
		promiseSession.verifyStatus("outside the policy", sendAccessProbe(n, bucket, 2, wide, nested), 403)
		answer := sendAccessProbe(n, bucket, 1, forged)
		promiseSession.verify(!answer.isSuccess(), "the token of another session: %v", answer)
	})
	sleepSeconds(5)
}
