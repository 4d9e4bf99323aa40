package s3

import (
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/sigv4"
)

func (s *recordingStore) GetDefaultEncryption(_ context.Context, bucket string) (bool, error) {
	return true, s.record(bucket)
}

func (s *recordingStore) SetDefaultEncryption(_ context.Context, bucket string, isEnabled bool) error {
	return s.record(bucket, isEnabled)
}

func wrapEncryptionRule(defaults, rest string) string {
	return "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>" + defaults +
		"</ApplyServerSideEncryptionByDefault>" + rest + "</Rule></ServerSideEncryptionConfiguration>"
}

const defaultAlgorithmElement = "<SSEAlgorithm>AES256</SSEAlgorithm>"

func TestEncryptionThatWouldNotBeDoneIsRefused(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	put := validRequests["PutObject"]
	configure := func(defaults, rest string) testRequest {
		return testRequest{line: "PUT /lake?encryption", body: wrapEncryptionRule(defaults, rest)}
	}
	for expected, requests := range map[string][]testRequest{
		"501 NotImplemented": {
			configure("<SSEAlgorithm>aws:kms</SSEAlgorithm>", ""),
			configure(defaultAlgorithmElement, "<BlockedEncryptionTypes><EncryptionType>SSE-C</EncryptionType></BlockedEncryptionTypes>"),
			put.withHeaders(encryptionHeader + ": aws:kms"), put.withHeaders(encryptionHeader+": AES256", encryptionHeader+": aws:kms"),
			put.withHeaders(sourceKeyHeaders.key + ": KEYMATERIAL"), validRequests["DeleteObject"].withHeaders(targetKeyHeaders.key + ": KEYMATERIAL"),
			validRequests["PutObjectTagging"].withHeaders(encryptionHeader + ": AES256"),
		},
		"400 InvalidArgument": {
			configure(defaultAlgorithmElement+"<KMSMasterKeyID>key</KMSMasterKeyID>", ""), validRequests["GetObject"].withHeaders(encryptionHeader + ": AES256"),
		},
		"400 MalformedXML": {configure("", ""), {line: "PUT /lake?encryption", body: "<ServerSideEncryptionConfiguration/>"}},
		"400 InvalidRequest": {
			put.withHeaders(targetKeyHeaders.key + ": KEYMATERIAL"), validRequests["GetObject"].withHeaders(targetKeyHeaders.key + ": KEYMATERIAL"),
			validRequests["UploadPartCopy"].withHeaders(sourceKeyHeaders.key + ": KEYMATERIAL"),
		},
	} {
		for _, request := range requests {
			actual := server.send(request)
			require.Equal(t, expected, fmt.Sprint(actual.status, " ", actual.code), "%+v", request)
			require.NotContains(t, actual.body, "KEYMATERIAL")
			require.Empty(t, store.takeCalls())
		}
	}
}

func TestCustomerKeyNeedsThreeMatchingHeaders(t *testing.T) {
	encodeKey := func(key string) (encoded, digest string) {
		sum := md5.Sum([]byte(key))
		return base64.StdEncoding.EncodeToString([]byte(key)), base64.StdEncoding.EncodeToString(sum[:])
	}
	key, digest := encodeKey(strings.Repeat("k", 32))
	shortKey, shortDigest := encodeKey(strings.Repeat("k", 16))
	for values, expected := range map[[4]string]string{
		{"AES256", key, digest}:           "",
		{"", key, digest}:                 "InvalidArgument",
		{"AES128", key, digest}:           "InvalidEncryptionAlgorithmError",
		{"AES256", "", digest}:            "InvalidArgument",
		{"AES256", key, ""}:               "InvalidArgument",
		{"AES256", key, shortDigest}:      "InvalidArgument",
		{"AES256", shortKey, shortDigest}: "InvalidArgument",
		{"AES256", key, digest, "AES256"}: "InvalidArgument",
	} {
		c := &call{server: &Server{config: Config{TLS: &tls.Config{}}}}
		for index, name := range append(targetKeyHeaders.listNames(), encryptionHeader) {
			c.request.Headers = append(c.request.Headers, sigv4.Field{Name: name, Value: values[index]})
		}
		if requested, err := c.parseEncryption(); expected == "" {
			require.NoError(t, err)
			require.NotNil(t, requested.CustomerKey)
		} else {
			require.ErrorContains(t, err, expected, values)
			require.NotContains(t, err.Error(), key[:16])
		}
	}
}
