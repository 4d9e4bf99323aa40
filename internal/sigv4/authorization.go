package sigv4

import (
	"errors"
	"fmt"
	"net/mail"
	"strconv"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/ascii"
)

// Reasons for refusing a request. The returned errors wrap them.
var (
	ErrAnonymous            = errors.New("the request is not signed")
	ErrUnsupportedAlgorithm = errors.New("the only supported signature algorithm is " + algorithm)
	ErrMalformedHeader      = errors.New("the Authorization header is malformed")
	ErrMalformedQuery       = errors.New("the query parameters of the presigned request are malformed")
	ErrMissingTimestamp     = errors.New("the request needs a valid x-amz-date or Date header")
	ErrMissingPayloadHash   = errors.New("the request needs the header " + payloadHashHeader)
	ErrTimeSkewed           = errors.New("the request time is more than 15 minutes from the server time")
	ErrExpired              = errors.New("the presigned request is outside its validity period")
	ErrUnsignedHeader       = errors.New("a header that must be signed is not signed")
	ErrSignatureMismatch    = errors.New("the signature does not match the one computed from the request and the secret key")
)

const (
	algorithmParameter     = "X-Amz-Algorithm"
	credentialParameter    = "X-Amz-Credential"
	timestampParameter     = "X-Amz-Date"
	expiresParameter       = "X-Amz-Expires"
	signedHeadersParameter = "X-Amz-SignedHeaders"
	signatureParameter     = "X-Amz-Signature"
	payloadHashParameter   = "X-Amz-Content-Sha256"

	maxSignedHeaders     = 512
	maxRegionLength      = 64
	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour
)

// Authorization is what a request claims about its signature. It proves nothing until Verify accepts it.
type Authorization struct {
	AccessKey, Region string
	// PayloadHash is the signed payload mode or hex SHA-256. The caller checks the body against it.
	PayloadHash string
	IsPresigned bool

	service                  string
	date, timestamp          string
	signedHeaders, signature string
	signedAt                 time.Time
	lifetime                 time.Duration
	// key is set once the signature has been verified.
	key *signingKey
}

// IsSignatureParameter reports whether a query parameter is part of a presigned URL's signature.
func IsSignatureParameter(name string) bool {
	switch name {
	case algorithmParameter, credentialParameter, timestampParameter, expiresParameter,
		signedHeadersParameter, signatureParameter, payloadHashParameter:
		return true
	}
	return false
}

// Parse sets a from the Authorization header of request, or else from its query parameters.
func (a *Authorization) Parse(request *Request) error {
	*a = Authorization{service: serviceS3}
	return a.parseRequest(request)
}

// ParseForSTS is Parse for the Security Token Service, whose signature always covers the hex SHA-256 of the body.
func (a *Authorization) ParseForSTS(request *Request, payloadHash string) error {
	*a = Authorization{service: serviceSTS}
	err := a.parseRequest(request)
	if a.PayloadHash = payloadHash; errors.Is(err, ErrMissingPayloadHash) {
		return nil
	}
	return err
}

func (a *Authorization) parseRequest(request *Request) error {
	header, hasHeader := FindField(request.Headers, "authorization")
	queryAlgorithm, isPresigned := FindField(request.Query, algorithmParameter)
	switch {
	case hasHeader && isPresigned:
		return fmt.Errorf("%w: the request also has %s", ErrMalformedHeader, algorithmParameter)
	case isPresigned && queryAlgorithm == algorithm:
		return a.parseQuery(request)
	case header != "":
		return a.parseHeader(request, header)
	}
	if _, isVersion2 := FindField(request.Query, "AWSAccessKeyId"); isVersion2 || isPresigned {
		return ErrUnsupportedAlgorithm
	}
	return ErrAnonymous
}

func (a *Authorization) parseHeader(request *Request, header string) error {
	components, isVersion4 := strings.CutPrefix(header, algorithm+" ")
	if !isVersion4 {
		return ErrUnsupportedAlgorithm
	}
	var credential string
	for component := range strings.SplitSeq(components, ",") {
		switch name, value, _ := strings.Cut(ascii.TrimSpace(component), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			a.signedHeaders = value
		case "Signature":
			a.signature = value
		}
	}
	if !a.parseHeaderTimestamp(request.Headers) {
		return ErrMissingTimestamp
	}
	if err := a.parseCredential(credential); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedHeader, err)
	}
	if a.PayloadHash, _ = FindField(request.Headers, payloadHashHeader); a.PayloadHash == "" {
		return ErrMissingPayloadHash
	}
	return nil
}

func (a *Authorization) parseHeaderTimestamp(headers []Field) (isValid bool) {
	value, found := FindField(headers, timestampHeader)
	if !found {
		value, _ = FindField(headers, "date")
		if date, err := mail.ParseDate(value); err == nil {
			value = date.UTC().Format(TimeFormat)
		}
	}
	return a.parseTimestamp(value)
}

// parseTimestamp parses TimeFormat, several times faster than time.Parse.
func (a *Authorization) parseTimestamp(value string) (isValid bool) {
	if len(value) != len(TimeFormat) || value[8] != 'T' || value[15] != 'Z' {
		return false
	}
	date, dateErr := strconv.ParseUint(value[:8], 10, 32)
	daytime, daytimeErr := strconv.ParseUint(value[9:15], 10, 32)
	month, day := time.Month(date/100%100), int(date%100)
	hour, minute, second := int(daytime/10000), int(daytime/100%100), int(daytime%100)
	a.timestamp = value
	a.signedAt = time.Date(int(date/10000), month, day, hour, minute, second, 0, time.UTC)
	return dateErr == nil && daytimeErr == nil && a.signedAt.Month() == month && hour < 24 && minute < 60 && second < 60
}

func (a *Authorization) parseQuery(request *Request) error {
	getParameter := func(name string) string {
		value, _ := FindField(request.Query, name)
		return value
	}
	a.IsPresigned = true
	a.signedHeaders, a.signature = getParameter(signedHeadersParameter), getParameter(signatureParameter)
	if !a.parseTimestamp(getParameter(timestampParameter)) {
		return fmt.Errorf("%w: %s must have the format %s", ErrMalformedQuery, timestampParameter, TimeFormat)
	}
	if err := a.parseCredential(getParameter(credentialParameter)); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedQuery, err)
	}
	seconds, err := strconv.ParseInt(getParameter(expiresParameter), 10, 32)
	if err != nil {
		return fmt.Errorf("%w: %s must be a number of seconds", ErrMalformedQuery, expiresParameter)
	}
	a.lifetime = time.Duration(seconds) * time.Second
	if a.PayloadHash = getParameter(payloadHashParameter); a.PayloadHash == "" {
		a.PayloadHash, _ = FindField(request.Headers, payloadHashHeader)
	}
	if a.PayloadHash == "" {
		a.PayloadHash = UnsignedPayload
	}
	return nil
}

func (a *Authorization) parseCredential(credential string) error {
	if a.signature == "" || !isSortedAndDistinct(a.signedHeaders) {
		return fmt.Errorf("expected a Signature, and SignedHeaders with 1 to %d distinct names in order", maxSignedHeaders)
	}
	rest, hasSuffix := strings.CutSuffix(credential, "/"+a.service+"/"+scopeTerminator)
	a.AccessKey, rest, _ = strings.Cut(rest, "/")
	var hasRegion bool
	if a.date, a.Region, hasRegion = strings.Cut(rest, "/"); !hasSuffix || !hasRegion || len(a.Region) > maxRegionLength {
		return errors.New("expected the credential ACCESS_KEY/" + string(appendScope(nil, "YYYYMMDD", "REGION", a.service)))
	}
	if a.date != a.timestamp[:dateLength] {
		return fmt.Errorf("the credential's date %q is not the date of the request time %s", a.date, a.timestamp)
	}
	return nil
}

// isSortedAndDistinct bounds the work for a request that is not yet authenticated: a name that was
// listed thousands of times would repeat its value as often in the canonical request.
func isSortedAndDistinct(signedHeaders string) bool {
	previous, count := "", 0
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if count++; name <= previous || count > maxSignedHeaders {
			return false
		}
		previous = name
	}
	return true
}

func (a *Authorization) checkTime(now time.Time) error {
	age := now.Sub(a.signedAt)
	switch {
	case !a.IsPresigned && age.Abs() > maxClockSkew:
		return ErrTimeSkewed
	case !a.IsPresigned:
		return nil
	case a.lifetime > maxPresignedLifetime:
		return fmt.Errorf("%w: %s must be at most %.0f", ErrExpired, expiresParameter, maxPresignedLifetime.Seconds())
	case age < -maxClockSkew || age > a.lifetime || a.lifetime <= 0:
		return ErrExpired
	}
	return nil
}

// checkSignedHeaders refuses an unsigned x-amz-* header, which could turn a signed request into
// another one: x-amz-copy-source makes an upload a read of any object.
func (a *Authorization) checkSignedHeaders(headers []Field) error {
	if names := a.listUnsignedHeaders(headers); len(names) > 0 {
		return fmt.Errorf("%w: %s", ErrUnsignedHeader, names[0])
	}
	return nil
}

func (a *Authorization) listUnsignedHeaders(headers []Field) (names []string) {
	if !a.IsSigned("host") {
		names = append(names, "host")
	}
	for index := range headers {
		name := headers[index].Name
		if a.requiresSignature(name) && !a.IsSigned(name) {
			names = append(names, name)
		}
	}
	return names
}

// requiresSignature includes each header that HTTP lets override another, if that one is signed.
func (a *Authorization) requiresSignature(name string) bool {
	switch name {
	case "if-range":
		return a.IsSigned("range")
	case "if-match":
		return a.IsSigned("if-unmodified-since")
	case "if-none-match":
		return a.IsSigned("if-modified-since")
	}
	return strings.HasPrefix(name, "x-amz-") && name != payloadHashHeader
}

// IsSigned reports whether the signature covers the header with the given lower-case name.
func (a *Authorization) IsSigned(name string) bool {
	for signed := range strings.SplitSeq(a.signedHeaders, ";") {
		if signed == name {
			return true
		}
	}
	return false
}
