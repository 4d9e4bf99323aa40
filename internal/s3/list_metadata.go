package s3

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// metadataParameter is MinIO's extension that adds each object's headers and tags to a listing.
const metadataParameter = "metadata"

func init() {
	registerFeature(feature{parameterChecks: map[string]parameterCheck{metadataParameter: checkMetadataParameter}})
}

func checkMetadataParameter(_ *operation, value string) error {
	if value != "true" && value != "false" {
		return object.NewArgumentError(metadataParameter, value, "%s is %q; expected true or false.", metadataParameter, value)
	}
	return nil
}

// elementNamePattern matches the header names that are also XML names.
var elementNamePattern = regexp.MustCompile(`^[\w.-]+$`)

// objectMetadata appends the elements of metadataParameter. The name of each header is that of an element.
// OtherHeaders has those that XML cannot express exactly, so that a restore sees every difference.
func (d document) objectMetadata(metadata *object.ListedMetadata) document {
	d = d.open("UserMetadata")
	hasContentType := false
	var otherHeaders []byte
	for storedName, value := range metadata.Headers.All() {
		name := ascii.ToLower(string(storedName))
		if hasContentType = hasContentType || name == "content-type"; strings.HasPrefix(name, metadataPrefix) {
			name = http.CanonicalHeaderKey(name)
		}
		isElementName, text := elementNamePattern.MatchString(name), toXMLText(string(encodeStoredValue(storedName, value)))
		if isElementName {
			d = d.text(name, text)
		}
		if !isElementName || text != string(value) {
			otherHeaders = appendEscapedPair(otherHeaders, string(storedName), string(value))
		}
	}
	if !hasContentType {
		d = d.text("content-type", defaultContentType)
	}
	return d.close("UserMetadata").optionalText("UserTags", encodeTags(metadata.Tags)).optionalText("OtherHeaders", string(otherHeaders))
}

// encodeTags returns tags as a query string, which is the format of x-amz-tagging.
func encodeTags(tags object.Pairs) string {
	var query []byte
	for name, value := range tags.All() {
		query = appendEscapedPair(query, string(name), string(value))
	}
	return string(query)
}

// asksForTags implements MinIO's extension by which mc reads an object together with its tags.
func (c *call) asksForTags() bool { return c.getHeader("x-amz-tagging-directive") == "ACCESS" }

// appendEscapedPair extends a query string.
func appendEscapedPair(query []byte, name, value string) []byte {
	if len(query) > 0 {
		query = append(query, '&')
	}
	return sigv4.AppendEscapedPath(append(sigv4.AppendEscapedPath(query, name), '='), value)
}
