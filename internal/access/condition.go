package access

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Presence says whether a request has a value for a condition key.
type Presence uint8

const (
	Absent Presence = iota
	Present
	// Ambiguous is for a key with several values, or with one that S3 refuses. Its conditions hold in a Deny, and not in an Allow.
	Ambiguous
	// CheckedEarlier is for a setting of a multipart upload, in the requests after the one that has set it. Its conditions
	// hold in an Allow, and not in a Deny.
	CheckedEarlier
)

// Environment has the condition keys that come from the protocol.
type Environment interface {
	// FindConditionValue takes a name of conditionKeys.
	FindConditionValue(key string) (value string, presence Presence)
}

type valueType uint8

const (
	typeString valueType = iota + 1
	typeNumber
	typeDate
	typeBool
	typeAddress
)

const (
	creationKey          = "s3:objectcreationoperation"
	customerAlgorithmKey = "s3:x-amz-server-side-encryption-customer-algorithm"
)

// isUploadSetting reports whether only the first request of a multipart upload has the condition key.
func isUploadSetting(key string) bool {
	return key == "s3:x-amz-acl" || key == "s3:x-amz-storage-class" || strings.HasPrefix(key, "s3:x-amz-server-side-encryption")
}

// conditionKeys has the type of each supported key, by its name in lower case.
var conditionKeys = map[string]valueType{
	"aws:currenttime": typeDate, "aws:epochtime": typeNumber, "aws:principalarn": typeString, "aws:referer": typeString,
	"aws:securetransport": typeBool, "aws:sourceip": typeAddress, "aws:useragent": typeString, "aws:userid": typeString,
	"s3:authtype": typeString, "s3:delimiter": typeString, "s3:if-match": typeString, "s3:if-none-match": typeString,
	"s3:max-keys": typeNumber, "s3:objectcreationoperation": typeBool, "s3:prefix": typeString, "s3:versionid": typeString,
	"s3:x-amz-acl": typeString, "s3:x-amz-content-sha256": typeString, "s3:x-amz-copy-source": typeString,
	"s3:x-amz-metadata-directive": typeString, "s3:x-amz-server-side-encryption": typeString,
	"s3:x-amz-server-side-encryption-aws-kms-key-id": typeString, "s3:x-amz-server-side-encryption-customer-algorithm": typeString,
	"s3:x-amz-storage-class": typeString,
}

func (e *evaluation) findValue(key string) (string, Presence) {
	switch key {
	case "s3:prefix":
		// A listing without the parameter has the empty prefix, so that IfExists does not allow the whole bucket.
		if e.request.IsListing {
			return e.request.Prefix, Present
		}
		return "", Absent
	case "s3:versionid":
		if e.request.VersionID != "" {
			return e.request.VersionID, Present
		}
		return "", Absent
	case "s3:if-match":
		if e.request.ETag != "" {
			return e.request.ETag, Present
		}
	case "aws:userid":
		return e.principal.Key.Id, Present
	case "aws:principalarn":
		return FormatKeyARN(e.principal.Key.Id), Present
	case "aws:currenttime", "aws:epochtime":
		return strconv.FormatInt(e.principal.Time.Unix(), 10), Present
	}
	if e.request.UploadStep == UploadContinuation && isUploadSetting(key) {
		return "", CheckedEarlier
	}
	return e.environment.FindConditionValue(key)
}

// condition is one operator on one key.
type condition struct {
	key string
	// matchers has one entry for each value of the policy. One must accept the request's value, or none if isNegated.
	matchers      []func(value string) bool
	isNegated     bool
	holdsIfAbsent bool
	// limitsCallers is set if the condition holds only for the keys or networks that it names.
	limitsCallers bool
	hasWildcards  bool
}

func (c *condition) holds(evaluated *evaluation, isDeny bool) bool {
	value, presence := evaluated.findValue(c.key)
	switch presence {
	case Absent:
		return c.holdsIfAbsent
	case Ambiguous:
		return isDeny
	case CheckedEarlier:
		return !isDeny
	}
	return c.accepts(value)
}

func (c *condition) accepts(value string) bool {
	return slices.ContainsFunc(c.matchers, func(matches func(string) bool) bool { return matches(value) }) != c.isNegated
}

type operator struct {
	// keyTypes are the types of the keys that the operator compares.
	keyTypes     []valueType
	parseMatcher func(parser *parser, expected string) (func(value string) bool, error)
	isNegated    bool
}

var operators = listOperators()

func listOperators() map[string]operator {
	listed := map[string]operator{"Bool": {keyTypes: []valueType{typeBool}, parseMatcher: parseBoolMatcher}}
	addPair := func(name, negatedName string, positive operator) {
		listed[name] = positive
		positive.isNegated = true
		listed[negatedName] = positive
	}
	texts := []valueType{typeString, typeNumber, typeBool}
	addPair("StringEquals", "StringNotEquals", operator{keyTypes: texts, parseMatcher: parseEqualityMatcher(func(a, b string) bool { return a == b })})
	addPair("StringEqualsIgnoreCase", "StringNotEqualsIgnoreCase", operator{keyTypes: texts, parseMatcher: parseEqualityMatcher(strings.EqualFold)})
	addPair("StringLike", "StringNotLike", operator{keyTypes: texts, parseMatcher: parseWildcardMatcher})
	addPair("ArnLike", "ArnNotLike", operator{keyTypes: []valueType{typeString}, parseMatcher: parseWildcardMatcher})
	addPair("ArnEquals", "ArnNotEquals", listed["ArnLike"])
	addPair("IpAddress", "NotIpAddress", operator{keyTypes: []valueType{typeAddress}, parseMatcher: parseAddressMatcher})
	for suffix, compare := range map[string]func(actual, expected int64) bool{
		"Equals":            func(actual, expected int64) bool { return actual == expected },
		"LessThan":          func(actual, expected int64) bool { return actual < expected },
		"LessThanEquals":    func(actual, expected int64) bool { return actual <= expected },
		"GreaterThan":       func(actual, expected int64) bool { return actual > expected },
		"GreaterThanEquals": func(actual, expected int64) bool { return actual >= expected },
	} {
		listed["Numeric"+suffix] = operator{keyTypes: []valueType{typeNumber}, parseMatcher: parseOrderMatcher(parseInteger, compare)}
		listed["Date"+suffix] = operator{keyTypes: []valueType{typeDate, typeNumber}, parseMatcher: parseOrderMatcher(parseDate, compare)}
	}
	addPair("NumericEquals", "NumericNotEquals", listed["NumericEquals"])
	addPair("DateEquals", "DateNotEquals", listed["DateEquals"])
	return listed
}

// parseCondition refuses an unknown operator or key, since ignoring one would widen an Allow or disable a Deny.
func (p *parser) parseCondition(operatorName, key string, values []string) (condition, error) {
	parsed := condition{key: strings.ToLower(key)}
	keyType, isKnown := conditionKeys[parsed.key]
	if !isKnown {
		return parsed, fmt.Errorf("the condition key %q is not supported", key)
	}
	if operatorName == "Null" {
		if len(values) != 1 {
			return parsed, errors.New("the operator Null takes one value")
		}
		isNull, err := parseBool(values[0])
		parsed.holdsIfAbsent, parsed.isNegated = isNull, !isNull
		return parsed, err
	}
	// Every supported key has at most one value, so the set operators differ only for an absent key.
	name, isForAll := strings.CutPrefix(operatorName, "ForAllValues:")
	isForAny := false
	if !isForAll {
		name, isForAny = strings.CutPrefix(name, "ForAnyValue:")
	}
	name, isOptional := strings.CutSuffix(name, "IfExists")
	selected, isKnown := operators[name]
	if !isKnown {
		return parsed, fmt.Errorf("the condition operator %q is not supported", operatorName)
	}
	if !slices.Contains(selected.keyTypes, keyType) {
		return parsed, fmt.Errorf("the condition operator %s does not apply to the key %s", operatorName, key)
	}
	parsed.isNegated, parsed.holdsIfAbsent = selected.isNegated, isOptional || isForAll || selected.isNegated && !isForAny
	parsed.limitsCallers = !parsed.isNegated && !slices.ContainsFunc(values, func(value string) bool { return !isFixedCaller(parsed.key, value) })
	for _, value := range values {
		matcher, err := selected.parseMatcher(p, value)
		if err != nil {
			return parsed, fmt.Errorf("%s of %s: %w", operatorName, key, err)
		}
		parsed.matchers = append(parsed.matchers, matcher)
		parsed.hasWildcards = parsed.hasWildcards || strings.ContainsAny(value, "*?")
	}
	return parsed, nil
}

// isFixedCaller reports whether value names one access key, or a network that is at most a /8 of IPv4 or a /32 of IPv6.
func isFixedCaller(key, value string) bool {
	if key == "aws:sourceip" {
		network, err := netip.ParsePrefix(value) // A value without a length is one address.
		return err != nil || network.Bits() >= network.Addr().BitLen()/4
	}
	return (key == "aws:userid" || key == "aws:principalarn") && !strings.ContainsAny(value, "*?")
}

func parseEqualityMatcher(isEqual func(a, b string) bool) func(*parser, string) (func(string) bool, error) {
	return func(_ *parser, expected string) (func(string) bool, error) {
		literal, err := parsePattern(expected, false)
		return func(value string) bool { return isEqual(value, literal[0][0]) }, err
	}
}

func parseWildcardMatcher(parser *parser, expected string) (func(string) bool, error) {
	parsed, err := parser.parseWildcards(expected)
	return parsed.matches, err
}

func parseBoolMatcher(_ *parser, text string) (func(string) bool, error) {
	expected, err := parseBool(text)
	return func(value string) bool { return (value == "true") == expected }, err
}

func parseNetwork(text string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		network, err = address.Prefix(address.BitLen())
	}
	if err != nil || network.Addr().Is4In6() {
		return network, fmt.Errorf("%q is not an IPv4 or IPv6 address or network", text)
	}
	return network, nil
}

func parseAddressMatcher(_ *parser, text string) (func(string) bool, error) {
	network, err := parseNetwork(text)
	return func(value string) bool {
		address, err := netip.ParseAddr(value)
		return err == nil && network.Contains(address)
	}, err
}

func parseOrderMatcher(parse func(string) (int64, error), compare func(actual, expected int64) bool) func(*parser, string) (func(string) bool, error) {
	return func(_ *parser, text string) (func(string) bool, error) {
		expected, err := parse(text)
		return func(value string) bool {
			actual, err := parseInteger(value)
			return err == nil && compare(actual, expected)
		}, err
	}
}

func parseBool(text string) (bool, error) {
	if !strings.EqualFold(text, "true") && !strings.EqualFold(text, "false") {
		return false, fmt.Errorf("%q is neither true nor false", text)
	}
	return strings.EqualFold(text, "true"), nil
}

func parseInteger(text string) (int64, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not an integer", text)
	}
	return number, nil
}

// parseDate returns Unix seconds.
func parseDate(text string) (int64, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Unix(), nil
		}
	}
	if seconds, err := parseInteger(text); err == nil {
		return seconds, nil
	}
	return 0, fmt.Errorf("%q is neither a time in RFC 3339 nor Unix seconds", text)
}
