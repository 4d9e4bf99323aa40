package s3

import (
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/object"
)

// probe is a read of a setting that no request can change, so every bucket or object has the same answer.
type probe struct {
	name, selector string
	// root and content are the document of a successful response.
	root, content string
	// absenceErr is the response instead, where S3 reports an absent setting as an error.
	absenceErr *object.Error
	// isList is set if the request lists configurations, or reads one of them with the parameter id.
	isList bool
	// parameters lists further query parameters that have no effect on the response.
	parameters []string
}

const emptyList = "<IsTruncated>false</IsTruncated>"

func newAbsenceError(code, setting string) *object.Error {
	return newError(code, "The bucket has no %s.", setting)
}

// The settings that have no file of their own.
func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{name: "GetBucketAbac", selector: "abac", root: "AbacStatus", content: "<Status>Disabled</Status>"},
			probe{name: "GetBucketAccelerateConfiguration", selector: "accelerate", root: "AccelerateConfiguration"},
			probe{name: "GetBucketLogging", selector: "logging", root: "BucketLoggingStatus"},
			probe{name: "GetBucketNotificationConfiguration", selector: "notification", root: "NotificationConfiguration"},
			probe{name: "GetBucketRequestPayment", selector: "requestPayment", root: "RequestPaymentConfiguration", content: "<Payer>BucketOwner</Payer>"},
			probe{name: "GetBucketReplication", selector: "replication", absenceErr: newAbsenceError("ReplicationConfigurationNotFoundError", "replication configuration")},
			probe{name: "GetBucketTagging", selector: "tagging", absenceErr: newAbsenceError("NoSuchTagSet", "tags")},
			probe{name: "GetBucketWebsite", selector: "website", absenceErr: newAbsenceError("NoSuchWebsiteConfiguration", "website configuration")},
			probe{name: "ListBucketAnalyticsConfigurations", selector: "analytics", root: "ListBucketAnalyticsConfigurationResult", content: emptyList, isList: true},
			probe{name: "ListBucketIntelligentTieringConfigurations", selector: "intelligent-tiering", root: "ListBucketIntelligentTieringConfigurationsOutput", content: emptyList, isList: true},
			probe{name: "ListBucketInventoryConfigurations", selector: "inventory", root: "ListInventoryConfigurationsResult", content: emptyList, isList: true},
			probe{name: "ListBucketMetricsConfigurations", selector: "metrics", root: "ListMetricsConfigurationsResult", content: emptyList, isList: true},
		),
		statusByCode: map[string]int{
			"NoSuchConfiguration":                   http.StatusNotFound,
			"NoSuchTagSet":                          http.StatusNotFound,
			"NoSuchWebsiteConfiguration":            http.StatusNotFound,
			"ReplicationConfigurationNotFoundError": http.StatusNotFound,
		},
	})
}

func listProbeOperations(target resource, probes ...probe) (list []*operation) {
	for _, probe := range probes {
		added := &operation{name: probe.name, resource: target, method: http.MethodGet, selector: probe.selector, scope: scopeAnyPrefix, handle: probe.serveCall, isProbe: true}
		if target == resourceObject {
			added.scope, added.parameters = scopeKey, slices.Concat(versionParameter, probe.parameters)
		} else if probe.isList {
			added.parameters = []string{"id", "continuation-token"}
		}
		list = append(list, added)
	}
	return list
}

// checkTargetExists returns the error for an absent bucket or object.
func (c *call) checkTargetExists() (err error) {
	if c.operation.resource == resourceObject {
		_, err = c.objects.HeadObject(c.ctx, object.GetInput{Bucket: c.bucket, Key: c.key})
	} else {
		_, err = c.objects.GetBucket(c.ctx, c.bucket)
	}
	return err
}

func (p *probe) serveCall(c *call) error {
	err := c.checkTargetExists()
	switch id, hasID := c.findParameter("id"); {
	case err != nil:
		return err
	case p.absenceErr != nil:
		return p.absenceErr
	case hasID:
		return newError("NoSuchConfiguration", "The bucket has no %s configuration with the ID %q.", p.selector, id)
	}
	return c.respondResult(p.root, c.startResult(p.root).raw(p.content))
}
