package access

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// conditionText belongs to the condition with the same index.
type conditionText struct {
	operatorName string
	values       []string
}

// valuesByKey has all values of the condition keys that have few, including those of features that are not built.
var valuesByKey = map[string]string{
	"aws:securetransport":             "true false",
	creationKey:                       "true false",
	"s3:authtype":                     "REST-HEADER REST-QUERY-STRING POST",
	"s3:x-amz-metadata-directive":     "COPY REPLACE",
	"s3:x-amz-server-side-encryption": "AES256 aws:kms aws:kms:dsse aws:fsx",
	customerAlgorithmKey:              "AES256",
	"s3:x-amz-acl": "private bucket-owner-read bucket-owner-full-control public-read public-read-write authenticated-read " +
		"aws-exec-read log-delivery-write",
	"s3:x-amz-storage-class": "STANDARD STANDARD_IA ONEZONE_IA INTELLIGENT_TIERING REDUCED_REDUNDANCY GLACIER_IR GLACIER DEEP_ARCHIVE " +
		"EXPRESS_ONEZONE OUTPOSTS SNOW FSX_OPENZFS FSX_ONTAP AWS_BACKUP_WARM AWS_BACKUP_LOW_COST_WARM",
}

var (
	keyIDCharacter = regexp.MustCompile(`[A-Za-z0-9_.@+-]`)
	// These match a value in which each wildcard is ?.
	copySourcePattern  = regexp.MustCompile(`(?s)^[a-z0-9.-]*\?|^[a-z0-9.-]+/.`)
	versionIDPattern   = regexp.MustCompile(`^([0-9a-f?]+|[nul?]+)$`)
	payloadHashPattern = regexp.MustCompile(`^([0-9a-fA-F?]+|[A-Z0-9?-]+)$`)
)

// mayHaveKey reports whether a request for the action can have a value for the condition key.
func (a Action) mayHaveKey(key string) bool {
	isListing := a == ListBucket || a == "s3:ListBucketVersions"
	isPut := a == PutObject || a == PutObjectTagging || a == PutObjectACL
	isRead := a == GetObject || a == "s3:GetObjectVersion" || strings.HasSuffix(string(a), "Attributes")
	switch key {
	case "s3:prefix", "s3:delimiter":
		return isListing || a == "s3:ListBucketMultipartUploads"
	case "s3:max-keys":
		return isListing
	case "s3:versionid":
		return a.isOnObject() && a.SelectForVersion(NullVersionID) == a && a != PutObject && !strings.Contains(string(a), "Multipart")
	case "s3:if-match":
		return isPut || isRead || a == DeleteObject || a == DeleteObjectVersion
	case "s3:if-none-match", "s3:x-amz-copy-source", customerAlgorithmKey:
		return isPut || isRead
	case "s3:x-amz-acl":
		return isPut || a == "s3:PutObjectVersionAcl" || a == PutBucketACL || a == "s3:CreateBucket"
	case "s3:authtype", "s3:x-amz-content-sha256":
		return true
	}
	return isPut || strings.HasPrefix(key, "aws:")
}

// isAlwaysPresent reports whether every request has a value for the condition key.
func isAlwaysPresent(key string) bool {
	return key == "s3:authtype" || key == "s3:x-amz-content-sha256" ||
		strings.HasPrefix(key, "aws:") && key != "aws:referer" && key != "aws:useragent"
}

// validateConditions returns the keys without which a Deny does not match.
func validateConditions(parsed *statement, texts []conditionText) (requiredKeys []string, err error) {
	conditionsByKey, samplesByKey := map[string][]*condition{}, map[string][]string{}
	for index, text := range texts {
		tested := &parsed.conditions[index]
		conditionsByKey[tested.key] = append(conditionsByKey[tested.key], tested)
		for position, matches := range tested.matchers {
			value := text.values[position]
			if err := parsed.validateValue(tested.key, text.operatorName, value, matches); err != nil {
				return nil, fmt.Errorf("%s of %s never matches %q: %w", text.operatorName, tested.key, value, err)
			}
			samplesByKey[tested.key] = append(samplesByKey[tested.key], listSamples(tested.key, text.operatorName, value)...)
		}
	}
	if !parsed.isDeny {
		return nil, nil
	}
	for _, key := range slices.Sorted(maps.Keys(conditionsByKey)) {
		conditions := conditionsByKey[key]
		if !isAlwaysPresent(key) && !slices.ContainsFunc(conditions, func(tested *condition) bool { return !tested.holdsIfAbsent }) {
			continue
		}
		if !parsed.hasMatchingValue(key, conditions, samplesByKey[key]) {
			return nil, fmt.Errorf("the conditions on %s hold for no request", key)
		}
		requiredKeys = append(requiredKeys, key)
	}
	return requiredKeys, nil
}

// parseValue takes a value that the operator has accepted.
func parseValue(operatorName, value string) pattern {
	parsed, _ := parsePattern(value, strings.Contains(operatorName, "Like") || strings.Contains(operatorName, "Arn"))
	return parsed
}

// getIdentityPrefix returns the text that precedes the ID of the access key in the value of key.
func getIdentityPrefix(key string) (prefix string, isIdentity bool) {
	if key == "aws:principalarn" {
		return FormatKeyARN(""), true
	}
	return "", key == "aws:userid"
}

// validateValue also adds an access key that value names to s.conditionKeyIDs.
func (s *statement) validateValue(key, operatorName, value string, matches func(string) bool) error {
	if values := strings.Fields(valuesByKey[key]); len(values) > 0 && !slices.ContainsFunc(values, matches) {
		return fmt.Errorf("expected one of %v", values)
	}
	ignoresCase := strings.Contains(operatorName, "IgnoreCase")
	if ignoresCase {
		value = strings.ToLower(value)
	}
	parsed := parseValue(operatorName, value)
	sample := parsed.instantiate("?", "?")
	switch prefix, isIdentity := getIdentityPrefix(key); {
	case isIdentity && !parsed.mayMatchAfter(prefix, func(character rune) bool { return keyIDCharacter.MatchString(string(character)) }):
		return fmt.Errorf("expected %sACCESS_KEY, which is also the value for the key's sessions, whatever their role and name", prefix)
	case isIdentity && !ignoresCase && !strings.Contains(sample, "?"):
		s.conditionKeyIDs = append(s.conditionKeyIDs, sample[len(prefix):])
	case key == "s3:x-amz-copy-source" && (!copySourcePattern.MatchString(sample) || strings.Contains(sample, "?versionId=")):
		return errors.New("expected BUCKET/KEY, without a leading / or a version")
	case key == "s3:versionid" && !versionIDPattern.MatchString(sample):
		return fmt.Errorf("expected hexadecimal digits or %s", NullVersionID)
	case key == "s3:x-amz-content-sha256" && !ignoresCase && !payloadHashPattern.MatchString(sample):
		return errors.New("expected hexadecimal digits or a mode such as UNSIGNED-PAYLOAD")
	}
	return nil
}

// listSamples returns values of a request inside the set that value describes, and beside each of its bounds.
func listSamples(key, operatorName, value string) (samples []string) {
	if conditionKeys[key] == typeAddress {
		network, _ := parseNetwork(value)
		first := network.Masked().Addr()
		octets := first.AsSlice()
		for bit := network.Bits(); bit < first.BitLen(); bit++ {
			octets[bit/8] |= 0x80 >> (bit % 8)
		}
		last, _ := netip.AddrFromSlice(octets)
		for _, address := range []netip.Addr{first, first.Prev(), last.Next()} {
			if address.IsValid() {
				samples = append(samples, address.String())
			}
		}
		return samples
	}
	if number, err := parseDate(value); err == nil && conditionKeys[key] != typeString {
		for _, sample := range []int64{number - 1, number, number + 1} {
			samples = append(samples, strconv.FormatInt(max(sample, 0), 10))
		}
		return samples
	}
	parsed := parseValue(operatorName, value)
	return []string{parsed.instantiate("", unlistedCharacter), parsed.instantiate(strings.Repeat(unlistedCharacter, 3), unlistedCharacter)}
}

// hasMatchingValue reports whether a value of key may satisfy all of conditions.
func (s *statement) hasMatchingValue(key string, conditions []*condition, samples []string) bool {
	switch prefix, isIdentity := getIdentityPrefix(key); {
	case valuesByKey[key] != "":
		samples = strings.Fields(valuesByKey[key])
	case isIdentity && s.keyIDs != nil && !s.excludesKeys:
		samples = nil
		for _, id := range s.keyIDs {
			samples = append(samples, prefix+id)
		}
	case conditionKeys[key] == typeAddress:
		samples = append(samples, "::", "0.0.0.0")
	case countWildcardConditions(conditions) > 1:
		return true // The samples need not include a text that two patterns share.
	case conditionKeys[key] == typeString:
		samples = append(samples, prefix+unlistedCharacter)
	default:
		samples = append(samples, "0")
	}
	return slices.ContainsFunc(samples, func(sample string) bool {
		return !slices.ContainsFunc(conditions, func(tested *condition) bool { return !tested.accepts(sample) })
	})
}

func countWildcardConditions(conditions []*condition) (count int) {
	for _, tested := range conditions {
		if tested.hasWildcards && !tested.isNegated {
			count++
		}
	}
	return count
}
