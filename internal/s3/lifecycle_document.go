package s3

import (
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/lifecycle"
)

// A condition that the parser skipped would widen a rule that deletes, so every element is known and occurs at most once.

// optionalElement is an element with children that occurs at most once. value is nil if it is absent.
type optionalElement[T any] struct{ value *T }

func (e *optionalElement[T]) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if e.value != nil {
		return fmt.Errorf("repeated element <%s>", start.Name.Local)
	}
	e.value = new(T)
	return decoder.DecodeElement(e.value, &start)
}

// getPointer returns nil if the element is absent.
func (e *leafElement[T]) getPointer() *T {
	if !e.isPresent {
		return nil
	}
	return &e.value
}

// sizeText is a number of bytes. encoding/xml would read an empty element as 0.
type sizeText int64

func (s *sizeText) UnmarshalText(text []byte) error {
	size, err := strconv.ParseInt(ascii.TrimSpace(string(text)), 10, 64)
	*s = sizeText(size)
	return err
}

// countText is sizeText for a number of versions.
type countText int32

func (c *countText) UnmarshalText(text []byte) error {
	count, err := strconv.ParseInt(ascii.TrimSpace(string(text)), 10, 32)
	*c = countText(count)
	return err
}

// lifecycleElement is the body of PutBucketLifecycleConfiguration. The SDKs differ in the name of its root.
type lifecycleElement struct {
	knownContentOnly
	XMLName xml.Name
	Rules   []ruleElement `xml:"Rule"`
}

type ruleElement struct {
	knownContentOnly
	ID, Status, Prefix leafElement[string]
	Filter             optionalElement[filterElement]
	Expiration         optionalElement[struct {
		knownContentOnly
		Days                      leafElement[int32]
		Date                      leafElement[string]
		ExpiredObjectDeleteMarker leafElement[bool]
	}]
	NoncurrentVersionExpiration optionalElement[struct {
		knownContentOnly
		NoncurrentDays          leafElement[int32]
		NewerNoncurrentVersions leafElement[countText]
	}]
	AbortIncompleteMultipartUpload optionalElement[struct {
		knownContentOnly
		DaysAfterInitiation leafElement[int32]
	}]
	Transition, NoncurrentVersionTransition []struct{}
}

type filterElement struct {
	conditionElements
	And optionalElement[conditionElements]
}

type conditionElements struct {
	knownContentOnly
	Prefix leafElement[string]
	Tags   []struct {
		knownContentOnly
		Key, Value leafElement[string]
	} `xml:"Tag"`
	ObjectSizeGreaterThan, ObjectSizeLessThan leafElement[sizeText]
}

func (e *lifecycleElement) toConfiguration() (*lifecycle.Configuration, error) {
	if strings.TrimPrefix(e.XMLName.Local, "Bucket") != "LifecycleConfiguration" {
		return nil, newError("MalformedXML", "The root element is %.64q; expected LifecycleConfiguration.", e.XMLName.Local)
	}
	configuration := &lifecycle.Configuration{}
	isTaken := map[string]bool{}
	for index := range e.Rules {
		isTaken[e.Rules[index].ID.value] = true
	}
	for index := range e.Rules {
		rule, err := e.Rules[index].toRule(index + 1)
		if err != nil {
			return nil, err
		}
		// A repeated request gets the same IDs, and so changes nothing.
		for number := index + 1; rule.Id == ""; number++ {
			if id := "rule-" + strconv.Itoa(number); !isTaken[id] {
				rule.Id, isTaken[id] = id, true
			}
		}
		configuration.Rules = append(configuration.Rules, rule)
	}
	return configuration, nil
}

func (e *ruleElement) toRule(number int) (*lifecycle.Rule, error) {
	if len(e.Transition)+len(e.NoncurrentVersionTransition) > 0 {
		return nil, newError("InvalidStorageClass", "Rule %d has a transition, but every storage class is stored alike. Remove the transition.", number)
	}
	if e.Status.value != "Enabled" && e.Status.value != "Disabled" {
		return nil, newError("MalformedXML", "The Status of rule %d is %.64q; expected Enabled or Disabled.", number, e.Status.value)
	}
	if e.Filter.value == nil && !e.Prefix.isPresent {
		return nil, newError("MalformedXML", "Rule %d has neither a Filter nor a Prefix. An empty Filter selects the whole bucket.", number)
	}
	rule := &lifecycle.Rule{Id: e.ID.value, IsEnabled: e.Status.value == "Enabled", Prefix: e.Prefix.getPointer()}
	if filter := e.Filter.value; filter != nil {
		if rule.Filter = filter.toFilter(); filter.And.value != nil {
			rule.Filter.And = filter.And.value.toFilter()
		}
	}
	if expiration := e.Expiration.value; expiration != nil {
		rule.Expiration = &lifecycle.Expiration{Days: expiration.Days.getPointer(), RemovesLoneMarkers: expiration.ExpiredObjectDeleteMarker.getPointer()}
		if expiration.Date.isPresent {
			date, err := time.Parse(time.RFC3339, ascii.TrimSpace(expiration.Date.value))
			if err != nil {
				return nil, newError("MalformedXML", "The Date of rule %d is %.64q; expected a time such as 2030-01-01T00:00:00Z.", number, expiration.Date.value)
			}
			rule.Expiration.Date = new(date.UnixMilli())
		}
	}
	if noncurrent := e.NoncurrentVersionExpiration.value; noncurrent != nil {
		rule.NoncurrentExpiration = &lifecycle.NoncurrentExpiration{Days: noncurrent.NoncurrentDays.value, RetainedCount: (*int32)(noncurrent.NewerNoncurrentVersions.getPointer())}
	}
	if abort := e.AbortIncompleteMultipartUpload.value; abort != nil {
		rule.AbortUploadDays = &abort.DaysAfterInitiation.value
	}
	return rule, nil
}

func (e *conditionElements) toFilter() *lifecycle.Filter {
	filter := &lifecycle.Filter{
		Prefix:          e.Prefix.getPointer(),
		SizeGreaterThan: (*int64)(e.ObjectSizeGreaterThan.getPointer()),
		SizeLessThan:    (*int64)(e.ObjectSizeLessThan.getPointer()),
	}
	for _, tag := range e.Tags {
		filter.Tags = append(filter.Tags, &lifecycle.Tag{Key: tag.Key.value, Value: tag.Value.value})
	}
	return filter
}

func appendOptionalInteger[T int32 | int64](d document, name string, value *T) document {
	if value == nil {
		return d
	}
	return d.integer(name, int64(*value))
}

func (d document) lifecycleRule(rule *lifecycle.Rule) document {
	status := "Disabled"
	if rule.IsEnabled {
		status = "Enabled"
	}
	if d = d.open("Rule").text("ID", rule.Id); rule.Prefix != nil {
		d = d.text("Prefix", *rule.Prefix)
	} else if rule.Filter == nil {
		// Release 0.4 stored such rules. They select the whole bucket.
		d = d.open("Filter").close("Filter")
	}
	d = d.lifecycleFilter("Filter", rule.Filter).text("Status", status)
	if expiration := rule.Expiration; expiration != nil {
		if d = appendOptionalInteger(d.open("Expiration"), "Days", expiration.Days); expiration.Date != nil {
			d = d.timestamp("Date", time.UnixMilli(*expiration.Date))
		}
		if expiration.RemovesLoneMarkers != nil {
			d = d.boolean("ExpiredObjectDeleteMarker", *expiration.RemovesLoneMarkers)
		}
		d = d.close("Expiration")
	}
	if noncurrent := rule.NoncurrentExpiration; noncurrent != nil {
		d = d.open("NoncurrentVersionExpiration").integer("NoncurrentDays", int64(noncurrent.Days))
		d = appendOptionalInteger(d, "NewerNoncurrentVersions", noncurrent.RetainedCount).close("NoncurrentVersionExpiration")
	}
	if rule.AbortUploadDays != nil {
		d = d.open("AbortIncompleteMultipartUpload").integer("DaysAfterInitiation", int64(*rule.AbortUploadDays)).close("AbortIncompleteMultipartUpload")
	}
	return d.close("Rule")
}

func (d document) lifecycleFilter(name string, filter *lifecycle.Filter) document {
	if filter == nil {
		return d
	}
	if d = d.open(name); filter.Prefix != nil {
		d = d.text("Prefix", *filter.Prefix)
	}
	for _, tag := range filter.Tags {
		d = d.open("Tag").text("Key", tag.Key).text("Value", tag.Value).close("Tag")
	}
	d = appendOptionalInteger(d, "ObjectSizeGreaterThan", filter.SizeGreaterThan)
	d = appendOptionalInteger(d, "ObjectSizeLessThan", filter.SizeLessThan)
	return d.lifecycleFilter("And", filter.And).close(name)
}
