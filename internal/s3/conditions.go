package s3

import (
	"net/http"
	"net/mail"
	"regexp"
	"time"

	"github.com/tyto-store/tyto/internal/object"
)

func init() {
	source := sourceConditionHeaders
	registerFeature(feature{headers: []headerRule{
		{names: []string{"if-match"}, check: checkCondition, isAllowed: func(o *operation) bool { return o.readsObject() || o.createsObject() || o.name == "DeleteObject" }},
		{names: []string{"if-none-match"}, check: checkCondition, isAllowed: func(o *operation) bool { return o.isRead() || o.createsObject() }},
		{names: []string{"if-unmodified-since"}, check: checkCondition, isAllowed: (*operation).readsObject},
		{names: []string{"if-modified-since"}, check: checkCondition, isAllowed: (*operation).isRead},
		{names: []string{source.ifMatch, source.ifNoneMatch}, check: checkCondition, isAllowed: hasCopySource},
		{names: []string{source.ifModifiedSince, source.ifUnmodifiedSince}, check: checkDateCondition, isAllowed: hasCopySource},
		// These belong to directory buckets.
		{names: []string{"x-amz-if-match-size", "x-amz-if-match-last-modified-time", "x-amz-if-match-initiated-time"}, check: checkCondition, isAllowed: allowOperations()},
	}})
}

func (o *operation) createsObject() bool {
	return o.name == "PutObject" || o.name == "CopyObject" || o.name == "CompleteMultipartUpload"
}

func (o *operation) readsObject() bool {
	return o.name == "GetObject" || o.name == "HeadObject" || o.name == "GetObjectAttributes"
}

// checkCondition refuses a value that would make the request unconditional. A read follows RFC 9110 instead:
// an empty If-None-Match or If-Range matches nothing, and an invalid date is no condition.
func checkCondition(selected *operation, name, value string) error {
	if value == "" && (selected.isWrite() || name == "if-match") {
		return newEmptyConditionError(name)
	}
	return nil
}

func checkDateCondition(_ *operation, name, value string) error {
	if parseDate(value).IsZero() {
		return object.NewArgumentError(name, value, "%s is %q; expected an HTTP date.", name, value)
	}
	return nil
}

func newEmptyConditionError(name string) error {
	return object.NewArgumentError(name, "", "The condition %s is empty; give it a value or omit it.", name)
}

// conditionHeaders names the four headers of one set of preconditions.
type conditionHeaders struct{ ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string }

var (
	targetConditionHeaders = conditionHeaders{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since"}
	sourceConditionHeaders = conditionHeaders{
		"x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since",
	}
)

func (c *call) parseConditions(names *conditionHeaders) object.Conditions {
	return object.Conditions{
		IfMatch:           c.joinHeader(names.ifMatch),
		IfNoneMatch:       c.joinHeader(names.ifNoneMatch),
		IfModifiedSince:   parseDate(c.getHeader(names.ifModifiedSince)),
		IfUnmodifiedSince: parseDate(c.getHeader(names.ifUnmodifiedSince)),
	}
}

// dateEndPattern matches UTC, a numeric offset, or the year of the asctime format. Package time would read any other
// zone name as UTC, unless it is the node's own.
var dateEndPattern = regexp.MustCompile(`:\d\d (GMT|UTC|[+-]?\d{4})$`)

// parseDate returns the zero time, which is no condition, only for an invalid date. Like the recipients that
// RFC 9110 recommends, it also accepts the dates of RFC 5322, such as one with a one-digit day.
func parseDate(text string) time.Time {
	if text == "" || !dateEndPattern.MatchString(text) {
		return time.Time{}
	}
	date, err := http.ParseTime(text)
	if err != nil {
		date, err = mail.ParseDate(text)
	}
	if err == nil && date.IsZero() {
		return date.Add(time.Nanosecond)
	}
	return date
}
