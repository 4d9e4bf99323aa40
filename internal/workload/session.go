package workload

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/sigv4"
)

// catalogPolicy has the shape with which Iceberg catalogs vend credentials for a table, and lets a run create its bucket.
const catalogPolicy = `{"Version":"2012-10-17","Statement":[
{"Effect":"Allow","Action":["s3:GetObject","s3:GetObjectVersion"],"Resource":"arn:aws:s3:::BUCKET/*"},
{"Effect":"Allow","Action":["s3:PutObject","s3:DeleteObject","s3:AbortMultipartUpload"],"Resource":"arn:aws:s3:::BUCKET/*"},
{"Effect":"Allow","Action":"s3:ListBucket","Resource":"arn:aws:s3:::BUCKET","Condition":{"StringLikeIfExists":{"s3:prefix":"*"}}},
{"Effect":"Allow","Action":["s3:GetBucketLocation","s3:CreateBucket","s3:PutEncryptionConfiguration"],"Resource":"arn:aws:s3:::BUCKET"}]}`

// credentials sign the requests of a connection.
type credentials struct {
	signer *sigv4.Signer
	// token is empty unless the credentials are temporary.
	token string
}

// createCredentials returns the configured key, or else Config.Sessions sessions of it.
func (r *Runner) createCredentials() ([]credentials, error) {
	config := &r.config
	key := credentials{sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region), config.SessionToken}
	if config.Sessions == 0 {
		return []credentials{key}, nil
	}
	sessions := make([]credentials, config.Sessions)
	for index := range sessions {
		var err error
		if sessions[index], err = r.assumeRole(config.Endpoints[index%len(config.Endpoints)]); err != nil {
			return nil, fmt.Errorf("AssumeRole: %w", err)
		}
	}
	return sessions, nil
}

func (r *Runner) assumeRole(address string) (credentials, error) {
	config := &r.config
	form := url.Values{
		"Action": {"AssumeRole"}, "Version": {"2011-06-15"}, "RoleArn": {"arn:aws:iam::000000000000:role/bench"}, "RoleSessionName": {"bench"},
		"DurationSeconds": {"43200"}, "Policy": {strings.ReplaceAll(catalogPolicy, "BUCKET", config.Bucket)},
	}.Encode()
	ctx, cancel := context.WithTimeout(context.Background(), config.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(address, "/")+"/", strings.NewReader(form))
	if err != nil {
		return credentials{}, err
	}
	digest := sha256.Sum256([]byte(form))
	signed := &sigv4.Request{Method: http.MethodPost, Path: "/", Headers: []sigv4.Field{
		{Name: "content-type", Value: "application/x-www-form-urlencoded"}, {Name: "host", Value: request.Host},
		{Name: "x-amz-content-sha256", Value: hex.EncodeToString(digest[:])}, {Name: "x-amz-date", Value: time.Now().UTC().Format(sigv4.TimeFormat)},
	}}
	if config.SessionToken != "" {
		signed.Headers = append(signed.Headers, sigv4.Field{Name: sessionTokenHeader, Value: config.SessionToken})
	}
	for _, header := range signed.Headers {
		request.Header.Set(header.Name, header.Value)
	}
	request.Header.Set("authorization", string(sigv4.NewSTSSigner(config.AccessKey, config.SecretKey, config.Region).AppendAuthorization(nil, signed)))
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return credentials{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 64*kibibyte))
	if err != nil {
		return credentials{}, err
	}
	var result struct {
		AccessKey string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		SecretKey string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token     string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}
	if xml.Unmarshal(body, &result) != nil || result.Token == "" {
		return credentials{}, fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return credentials{sigv4.NewSigner(result.AccessKey, result.SecretKey, config.Region), result.Token}, nil
}

const sessionTokenHeader = "x-amz-security-token"
