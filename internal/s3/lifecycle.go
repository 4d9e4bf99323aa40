package s3

import (
	"cmp"
	"net/http"
	"net/url"
	"time"

	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/lifecycle"
)

const (
	transitionSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultTransitionSize = "all_storage_classes_128K"
	// maxHTTPDate ends the year 9999, in Unix milliseconds.
	maxHTTPDate = 253402300799999
	// maxLifecycleEntries allows each rule 50 elements, which a filter with 10 tags needs.
	maxLifecycleEntries = lifecycle.MaxRuleCount * 50 / maxElementsPerEntry
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{
				name: "GetBucketLifecycleConfiguration", action: "s3:GetLifecycleConfiguration", resource: resourceBucket, method: "GET",
				// With this parameter, mc asks MinIO for an optional response header.
				selector: "lifecycle", parameters: []string{"withUpdatedAt"}, handle: (*call).getLifecycle,
			},
			{name: "PutBucketLifecycleConfiguration", action: "s3:PutLifecycleConfiguration", resource: resourceBucket, method: "PUT", selector: "lifecycle", handle: (*call).putLifecycle},
			{name: "DeleteBucketLifecycle", action: "s3:PutLifecycleConfiguration", resource: resourceBucket, method: "DELETE", selector: "lifecycle", handle: (*call).deleteLifecycle},
		},
		headers: []headerRule{{
			names: []string{transitionSizeHeader}, isAllowed: allowOperations("PutBucketLifecycleConfiguration"),
			values: []string{defaultTransitionSize, "varies_by_storage_class"},
		}},
		statusByCode: map[string]int{"NoSuchLifecycleConfiguration": http.StatusNotFound},
	})
}

func (c *call) getLifecycle() error {
	configuration, err := c.objects.GetLifecycle(c.ctx, c.bucket)
	if err != nil {
		return err
	}
	if configuration == nil {
		return newAbsenceError("NoSuchLifecycleConfiguration", "lifecycle configuration")
	}
	c.exchange.AddHeader(transitionSizeHeader, cmp.Or(configuration.TransitionMinimumSize, defaultTransitionSize))
	const root = "LifecycleConfiguration"
	result := c.startResult(root)
	for _, rule := range configuration.Rules {
		result = result.lifecycleRule(rule)
	}
	return c.respondResult(root, result)
}

func (c *call) putLifecycle() error {
	var request lifecycleElement
	if err := c.decodeDocument(maxLargeDocumentSize, maxLifecycleEntries, &request); err != nil {
		return err
	}
	configuration, err := request.toConfiguration()
	if err != nil {
		return err
	}
	configuration.TransitionMinimumSize = c.getHeader(transitionSizeHeader)
	if err := c.objects.SetLifecycle(c.ctx, c.bucket, configuration); err != nil {
		return err
	}
	c.exchange.AddHeader(transitionSizeHeader, cmp.Or(configuration.TransitionMinimumSize, defaultTransitionSize))
	return c.respond(http.StatusOK, nil)
}

func (c *call) deleteLifecycle() error {
	if err := c.objects.SetLifecycle(c.ctx, c.bucket, nil); err != nil {
		return err
	}
	return c.respond(http.StatusNoContent, nil)
}

// addExpirationHeader uses c.scratch.
func (c *call) addExpirationHeader(deadline lifecycle.Deadline) {
	if deadline.RuleID == "" || deadline.Time > maxHTTPDate || c.hasSentDeclaration {
		return
	}
	c.scratch = httpserver.AppendDate(append(c.scratch[:0], `expiry-date="`...), time.UnixMilli(deadline.Time))
	c.scratch = append(append(append(c.scratch, `", rule-id="`...), url.PathEscape(deadline.RuleID)...), '"')
	c.exchange.AddHeaderBytes("x-amz-expiration", c.scratch)
}

// addAbortHeaders says when a rule aborts an upload. It uses c.scratch.
func (c *call) addAbortHeaders(deadline lifecycle.Deadline) {
	if deadline.RuleID != "" && deadline.Time <= maxHTTPDate {
		c.scratch = httpserver.AppendDate(c.scratch[:0], time.UnixMilli(deadline.Time))
		c.exchange.AddHeaderBytes("x-amz-abort-date", c.scratch)
		c.exchange.AddHeader("x-amz-abort-rule-id", deadline.RuleID)
	}
}
