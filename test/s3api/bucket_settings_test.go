package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func makeTags(keysAndValues ...string) (tags []types.Tag) {
	for index := 0; index < len(keysAndValues); index += 2 {
		tags = append(tags, types.Tag{Key: &keysAndValues[index], Value: &keysAndValues[index+1]})
	}
	return tags
}

func (f *fixture) expectBucketTags(keysAndValues ...string) {
	f.t.Helper()
	output, err := f.reader.GetBucketTagging(f.t.Context(), &s3.GetBucketTaggingInput{Bucket: f.bucket})
	if len(keysAndValues) == 0 {
		require.Equal(f.t, "NoSuchTagSet", getErrorCode(err))
		return
	}
	require.NoError(f.t, err)
	require.Equal(f.t, makeTags(keysAndValues...), output.TagSet)
}

// sendControlRequest calls the S3 Control API for the tags of the bucket.
func (f *fixture) sendControlRequest(method, query, body string) rawResponse {
	control := *f
	control.bucket = new("v20180820")
	return f.send(control.signRequest(method, "/tags/arn%3Aaws%3As3%3A%3A%3A"+*f.bucket+query, time.Now(), "x-amz-account-id: 000000000000"), body)
}

func checkBucketTags(f *fixture) {
	ctx := f.t.Context()
	f.expectBucketTags()
	f.bucket = new(*f.bucket + "-tagged")
	createBucket := func(keysAndValues ...string) error {
		_, err := f.writer.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{Tags: makeTags(keysAndValues...)}})
		return err
	}
	require.Equal(f.t, "InvalidTag", getErrorCode(createBucket("aws:team", "a")))
	missing := f.sendControlRequest(http.MethodGet, "", "")
	require.Equal(f.t, http.StatusNotFound, missing.status)
	require.Contains(f.t, missing.body, "<ErrorResponse><Error><Code>NoSuchBucket</Code>")
	for range 2 {
		require.NoError(f.t, createBucket("team", "<ads> & é", "empty", ""))
	}
	require.Equal(f.t, "BucketAlreadyOwnedByYou", getErrorCode(createBucket("team", "other")))
	f.expectBucketTags("team", "<ads> & é", "empty", "")

	added := "<TagResourceRequest><Tags><Tag><Key>team</Key><Value>a</Value></Tag><Tag><Key>cost</Key><Value>b</Value></Tag></Tags></TagResourceRequest>"
	require.Equal(f.t, http.StatusNoContent, f.sendControlRequest(http.MethodPost, "", added).status)
	f.expectBucketTags("empty", "", "team", "a", "cost", "b")
	require.Equal(f.t, http.StatusNoContent, f.sendControlRequest(http.MethodDelete, "?tagKeys=absent&tagKeys=empty&tagKeys=team", "").status)
	require.Contains(f.t, f.sendControlRequest(http.MethodGet, "", "").body, "<Tags><Tag><Key>cost</Key><Value>b</Value></Tag></Tags>")

	putTags := func(keysAndValues ...string) error {
		_, err := f.writer.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: f.bucket, Tagging: &types.Tagging{TagSet: makeTags(keysAndValues...)}})
		return err
	}
	var most []string
	for index := range 50 {
		most = append(most, fmt.Sprint("key", index), "value")
	}
	require.NoError(f.t, putTags(most...))
	require.Equal(f.t, "InvalidTag", getErrorCode(putTags("a", "b", "a", "c")))
	require.Contains(f.t, f.sendControlRequest(http.MethodPost, "", added).body, "at most 50 tags")
	f.expectBucketTags(most...)
	for range 2 {
		_, err := f.writer.DeleteBucketTagging(ctx, &s3.DeleteBucketTaggingInput{Bucket: f.bucket})
		require.NoError(f.t, err)
		f.expectBucketTags()
	}
}

func checkPublicAccessBlock(f *fixture) {
	ctx := f.t.Context()
	putPolicy := func(effect string) error {
		_, err := f.reader.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{
			Bucket: f.bucket, Policy: new(fmt.Sprintf(`{"Statement": {"Effect": %q, "Principal": "*", "Action": "s3:GetObject", "Resource": "*"}}`, effect)),
		})
		return err
	}
	for index := range 4 {
		expected := &types.PublicAccessBlockConfiguration{
			BlockPublicAcls: new(index >= 0), IgnorePublicAcls: new(index >= 1), RestrictPublicBuckets: new(index >= 2), BlockPublicPolicy: new(index >= 3),
		}
		require.NoError(f.t, putPolicy("Allow"))
		_, err := f.writer.PutPublicAccessBlock(ctx, &s3.PutPublicAccessBlockInput{Bucket: f.bucket, PublicAccessBlockConfiguration: expected})
		require.NoError(f.t, err)
		actual, err := f.reader.GetPublicAccessBlock(ctx, &s3.GetPublicAccessBlockInput{Bucket: f.bucket})
		require.NoError(f.t, err)
		require.Equal(f.t, expected, actual.PublicAccessBlockConfiguration)
	}
	status, err := f.reader.GetBucketPolicyStatus(ctx, &s3.GetBucketPolicyStatusInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.True(f.t, *status.PolicyStatus.IsPublic)
	require.Equal(f.t, "AccessDenied", getErrorCode(putPolicy("Allow")))
	require.NoError(f.t, putPolicy("Deny"))
	putPublicObject := func() string {
		_, err := f.writer.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), ACL: types.ObjectCannedACLPublicRead})
		return getErrorCode(err)
	}
	require.Equal(f.t, "AccessDenied", putPublicObject())

	_, err = f.writer.DeletePublicAccessBlock(ctx, &s3.DeletePublicAccessBlockInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	_, err = f.reader.GetPublicAccessBlock(ctx, &s3.GetPublicAccessBlockInput{Bucket: f.bucket})
	require.Equal(f.t, "NoSuchPublicAccessBlockConfiguration", getErrorCode(err))
	require.NoError(f.t, putPolicy("Allow"))
	require.Equal(f.t, "NotImplemented", putPublicObject())
	f.expectAbsent("key")
}

func checkAbortHeaders(f *fixture) {
	ctx := f.t.Context()
	_, err := f.writer.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("old uploads"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("scratch/")},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(2))},
		}}},
	})
	require.NoError(f.t, err)
	upload, err := f.writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("scratch/key")})
	require.NoError(f.t, err)
	require.Equal(f.t, "old uploads", *upload.AbortRuleId)
	require.WithinDuration(f.t, time.Now().Add(60*time.Hour), *upload.AbortDate, 13*time.Hour)
	parts, err := f.reader.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(f.t, err)
	require.Equal(f.t, upload.AbortDate, parts.AbortDate)
	upload, err = f.writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")})
	require.NoError(f.t, err)
	require.Nil(f.t, upload.AbortDate)
}

func checkOwnershipAndACLs(f *fixture) {
	ctx := f.t.Context()
	getOwnership := func() string {
		output, err := f.reader.GetBucketOwnershipControls(ctx, &s3.GetBucketOwnershipControlsInput{Bucket: f.bucket})
		if err != nil {
			return getErrorCode(err)
		}
		return string(output.OwnershipControls.Rules[0].ObjectOwnership)
	}
	require.Equal(f.t, "BucketOwnerEnforced", getOwnership())
	f.bucket = new(*f.bucket + "-writer")
	_, err := f.writer.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket, ObjectOwnership: types.ObjectOwnershipObjectWriter})
	require.NoError(f.t, err)
	require.Equal(f.t, "ObjectWriter", getOwnership())
	for _, ownership := range types.ObjectOwnership("").Values() {
		_, err := f.writer.PutBucketOwnershipControls(ctx, &s3.PutBucketOwnershipControlsInput{
			Bucket: f.bucket, OwnershipControls: &types.OwnershipControls{Rules: []types.OwnershipControlsRule{{ObjectOwnership: ownership}}},
		})
		require.NoError(f.t, err)
		require.EqualValues(f.t, ownership, getOwnership())
	}
	_, err = f.writer.DeleteBucketOwnershipControls(ctx, &s3.DeleteBucketOwnershipControlsInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Equal(f.t, "OwnershipControlsNotFoundError", getOwnership())

	acl, err := f.reader.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	putACL := func(owner *types.Owner, grants ...types.Grant) error {
		_, err := f.writer.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: f.bucket, AccessControlPolicy: &types.AccessControlPolicy{Owner: owner, Grants: grants}})
		return err
	}
	ownerGrant := acl.Grants[0]
	require.NoError(f.t, putACL(acl.Owner, ownerGrant))
	require.Equal(f.t, "InvalidArgument", getErrorCode(putACL(&types.Owner{ID: new("other")}, ownerGrant)))
	for expected, grantee := range map[string]*types.Grantee{
		"InvalidArgument":                 {Type: types.TypeCanonicalUser, ID: new("other")},
		"UnresolvableGrantByEmailAddress": {Type: types.TypeAmazonCustomerByEmail, EmailAddress: new("a@example.test")},
	} {
		require.Equal(f.t, expected, getErrorCode(putACL(acl.Owner, ownerGrant, types.Grant{Grantee: grantee, Permission: types.PermissionRead})))
	}
	for _, err := range []error{
		putACL(acl.Owner),
		putACL(acl.Owner, types.Grant{Grantee: ownerGrant.Grantee, Permission: types.PermissionRead}),
		putACL(acl.Owner, ownerGrant, types.Grant{Grantee: &types.Grantee{Type: types.TypeGroup, URI: new("AllUsers")}, Permission: types.PermissionRead}),
	} {
		require.Equal(f.t, "NotImplemented", getErrorCode(err))
	}
}

func checkCORS(f *fixture) {
	const origin, allowOrigin = "https://app.example.test", "Access-Control-Allow-Origin"
	ctx := f.t.Context()
	f.put("key", []byte("content"))
	sendPreflight := func(method, headerNames string) rawResponse {
		request := f.signRequest(http.MethodOptions, "/key", time.Now(), "Origin: "+origin, "Access-Control-Request-Method: "+method, "Access-Control-Request-Headers: "+headerNames)
		request.Header.Del("Authorization")
		return f.send(request, "")
	}
	// The rules change through the other node, and each request must notice that on its own.
	requests := map[int]func() rawResponse{
		http.StatusOK: func() rawResponse {
			return f.send(f.signRequest(http.MethodGet, "/key", time.Now(), "Origin: "+origin), "")
		},
		http.StatusNoContent: func() rawResponse {
			return f.send(f.signRequest(http.MethodDelete, "/absent", time.Now(), "Origin: "+origin), "")
		},
		http.StatusNotFound: func() rawResponse {
			return f.send(f.signRequest(http.MethodGet, "/absent", time.Now(), "Origin: "+origin), "")
		},
		http.StatusBadRequest: func() rawResponse {
			return f.send(f.signRequest(http.MethodGet, "?max-keys=x", time.Now(), "Origin: "+origin), "")
		},
		http.StatusForbidden: func() rawResponse {
			return f.send(f.signRequest(http.MethodGet, "/key", time.Now().Add(-time.Hour), "Origin: "+origin), "")
		},
	}
	rules := []types.CORSRule{
		{
			ID: new("app"), AllowedOrigins: []string{"https://*.example.test"}, AllowedMethods: []string{"GET", "DELETE"},
			AllowedHeaders: []string{"authorization", "x-amz-*"}, ExposeHeaders: []string{"ETag", "Content-Range"}, MaxAgeSeconds: new(int32(0)),
		},
		{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"HEAD"}},
	}
	putRules := func() {
		_, err := f.reader.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: f.bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}})
		require.NoError(f.t, err)
	}
	for status, sendRequest := range requests {
		putRules()
		actual := sendRequest()
		require.Equal(f.t, status, actual.status)
		require.Equal(f.t, []string{origin}, actual.header.Values(allowOrigin), status)
		require.Equal(f.t, "ETag, Content-Range", actual.header.Get("Access-Control-Expose-Headers"), status)
		_, err := f.reader.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: f.bucket})
		require.NoError(f.t, err)
		require.Empty(f.t, sendRequest().header.Get(allowOrigin), status)
	}
	_, err := f.writer.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: f.bucket})
	require.Equal(f.t, "NoSuchCORSConfiguration", getErrorCode(err))
	require.Equal(f.t, http.StatusForbidden, sendPreflight("GET", "").status)

	putRules()
	preflight := sendPreflight("GET", "Authorization, x-amz-date")
	require.Equal(f.t, http.StatusOK, preflight.status)
	for name, expected := range map[string]string{"Allow-Origin": origin, "Allow-Credentials": "true", "Allow-Methods": "GET, DELETE", "Allow-Headers": "authorization, x-amz-date", "Max-Age": "0"} {
		require.Equal(f.t, expected, preflight.header.Get("Access-Control-"+name), name)
	}
	require.Contains(f.t, preflight.header.Get("Vary"), "Origin")
	wildcard := sendPreflight("HEAD", "").header
	require.Equal(f.t, []string{"*", ""}, []string{wildcard.Get(allowOrigin), wildcard.Get("Access-Control-Allow-Credentials")})
	require.Equal(f.t, http.StatusBadRequest, sendPreflight("GET", strings.Repeat("x-amz-a,", 129)).status)
	stored, err := f.writer.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Equal(f.t, rules, stored.CORSRules)

	refusals := []rawResponse{sendPreflight("PUT", ""), sendPreflight("GET", "range")}
	f.bucket = new("absent-bucket")
	for _, actual := range append(refusals, sendPreflight("GET", "")) {
		require.Equal(f.t, http.StatusForbidden, actual.status)
		require.Empty(f.t, actual.header.Get(allowOrigin))
	}
}
