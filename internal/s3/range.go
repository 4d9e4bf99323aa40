package s3

import (
	"math"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
)

// parseRange parses a header with one byte range. For any other text it returns RangeNone, as S3 then
// serves the whole object.
func parseRange(text string) object.Range {
	unit, specifier, _ := strings.Cut(text, "=")
	firstText, lastText, hasDash := strings.Cut(strings.Trim(specifier, " \t"), "-")
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case !hasDash || !ascii.EqualFold(unit, "bytes"):
	case hasFirst && hasLast && first <= last:
		return object.Range{Kind: object.RangeBounded, First: first, Last: last}
	case hasFirst && lastText == "":
		return object.Range{Kind: object.RangeFrom, First: first}
	case firstText == "" && hasLast:
		return object.Range{Kind: object.RangeSuffix, SuffixLength: last}
	}
	return object.Range{}
}

// maxOffset is beyond the end of every object, and low enough that adding to it cannot overflow.
const maxOffset = math.MaxInt64 / 16

// parseOffset parses decimal digits, and clamps the result to maxOffset.
func parseOffset(digits string) (offset int64, isValid bool) {
	for index := range len(digits) {
		digit := digits[index] - '0'
		if digit > 9 {
			return 0, false
		}
		offset = min(offset*10+int64(digit), maxOffset)
	}
	return offset, digits != ""
}
