package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tyto-store/tyto/internal/access"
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
	// resourceBucketARN is a bucket in the S3 Control API.
	resourceBucketARN
	resourceCount
)

// operation describes one S3 operation.
type operation struct {
	name string
	// action is the permission that the operation needs. Without one, every request for it is denied.
	action   access.Action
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
	// isProbe is set if the response is constant; see probe.
	isProbe bool
	// isSTS is set for an operation of the Security Token Service, which has no route and no action.
	isSTS bool
	// index is the position in operations.
	index int
}

// isWrite reports whether the operation can change anything.
func (o *operation) isWrite() bool { return !o.isRead() }

func (o *operation) isRead() bool { return o.method == http.MethodGet || o.method == http.MethodHead }

// ignoresBody reports whether the operation is a write without a request body.
func (o *operation) ignoresBody() bool {
	return o.method == http.MethodDelete || o.isCopy || o.method == http.MethodPost && o.selector == "uploads"
}

// unknownOperation labels the requests that fail before they are routed.
var unknownOperation = &operation{name: "Unknown"}

// The registries are constant after the package's initialization.
var (
	operations = []*operation{unknownOperation}
	// routes is indexed by resource and by the position of the method in methods. Each list is searched in order.
	routes [resourceCount][len(methods)][]*operation
)

var methods = [...]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

func registerOperation(added *operation) {
	candidates := &routes[added.resource][slices.Index(methods[:], added.method)]
	position, isTaken := slices.BinarySearchFunc(*candidates, added, compareRoutes)
	if isTaken {
		panic(fmt.Sprintf("the operations %s and %s have the same route", (*candidates)[position].name, added.name))
	}
	*candidates = slices.Insert(*candidates, position, added)
	added.index, operations = len(operations), append(operations, added)
}

// compareRoutes puts the default, whose selector is empty, last, and a copy before the operation with the same selector.
func compareRoutes(a, b *operation) int {
	switch {
	case a.selector != b.selector || a.isCopy == b.isCopy:
		return strings.Compare(b.selector, a.selector)
	case a.isCopy:
		return -1
	}
	return 1
}

// route selects the operation, and refuses the query parameters that it does not have.
func (c *call) route() error {
	if c.authorization.IsPresigned {
		if err := c.moveParametersToHeaders(); err != nil {
			return err
		}
	}
	target := c.getResource()
	_, isCopy := c.findHeader(copySourceHeader)
	var candidates []*operation
	if index := slices.Index(methods[:], c.request.Method); index >= 0 {
		candidates = routes[target][index]
	}
	for _, candidate := range candidates {
		if candidate.isCopy && !isCopy {
			continue
		}
		if _, isSelected := c.findParameter(candidate.selector); isSelected || candidate.selector == "" {
			if err := c.checkParameters(candidate); err != nil {
				return err
			}
			c.operation = candidate
			return object.CheckKeyLength(c.key)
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
	case c.isControl:
		return resourceBucketARN
	case c.bucket == "":
		return resourceService
	case c.key == "":
		return resourceBucket
	}
	return resourceObject
}

func listMethods(target resource) (allowed []string) {
	for index, candidates := range routes[target] {
		if len(candidates) > 0 {
			allowed = append(allowed, methods[index])
		}
	}
	return allowed
}

func (c *call) checkParameters(selected *operation) error {
	for index, parameter := range c.request.Query {
		switch name := parameter.Name; {
		case name == selected.selector || slices.Contains(selected.parameters, name):
			if !utf8.ValidString(parameter.Value) {
				return object.NewArgumentError(name, parameter.Value, "The query parameter %s is not valid UTF-8.", name)
			}
			if index > 0 && c.request.Query[index-1].Name == name && name != tagKeysParameter {
				return object.NewArgumentError(name, parameter.Value, "The query parameter %s is repeated.", name)
			}
			if check := parameterChecks[name]; check != nil {
				if err := check(selected, parameter.Value); err != nil {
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
