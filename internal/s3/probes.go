package s3

import (
	"cmp"
	"encoding/xml"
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
	// change, if it has a name, is the operation that can ask for this answer.
	change change
}

// change is a PUT that succeeds only if its document equals the probe's, or the DELETE of an absent setting. Neither has an effect.
type change struct {
	name, method string
	action       access.Action
}

const emptyList = "<IsTruncated>false</IsTruncated>"

func newAbsenceError(code, setting string) *object.Error {
	return newError(code, "The bucket has no %s.", setting)
}

// The settings that have no file of their own.
func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{
				name: "GetBucketAbac", action: "s3:GetBucketAbac", selector: "abac", root: "AbacStatus", content: "<Status>Disabled</Status>",
				change: change{"PutBucketAbac", "PUT", "s3:PutBucketAbac"},
			},
			probe{name: "GetBucketAccelerateConfiguration", action: "s3:GetAccelerateConfiguration", selector: "accelerate", root: "AccelerateConfiguration"},
			probe{
				name: "GetBucketLogging", action: "s3:GetBucketLogging", selector: "logging", root: "BucketLoggingStatus",
				change: change{"PutBucketLogging", "PUT", "s3:PutBucketLogging"},
			},
			probe{
				name: "GetBucketNotificationConfiguration", action: "s3:GetBucketNotification", selector: "notification", root: "NotificationConfiguration",
				change: change{"PutBucketNotificationConfiguration", "PUT", "s3:PutBucketNotification"},
			},
			probe{
				name: "GetBucketRequestPayment", action: "s3:GetBucketRequestPayment", selector: "requestPayment", root: "RequestPaymentConfiguration", content: "<Payer>BucketOwner</Payer>",
				change: change{"PutBucketRequestPayment", "PUT", "s3:PutBucketRequestPayment"},
			},
			probe{
				name: "GetBucketReplication", action: "s3:GetReplicationConfiguration", selector: "replication", absenceErr: newAbsenceError("ReplicationConfigurationNotFoundError", "replication configuration"),
				change: change{"DeleteBucketReplication", "DELETE", "s3:PutReplicationConfiguration"},
			},
			probe{
				name: "GetBucketWebsite", action: "s3:GetBucketWebsite", selector: "website", absenceErr: newAbsenceError("NoSuchWebsiteConfiguration", "website configuration"),
				change: change{"DeleteBucketWebsite", "DELETE", "s3:DeleteBucketWebsite"},
			},
			probe{
				name: "ListBucketAnalyticsConfigurations", action: "s3:GetAnalyticsConfiguration", selector: "analytics", root: "ListBucketAnalyticsConfigurationResult", content: emptyList, isList: true,
				change: change{"DeleteBucketAnalyticsConfiguration", "DELETE", "s3:PutAnalyticsConfiguration"},
			},
			probe{
				name: "ListBucketIntelligentTieringConfigurations", action: "s3:GetIntelligentTieringConfiguration", selector: "intelligent-tiering", root: "ListBucketIntelligentTieringConfigurationsOutput", content: emptyList, isList: true,
				change: change{"DeleteBucketIntelligentTieringConfiguration", "DELETE", "s3:PutIntelligentTieringConfiguration"},
			},
			probe{
				name: "ListBucketInventoryConfigurations", action: "s3:GetInventoryConfiguration", selector: "inventory", root: "ListInventoryConfigurationsResult", content: emptyList, isList: true,
				change: change{"DeleteBucketInventoryConfiguration", "DELETE", "s3:PutInventoryConfiguration"},
			},
			probe{
				name: "ListBucketMetricsConfigurations", action: "s3:GetMetricsConfiguration", selector: "metrics", root: "ListMetricsConfigurationsResult", content: emptyList, isList: true,
				change: change{"DeleteBucketMetricsConfiguration", "DELETE", "s3:PutMetricsConfiguration"},
			},
		),
		headers: []headerRule{{names: []string{"x-amz-skip-destination-validation"}, isAllowed: allowOperations("PutBucketNotificationConfiguration")}},
		statusByCode: map[string]int{
			"NoSuchConfiguration":                   http.StatusNotFound,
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
		if list = append(list, added); probe.change.name != "" {
			changing := *added
			changing.name, changing.method, changing.action, changing.handle = probe.change.name, probe.change.method, probe.change.action, probe.serveChange
			list = append(list, &changing)
		}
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

// respondIfTargetExists ends a write that has no effect.
func (c *call) respondIfTargetExists(status int) error {
	if err := c.checkTargetExists(); err != nil {
		return err
	}
	return c.respond(status, nil)
}

func (p *probe) serveChange(c *call) error {
	if p.isList {
		return cmp.Or(c.checkTargetExists(), p.newUnknownIDError(c))
	} else if p.change.method == http.MethodDelete {
		return c.respondIfTargetExists(http.StatusNoContent)
	} else if p.absenceErr != nil {
		return p.serveCall(c)
	}
	var request struct {
		XMLName  xml.Name
		Elements []otherElement `xml:",any"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	} else if request.XMLName.Local != p.root {
		return newError("MalformedXML", "The root element is %.64q; expected %s.", request.XMLName.Local, p.root)
	}
	var content document
	for _, element := range request.Elements {
		content = content.text(element.XMLName.Local, element.Value)
	}
	if string(content) != p.content {
		return newNotImplementedError("%s with other than its default content", p.root)
	}
	return c.respondIfTargetExists(http.StatusOK)
}

func (p *probe) newUnknownIDError(c *call) error {
	return newError("NoSuchConfiguration", "The bucket has no %s configuration with the ID %q.", p.selector, c.getParameter("id"))
}

func (p *probe) serveCall(c *call) error {
	err := c.checkTargetExists()
	switch _, hasID := c.findParameter("id"); {
	case err != nil:
		return err
	case p.absenceErr != nil:
		return p.absenceErr
	case hasID:
		return p.newUnknownIDError(c)
	}
	return c.respondResult(p.root, c.startResult(p.root).raw(p.content))
}
