package s3

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/cors"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	requestMethodHeader = "access-control-request-method"
	// maxCORSReads bounds a node's concurrent reads of rules, which need neither credentials nor admission.
	maxCORSReads = 64
	// maxPreflightHeaders bounds the time to match a request against the rules.
	maxPreflightHeaders = 128
)

var (
	// preflightOperation has no route and no action.
	preflightOperation = &operation{name: "Preflight", method: http.MethodGet}
	// errPreflightRefused also stands for an absent bucket, because the client is not authenticated.
	errPreflightRefused = newError("AccessForbidden", "No CORS rule of the bucket allows this origin, method and headers.")
)

func init() {
	preflightOperation.index, operations = len(operations), append(operations, preflightOperation)
	registerFeature(feature{statusByCode: map[string]int{errPreflightRefused.Code: http.StatusForbidden}})
}

// servePreflight answers an OPTIONS request, which has no signature.
func (c *call) servePreflight() error {
	c.operation, c.hasCORSDecision = preflightOperation, true
	method := c.getHeader(requestMethodHeader)
	if c.getHeader("origin") == "" || method == "" {
		return newError("BadRequest", "An OPTIONS request needs the headers Origin and Access-Control-Request-Method.")
	}
	names := strings.FieldsFunc(ascii.ToLower(c.joinHeader("access-control-request-headers")), func(character rune) bool { return strings.ContainsRune(", \t", character) })
	if len(names) > maxPreflightHeaders {
		return newError("BadRequest", "Access-Control-Request-Headers has %d names; expected at most %d.", len(names), maxPreflightHeaders)
	}
	rules, err := c.readCORSRules()
	if err != nil {
		return err
	}
	if !c.applyCORSRules(rules, method, names) {
		return errPreflightRefused
	}
	return c.respond(http.StatusOK, nil)
}

// readCORSRules returns the current rules of the bucket, which are empty if it does not exist.
func (c *call) readCORSRules() ([]byte, error) {
	if object.CheckBucketName(c.bucket) != nil {
		return nil, nil //nolint:nilerr // No such bucket exists.
	}
	defer c.server.corsReadCount.Add(-1)
	if c.server.corsReadCount.Add(1) > maxCORSReads {
		return nil, errSlowDown
	}
	// Policies may be used once the node can tell that a key does not exist.
	if _, err := c.server.config.Access.Resolve("", ""); !errors.Is(err, access.ErrUnknownKey) {
		return nil, translateAccessError(err)
	}
	stored, err := c.server.config.Policies.GetBucketPolicy(context.Background(), c.bucket)
	return stored.CORS, err
}

// addCORSHeaders precedes each response. A successful one has confirmed the cached rules together with the policy. A
// refusal may have reached no shard, so it reads them. A server error does not wait for the cluster again.
func (c *call) addCORSHeaders(status int) {
	if c.hasCORSDecision || c.getHeader("origin") == "" {
		return
	}
	c.hasCORSDecision = true
	if c.caller != nil {
		c.caller.mutex.Lock()
		defer c.caller.mutex.Unlock()
	}
	var rules []byte
	switch bucket := c.permissions.findBucket(c.bucket); {
	case bucket != nil && status >= http.StatusInternalServerError,
		bucket != nil && !c.operation.changesBucket() && (status < http.StatusBadRequest || bucket.isCurrent):
		rules = bucket.stored.CORS
	default:
		rules, _ = c.readCORSRules() // Without the headers, the browser hides the response.
	}
	// As in S3, that header replaces the method also in a request that is no preflight.
	c.applyCORSRules(rules, cmp.Or(c.getHeader(requestMethodHeader), c.request.Method), nil)
}

// applyCORSRules adds the headers of the first rule that matches, and reports whether there is one.
func (c *call) applyCORSRules(encoded []byte, method string, headerNames []string) bool {
	// Every bucket gets this header, so that it does not show which ones exist.
	c.exchange.AddHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	var configuration cors.Configuration
	if len(encoded) == 0 || configuration.UnmarshalVTUnsafe(encoded) != nil {
		return false
	}
	origin := c.getHeader("origin")
	rule := configuration.FindRule(origin, method, headerNames)
	if rule == nil {
		return false
	}
	if slices.Contains(rule.AllowedOrigins, "*") {
		c.exchange.AddHeader("Access-Control-Allow-Origin", "*")
	} else {
		c.exchange.AddHeader("Access-Control-Allow-Origin", origin)
		c.exchange.AddHeader("Access-Control-Allow-Credentials", "true")
	}
	c.exchange.AddHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	c.addOptionalHeader("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
	c.addOptionalHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	if rule.MaxAgeSeconds != nil {
		c.exchange.AddHeader("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAgeSeconds)))
	}
	return true
}
