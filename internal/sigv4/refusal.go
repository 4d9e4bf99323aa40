package sigv4

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// maxEchoedRequestSize bounds the response that an unauthenticated client can cause.
const maxEchoedRequestSize = 4 << 10

// DescribeRefusal returns the elements that S3 adds to its error document when Verify returns err
// at now. None of them depends on the secret.
func (a *Authorization) DescribeRefusal(request *Request, err error, now time.Time) []Field {
	serverTime := Field{"ServerTime", now.UTC().Format(time.RFC3339)}
	switch {
	case errors.Is(err, ErrTimeSkewed):
		return []Field{{"RequestTime", a.timestamp}, serverTime, {"MaxAllowedSkewMilliseconds", strconv.FormatInt(maxClockSkew.Milliseconds(), 10)}}
	case errors.Is(err, ErrExpired):
		return []Field{{expiresParameter, strconv.Itoa(int(a.lifetime.Seconds()))}, {"Expires", a.signedAt.Add(a.lifetime).Format(time.RFC3339)}, serverTime}
	case errors.Is(err, ErrUnsignedHeader):
		return []Field{{"HeadersNotSigned", strings.Join(a.listUnsignedHeaders(request.Headers), ", ")}}
	case errors.Is(err, ErrSignatureMismatch):
		return a.describeSignature(request)
	}
	return nil
}

func (a *Authorization) describeSignature(request *Request) []Field {
	canonicalRequest := appendCanonicalRequest(nil, request, a.signedHeaders, a.PayloadHash, false)
	digest := sha256.Sum256(canonicalRequest)
	key, work := &signingKey{scope: appendScope(nil, a.date, a.Region, a.service)}, &workspace{}
	key.startStringToSign(work, "", a.timestamp)
	stringToSign := hex.AppendEncode(work.buffer[sha256.BlockSize:], digest[:])
	fields := []Field{{"StringToSign", string(stringToSign)}, {"SignatureProvided", a.signature}, {"StringToSignBytes", fmt.Sprintf("% x", stringToSign)}}
	if len(canonicalRequest) > maxEchoedRequestSize {
		return fields
	}
	return append(fields, Field{"CanonicalRequest", string(canonicalRequest)}, Field{"CanonicalRequestBytes", fmt.Sprintf("% x", canonicalRequest)})
}
