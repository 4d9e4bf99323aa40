package s3

import (
	"net/http"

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
}

const (
	ownerACL = ownerElement + `<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` +
		ownerFields + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"
	emptyList = "<IsTruncated>false</IsTruncated>"
)

var (
	errNoBucketPolicy = newAbsenceError("NoSuchBucketPolicy", "policy")
	errNoObjectLock   = newAbsenceError("InvalidRequest", "object lock configuration")
)

func newAbsenceError(code, setting string) *object.Error {
	return newError(code, "The bucket has no %s.", setting)
}

var objectProbes = []probe{
	{name: "GetObjectAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL},
	{name: "GetObjectLegalHold", selector: "legal-hold", absenceErr: errNoObjectLock},
	{name: "GetObjectRetention", selector: "retention", absenceErr: errNoObjectLock},
}

var bucketProbes = []probe{
	{name: "GetBucketAbac", selector: "abac", root: "AbacStatus", content: "<Status>Disabled</Status>"},
	{name: "GetBucketAccelerateConfiguration", selector: "accelerate", root: "AccelerateConfiguration"},
	{name: "GetBucketAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL},
	{name: "GetBucketLogging", selector: "logging", root: "BucketLoggingStatus"},
	{name: "GetBucketNotificationConfiguration", selector: "notification", root: "NotificationConfiguration"},
	{name: "GetBucketOwnershipControls", selector: "ownershipControls", root: "OwnershipControls", content: "<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>"},
	{name: "GetBucketRequestPayment", selector: "requestPayment", root: "RequestPaymentConfiguration", content: "<Payer>BucketOwner</Payer>"},
	{name: "GetBucketVersioning", selector: "versioning", root: "VersioningConfiguration"},

	{name: "GetBucketCors", selector: "cors", absenceErr: newAbsenceError("NoSuchCORSConfiguration", "CORS configuration")},
	{name: "GetBucketEncryption", selector: "encryption", absenceErr: newAbsenceError("ServerSideEncryptionConfigurationNotFoundError", "encryption configuration")},
	{name: "GetBucketLifecycleConfiguration", selector: "lifecycle", absenceErr: newAbsenceError("NoSuchLifecycleConfiguration", "lifecycle configuration")},
	{name: "GetBucketPolicy", selector: "policy", absenceErr: errNoBucketPolicy},
	{name: "GetBucketPolicyStatus", selector: "policyStatus", absenceErr: errNoBucketPolicy},
	{name: "GetBucketReplication", selector: "replication", absenceErr: newAbsenceError("ReplicationConfigurationNotFoundError", "replication configuration")},
	{name: "GetBucketTagging", selector: "tagging", absenceErr: newAbsenceError("NoSuchTagSet", "tags")},
	{name: "GetBucketWebsite", selector: "website", absenceErr: newAbsenceError("NoSuchWebsiteConfiguration", "website configuration")},
	{name: "GetObjectLockConfiguration", selector: "object-lock", absenceErr: newAbsenceError("ObjectLockConfigurationNotFoundError", "object lock configuration")},
	{name: "GetPublicAccessBlock", selector: "publicAccessBlock", absenceErr: newAbsenceError("NoSuchPublicAccessBlockConfiguration", "public access block")},

	{name: "ListBucketAnalyticsConfigurations", selector: "analytics", root: "ListBucketAnalyticsConfigurationResult", content: emptyList, isList: true},
	{name: "ListBucketIntelligentTieringConfigurations", selector: "intelligent-tiering", root: "ListBucketIntelligentTieringConfigurationsOutput", content: emptyList, isList: true},
	{name: "ListBucketInventoryConfigurations", selector: "inventory", root: "ListInventoryConfigurationsResult", content: emptyList, isList: true},
	{name: "ListBucketMetricsConfigurations", selector: "metrics", root: "ListMetricsConfigurationsResult", content: emptyList, isList: true},
}

func listProbeOperations(target resource, probes []probe) (list []*operation) {
	for _, probe := range probes {
		added := &operation{name: probe.name, resource: target, method: http.MethodGet, selector: probe.selector, scope: scopeAnyPrefix, handle: probe.serveCall}
		if target == resourceObject {
			added.scope, added.parameters = scopeKey, versionParameter
		} else if probe.isList {
			added.parameters = []string{"id", "continuation-token"}
		}
		list = append(list, added)
	}
	return list
}

func (p *probe) serveCall(c *call) (err error) {
	if c.operation.resource == resourceObject {
		_, err = c.objects.HeadObject(c.ctx, object.GetInput{Bucket: c.bucket, Key: c.key})
	} else {
		_, err = c.objects.GetBucket(c.ctx, c.bucket)
	}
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
