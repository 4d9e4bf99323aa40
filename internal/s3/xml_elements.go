package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf16"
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

// decodeRootElement is xml.Unmarshal that also refuses a second root element, and a reference to a surrogate.
func decodeRootElement(data []byte, target any) error {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if err := decoder.Decode(&unexpectedElement{}); !errors.Is(err, io.EOF) {
		return err
	}
	return rejectSurrogateReferences(data)
}

// rejectSurrogateReferences refuses text that encoding/xml would decode as U+FFFD, which names another key.
func rejectSurrogateReferences(data []byte) error {
	if !hasSurrogateReference(data) {
		return nil
	}
	// The same bytes are not a reference in a CDATA section, a comment or a processing instruction.
	for decoder := xml.NewDecoder(bytes.NewReader(data)); decoder.InputOffset() < int64(len(data)); {
		start := decoder.InputOffset()
		if _, err := decoder.RawToken(); err != nil {
			return err
		}
		if source := data[start:decoder.InputOffset()]; !bytes.HasPrefix(source, []byte("<")) && hasSurrogateReference(source) {
			return fmt.Errorf("character reference to a surrogate in %.64q", source)
		}
	}
	return nil
}

func hasSurrogateReference(source []byte) bool {
	_, references, _ := bytes.Cut(source, []byte("&#"))
	for reference := range bytes.SplitSeq(references, []byte("&#")) {
		digits, _, _ := bytes.Cut(reference, []byte(";"))
		base := 10
		if hexDigits, isHex := bytes.CutPrefix(digits, []byte("x")); isHex {
			digits, base = hexDigits, 16
		}
		if codePoint, err := strconv.ParseUint(string(digits), base, 16); err == nil && utf16.IsSurrogate(rune(codePoint)) {
			return true
		}
	}
	return false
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
