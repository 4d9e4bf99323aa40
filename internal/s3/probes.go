package s3

import (
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
)

// probe is a read of a setting that no request can change, so every bucket or object has the same answer.
type probe struct {
	name, selector string
	action         access.Action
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
			probe{name: "GetBucketAbac", action: "s3:GetBucketAbac", selector: "abac", root: "AbacStatus", content: "<Status>Disabled</Status>"},
			probe{name: "GetBucketAccelerateConfiguration", action: "s3:GetAccelerateConfiguration", selector: "accelerate", root: "AccelerateConfiguration"},
			probe{name: "GetBucketLogging", action: "s3:GetBucketLogging", selector: "logging", root: "BucketLoggingStatus"},
			probe{name: "GetBucketNotificationConfiguration", action: "s3:GetBucketNotification", selector: "notification", root: "NotificationConfiguration"},
			probe{name: "GetBucketRequestPayment", action: "s3:GetBucketRequestPayment", selector: "requestPayment", root: "RequestPaymentConfiguration", content: "<Payer>BucketOwner</Payer>"},
			probe{name: "GetBucketReplication", action: "s3:GetReplicationConfiguration", selector: "replication", absenceErr: newAbsenceError("ReplicationConfigurationNotFoundError", "replication configuration")},
			probe{name: "GetBucketTagging", action: "s3:GetBucketTagging", selector: "tagging", absenceErr: newAbsenceError("NoSuchTagSet", "tags")},
			probe{name: "GetBucketWebsite", action: "s3:GetBucketWebsite", selector: "website", absenceErr: newAbsenceError("NoSuchWebsiteConfiguration", "website configuration")},
			probe{name: "ListBucketAnalyticsConfigurations", action: "s3:GetAnalyticsConfiguration", selector: "analytics", root: "ListBucketAnalyticsConfigurationResult", content: emptyList, isList: true},
			probe{name: "ListBucketIntelligentTieringConfigurations", action: "s3:GetIntelligentTieringConfiguration", selector: "intelligent-tiering", root: "ListBucketIntelligentTieringConfigurationsOutput", content: emptyList, isList: true},
			probe{name: "ListBucketInventoryConfigurations", action: "s3:GetInventoryConfiguration", selector: "inventory", root: "ListInventoryConfigurationsResult", content: emptyList, isList: true},
			probe{name: "ListBucketMetricsConfigurations", action: "s3:GetMetricsConfiguration", selector: "metrics", root: "ListMetricsConfigurationsResult", content: emptyList, isList: true},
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
		added := &operation{name: probe.name, action: probe.action, resource: target, method: http.MethodGet, selector: probe.selector, handle: probe.serveCall, isProbe: true}
		if target == resourceObject {
			added.parameters = slices.Concat(versionParameter, probe.parameters)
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
		_, err = c.objects.HeadObject(c.ctx, object.GetInput{Bucket: c.bucket, Key: c.key, VersionID: c.getVersionID(), IgnoresCustomerKey: true})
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
