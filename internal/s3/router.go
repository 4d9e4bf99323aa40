package s3

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// resource is what the path and the host of a request name.
type resource uint8

const (
	resourceService resource = iota
	resourceBucket
	resourceObject
)

// operation describes one S3 operation.
type operation struct {
	name     string
	resource resource
	method   string
	// selector is the query parameter that distinguishes the operation, or "" for the method's default.
	selector string
	// isCopy is whether the operation has an x-amz-copy-source header.
	isCopy bool
	// parameters lists the query parameters that are accepted besides selector.
	parameters []string
	scope      scope
	handle     func(*call) error
	// index is the position in operations.
	index int
}

// isWrite reports whether the operation can change anything.
func (o *operation) isWrite() bool { return o.method != http.MethodGet && o.method != http.MethodHead }

// ignoresBody reports whether the operation is a write without a request body.
func (o *operation) ignoresBody() bool {
	return o.method == http.MethodDelete || o.isCopy || o.method == http.MethodPost && o.selector == "uploads"
}

var (
	readParameters = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
	versionParameter = []string{"versionId"}
	partParameter    = []string{"partNumber"}
)

func listParameters(names ...string) []string {
	return append(names, "prefix", "delimiter", "encoding-type")
}

// unknownOperation labels the requests that fail before they are routed.
var unknownOperation = &operation{name: "Unknown"}

// operations is searched in order, so each default follows the other operations of its method.
var operations = indexOperations(slices.Concat(
	[]*operation{unknownOperation},
	listProbeOperations(resourceObject, objectProbes), objectOperations,
	listProbeOperations(resourceBucket, bucketProbes), bucketOperations,
))

var objectOperations = []*operation{
	{name: "GetObjectTagging", resource: resourceObject, method: "GET", selector: "tagging", parameters: versionParameter, handle: (*call).getObjectTagging},
	{name: "GetObjectAttributes", resource: resourceObject, method: "GET", selector: "attributes", parameters: versionParameter, handle: (*call).getObjectAttributes},
	{name: "ListParts", resource: resourceObject, method: "GET", selector: "uploadId", parameters: []string{"max-parts", "part-number-marker"}, handle: (*call).listParts},
	{name: "GetObject", resource: resourceObject, method: "GET", parameters: readParameters, handle: (*call).getObject},
	{name: "HeadObject", resource: resourceObject, method: "HEAD", parameters: readParameters, handle: (*call).getObject},
	{name: "PutObjectTagging", resource: resourceObject, method: "PUT", selector: "tagging", parameters: versionParameter, handle: (*call).putObjectTagging},
	{name: "UploadPartCopy", resource: resourceObject, method: "PUT", selector: "uploadId", isCopy: true, parameters: partParameter, handle: (*call).uploadPartCopy},
	{name: "UploadPart", resource: resourceObject, method: "PUT", selector: "uploadId", parameters: partParameter, handle: (*call).uploadPart},
	{name: "CopyObject", resource: resourceObject, method: "PUT", isCopy: true, handle: (*call).copyObject},
	{name: "PutObject", resource: resourceObject, method: "PUT", handle: (*call).putObject},
	{name: "CreateMultipartUpload", resource: resourceObject, method: "POST", selector: "uploads", handle: (*call).createUpload},
	{name: "CompleteMultipartUpload", resource: resourceObject, method: "POST", selector: "uploadId", handle: (*call).completeUpload},
	{name: "DeleteObjectTagging", resource: resourceObject, method: "DELETE", selector: "tagging", parameters: versionParameter, handle: (*call).deleteObjectTagging},
	{name: "AbortMultipartUpload", resource: resourceObject, method: "DELETE", selector: "uploadId", handle: (*call).abortUpload},
	{name: "DeleteObject", resource: resourceObject, method: "DELETE", parameters: versionParameter, handle: (*call).deleteObject},
}

var bucketOperations = []*operation{
	{name: "ListObjectsV2", resource: resourceBucket, method: "GET", selector: "list-type", scope: scopePrefix, parameters: listParameters("max-keys", "start-after", "continuation-token", "fetch-owner"), handle: (*call).listObjectsV2},
	{name: "ListObjectVersions", resource: resourceBucket, method: "GET", selector: "versions", scope: scopePrefix, parameters: listParameters("max-keys", "key-marker", "version-id-marker"), handle: (*call).listObjectVersions},
	{name: "ListMultipartUploads", resource: resourceBucket, method: "GET", selector: "uploads", scope: scopePrefix, parameters: listParameters("max-uploads", "key-marker", "upload-id-marker"), handle: (*call).listUploads},
	{name: "GetBucketLocation", resource: resourceBucket, method: "GET", selector: "location", scope: scopeAnyPrefix, handle: (*call).getBucketLocation},
	{name: "ListObjects", resource: resourceBucket, method: "GET", scope: scopePrefix, parameters: listParameters("max-keys", "marker"), handle: (*call).listObjectsV1},
	{name: "HeadBucket", resource: resourceBucket, method: "HEAD", scope: scopeAnyPrefix, handle: (*call).headBucket},
	{name: "CreateBucket", resource: resourceBucket, method: "PUT", handle: (*call).createBucket},
	{name: "DeleteObjects", resource: resourceBucket, method: "POST", selector: "delete", scope: scopeAnyPrefix, handle: (*call).deleteObjects},
	{name: "DeleteBucket", resource: resourceBucket, method: "DELETE", handle: (*call).deleteBucket},

	{name: "ListBuckets", resource: resourceService, method: "GET", scope: scopeFiltered, parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, handle: (*call).listBuckets},
}

func indexOperations(list []*operation) []*operation {
	for index, operation := range list {
		operation.index = index
	}
	return list
}

// route selects the operation, and refuses whatever the request asks for beyond it.
func (c *call) route() error {
	if c.authorization.IsPresigned {
		if err := c.moveParametersToHeaders(); err != nil {
			return err
		}
	}
	target := c.getResource()
	_, isCopy := c.findHeader(copySourceHeader)
	for _, candidate := range operations[1:] {
		if candidate.resource != target || candidate.method != c.request.Method || (candidate.isCopy && !isCopy) {
			continue
		}
		if _, isSelected := c.findParameter(candidate.selector); isSelected || candidate.selector == "" {
			if err := c.checkParameters(candidate); err != nil {
				return err
			}
			c.operation = candidate
			if err := object.CheckKeyLength(c.key); err != nil {
				return err
			}
			return c.checkHeaders()
		}
	}
	if c.request.Method == http.MethodPost && target != resourceService {
		return newNotImplementedError("This POST operation")
	}
	c.exchange.AddHeader("Allow", strings.Join(listMethods(target), ", "))
	return newError("MethodNotAllowed", "The method %s is not allowed on this resource.", c.request.Method)
}

func (c *call) getResource() resource {
	switch {
	case c.bucket == "":
		return resourceService
	case c.key == "":
		return resourceBucket
	}
	return resourceObject
}

func listMethods(target resource) (methods []string) {
	for _, candidate := range operations[1:] {
		if candidate.resource == target && !slices.Contains(methods, candidate.method) {
			methods = append(methods, candidate.method)
		}
	}
	return methods
}

func (c *call) checkParameters(selected *operation) error {
	for index, parameter := range c.request.Query {
		switch name := parameter.Name; {
		case name == selected.selector || slices.Contains(selected.parameters, name):
			if !utf8.ValidString(parameter.Value) {
				return object.NewArgumentError(name, parameter.Value, "The query parameter %s is not valid UTF-8.", name)
			}
			if index > 0 && c.request.Query[index-1].Name == name {
				return object.NewArgumentError(name, parameter.Value, "The query parameter %s is repeated.", name)
			}
			if name == "versionId" {
				if parameter.Value == "" && selected.isWrite() {
					return object.NewArgumentError(name, "", "versionId is empty; expected %s.", nullVersionID)
				}
				if err := checkVersionID(parameter.Value); err != nil {
					return err
				}
			}
		case isHeaderParameter(name) && c.authorization.IsPresigned:
		case strings.HasPrefix(name, "x-") && !hasAmazonPrefix(name):
			// S3 reserves these names for annotations, such as the x-id that SDKs add.
		default:
			return newNotImplementedError("The query parameter %q in a %s request for this resource", name, selected.method)
		}
	}
	return nil
}

// nullVersionID is the version of every object, as in an S3 bucket that never had versioning.
const nullVersionID = "null"

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != nullVersionID {
		return newNotImplementedError("Versioning (version ID %q)", versionID)
	}
	return nil
}

func hasAmazonPrefix(name string) bool {
	return len(name) >= len(amazonPrefix) && ascii.EqualFold(name[:len(amazonPrefix)], amazonPrefix)
}

// isHeaderParameter reports whether presigners put the header with this name into the query string.
func isHeaderParameter(name string) bool {
	return hasAmazonPrefix(name) || name == "Content-Type" || name == "Content-MD5" || name == "Cache-Control"
}

// moveParametersToHeaders restores the headers that a presigner moved or copied into the query string. The query is
// signed, so a parameter replaces an unsigned header, and must equal a signed one.
func (c *call) moveParametersToHeaders() error {
	var moved []sigv4.Field
	for _, parameter := range c.request.Query {
		if !isHeaderParameter(parameter.Name) || sigv4.IsSignatureParameter(parameter.Name) {
			continue
		}
		name := ascii.ToLower(parameter.Name)
		switch {
		case !httpserver.IsToken(name):
			return object.NewArgumentError(parameter.Name, parameter.Value, "The query parameter %q is not a valid header name.", parameter.Name)
		case !c.authorization.IsSigned(name):
			moved = append(moved, sigv4.Field{Name: name, Value: parameter.Value})
		case c.joinHeader(name) != parameter.Value:
			return object.NewArgumentError(parameter.Name, parameter.Value, "The query parameter %s differs from the signed header of that name.", parameter.Name)
		}
	}
	if len(moved) > 0 {
		kept := slices.DeleteFunc(slices.Clone(c.request.Headers), func(header sigv4.Field) bool {
			_, isReplaced := sigv4.FindField(moved, header.Name)
			return isReplaced
		})
		c.request.Headers = slices.Concat(kept, moved)
	}
	return nil
}
