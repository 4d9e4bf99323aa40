package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
)

// encoding/xml skips what a struct has no field for, and keeps the last of repeated elements. The types in
// this file make both an error, since a request would otherwise be applied in part.

// knownContentOnly, embedded in a struct, refuses text and each child element that has no field.
type knownContentOnly struct {
	Child unexpectedElement `xml:",any"`
	Text  whiteSpace        `xml:",chardata"`
}

type unexpectedElement struct{}

func (*unexpectedElement) UnmarshalXML(_ *xml.Decoder, start xml.StartElement) error {
	return fmt.Errorf("unexpected element <%.64s>", start.Name.Local)
}

type whiteSpace struct{}

func (*whiteSpace) UnmarshalText(text []byte) error {
	if text = bytes.Trim(text, " \t\r\n"); len(text) > 0 {
		return fmt.Errorf("unexpected text %.64q", text)
	}
	return nil
}

// leafElement is an element that occurs at most once, and has no child element.
type leafElement[T any] struct {
	value     T
	isPresent bool
}

func (e *leafElement[T]) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if e.isPresent {
		return fmt.Errorf("repeated element <%s>", start.Name.Local)
	}
	var content struct {
		Child unexpectedElement `xml:",any"`
		Value T                 `xml:",chardata"`
	}
	err := decoder.DecodeElement(&content, &start)
	e.value, e.isPresent = content.Value, true
	return err
}

// decodeRootElement is xml.Unmarshal that also refuses a second root element.
func decodeRootElement(data []byte, target any) error {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if err := decoder.Decode(&unexpectedElement{}); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// otherElement collects a child element that a request struct has no field for.
type otherElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

func rejectOtherElements(elements []otherElement) error {
	if len(elements) > 0 {
		return newNotImplementedError("The XML element %s", elements[0].XMLName.Local)
	}
	return nil
}
