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
func (d document) objectMetadata(metadata *object.ListedMetadata) document {
	d = d.open("UserMetadata")
	hasContentType := false
	for storedName, value := range metadata.Headers.All() {
		name := ascii.ToLower(string(storedName))
		if hasContentType = hasContentType || name == "content-type"; strings.HasPrefix(name, metadataPrefix) {
			name = http.CanonicalHeaderKey(name)
		}
		if elementNamePattern.MatchString(name) {
			d = d.text(name, toXMLText(string(value)))
		}
	}
	if !hasContentType {
		d = d.text("content-type", defaultContentType)
	}
	var tags []byte
	for name, value := range metadata.Tags.All() {
		if len(tags) > 0 {
			tags = append(tags, '&')
		}
		tags = sigv4.AppendEscapedPath(append(sigv4.AppendEscapedPath(tags, string(name)), '='), string(value))
	}
	return d.close("UserMetadata").optionalText("UserTags", string(tags))
}
