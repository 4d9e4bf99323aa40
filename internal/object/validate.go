package object

import (
	"bytes"
	"cmp"
	"net/netip"
	"strings"
	"unicode/utf8"
)

const (
	minBucketNameLength = 3
	maxBucketNameLength = 63
	maxTagNameLength    = 128
	maxTagValueLength   = 256
)

// isValidBucketName applies the S3 rules, which make every name usable as DNS labels.
func isValidBucketName(name string) bool {
	if len(name) < minBucketNameLength || len(name) > maxBucketNameLength {
		return false
	}
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || label[0] == '-' || label[len(label)-1] == '-' ||
			strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return false
		}
	}
	_, err := netip.ParseAddr(name)
	return err != nil
}

// CheckBucketName returns ErrInvalidBucketName if no bucket can have name.
func CheckBucketName(name string) error {
	if !isValidBucketName(name) {
		return ErrInvalidBucketName.withMessage("A bucket name has 3 to 63 lower-case letters, digits, hyphens and " +
			"dots, has a letter or digit at both ends of each dot-separated label, and is not an IP address.")
	}
	return nil
}

// CheckKeyLength returns ErrKeyTooLong if key has more than MaxKeyLength bytes.
func CheckKeyLength(key string) error {
	if len(key) > MaxKeyLength {
		return ErrKeyTooLong.WithField("Size", len(key)).WithField("MaxSizeAllowed", MaxKeyLength)
	}
	return nil
}

func validateKey(key string) error {
	switch err := CheckKeyLength(key); {
	case err != nil:
		return err
	case key == "":
		return NewArgumentError("key", key, "The key is empty.")
	case !utf8.ValidString(key):
		return NewArgumentError("key", key, "The key is not valid UTF-8.")
	}
	return nil
}

func validateObject(key string, tags Pairs) error {
	return cmp.Or(validateKey(key), validateTags(tags, MaxTagCount))
}

func validatePartNumber(partNumber int) error {
	if partNumber < 1 || partNumber > MaxPartCount {
		return NewArgumentError("partNumber", partNumber, "The part number %d is not between 1 and %d.", partNumber, MaxPartCount)
	}
	return nil
}

func validateTags(tags Pairs, maxCount int) error {
	if len(tags) == 0 {
		return nil
	}
	names := make(map[string]bool, MaxTagCount)
	for name, value := range tags.All() {
		switch {
		case len(names) == maxCount:
			return ErrInvalidTag.withMessage("The resource can have at most %d tags.", maxCount)
		case len(name) == 0 || utf8.RuneCount(name) > maxTagNameLength || !utf8.Valid(name):
			return ErrInvalidTag.withMessage("A tag key must have 1 to %d characters of UTF-8.", maxTagNameLength).WithField("TagKey", string(name))
		case utf8.RuneCount(value) > maxTagValueLength || !utf8.Valid(value):
			return ErrInvalidTag.withMessage("The value of tag %q must have at most %d characters of UTF-8.", name, maxTagValueLength).
				WithField("TagKey", string(name)).WithField("TagValue", string(value))
		case bytes.ContainsFunc(name, IsForbiddenInXML) || bytes.ContainsFunc(value, IsForbiddenInXML):
			return ErrInvalidTag.withMessage("The tag %q with value %q has a character that XML 1.0 forbids.", name, value).
				WithField("TagKey", string(name)).WithField("TagValue", string(value))
		case names[string(name)]:
			return ErrInvalidTag.withMessage("The tag key %q is repeated.", name).WithField("TagKey", string(name))
		}
		names[string(name)] = true
	}
	return nil
}

// IsForbiddenInXML reports whether XML 1.0 allows character neither literally nor as a reference.
func IsForbiddenInXML(character rune) bool {
	return IsForbiddenControl(character) || character == 0xfffe || character == 0xffff
}

// IsForbiddenControl reports whether character is a control character that XML 1.0 forbids.
func IsForbiddenControl(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character)
}

func clampPageSize(requested int) int { return min(max(requested, 0), MaxPageSize) }
