package sigv4

import (
	"strconv"
	"sync/atomic"
	"time"
)

// Signer signs requests with one access key. It is safe for concurrent use.
type Signer struct {
	accessKey, secret, region, service string

	key atomic.Pointer[signingKey]
}

// NewSigner returns a signer for the S3 service in region.
func NewSigner(accessKey, secret, region string) *Signer {
	return &Signer{accessKey: accessKey, secret: secret, region: region, service: serviceS3}
}

// NewSTSSigner returns a signer for the Security Token Service in region.
func NewSTSSigner(accessKey, secret, region string) *Signer {
	return &Signer{accessKey: accessKey, secret: secret, region: region, service: serviceSTS}
}

// AppendAuthorization appends the value of the Authorization header. It signs all of request.Headers,
// which must be sorted by name and include host, x-amz-content-sha256 and x-amz-date.
func (s *Signer) AppendAuthorization(buffer []byte, request *Request) []byte {
	timestamp, _ := FindField(request.Headers, timestampHeader)
	payloadHash, _ := FindField(request.Headers, payloadHashHeader)
	key := s.getKey(timestamp)
	signedHeaders := string(appendNames(make([]byte, 0, 256), request.Headers))
	result := key.signRequest(request, timestamp, signedHeaders, payloadHash, false)

	buffer = append(append(buffer, algorithm+" Credential="...), s.accessKey...)
	buffer = append(append(buffer, '/'), key.scope...)
	buffer = append(append(buffer, ", SignedHeaders="...), signedHeaders...)
	return append(append(buffer, ", Signature="...), result[:]...)
}

// Presign returns the query string that authorizes request from now until lifetime has passed. It
// signs all of request.Headers, which must be sorted by name and include host.
func (s *Signer) Presign(request *Request, now time.Time, lifetime time.Duration) (string, error) {
	timestamp := now.UTC().Format(TimeFormat)
	key := s.getKey(timestamp)
	signedHeaders := string(appendNames(make([]byte, 0, 256), request.Headers))
	unsorted := append([]Field{
		{algorithmParameter, algorithm},
		{credentialParameter, s.accessKey + "/" + string(key.scope)},
		{timestampParameter, timestamp},
		{expiresParameter, strconv.Itoa(int(lifetime.Seconds()))},
		{signedHeadersParameter, signedHeaders},
	}, request.Query...)
	query := string(appendCanonicalQuery(nil, unsorted))

	presigned := *request
	var err error
	if presigned.Query, err = AppendQuery(nil, query); err != nil {
		return "", err
	}
	result := key.signRequest(&presigned, timestamp, signedHeaders, UnsignedPayload, false)
	return query + "&" + signatureParameter + "=" + string(result[:]), nil
}

func (s *Signer) getKey(timestamp string) *signingKey {
	date := timestamp[:min(dateLength, len(timestamp))]
	key := s.key.Load()
	if key == nil || string(key.scope[:len(date)]) != date {
		key = deriveSigningKey(s.secret, date, s.region, s.service)
		s.key.Store(key)
	}
	return key
}

// appendNames appends the distinct names of sorted headers, separated by semicolons.
func appendNames(buffer []byte, headers []Field) []byte {
	for index, header := range headers {
		if index == 0 {
			buffer = append(buffer, header.Name...)
		} else if header.Name != headers[index-1].Name {
			buffer = append(append(buffer, ';'), header.Name...)
		}
	}
	return buffer
}
