package s3

import "github.com/tyto-store/tyto/internal/object"

// nullVersionID is the version of every object, as in an S3 bucket that never had versioning.
const nullVersionID = "null"

var versionParameter = []string{"versionId"}

func init() {
	registerFeature(feature{
		operations: append(listProbeOperations(resourceBucket, probe{name: "GetBucketVersioning", action: "s3:GetBucketVersioning", selector: "versioning", root: "VersioningConfiguration"}),
			&operation{name: "ListObjectVersions", action: "s3:ListBucketVersions", resource: resourceBucket, method: "GET", selector: "versions", scope: scopePrefix, parameters: listParameters("max-keys", "key-marker", "version-id-marker", metadataParameter), handle: (*call).listObjectVersions}),
		parameterChecks: map[string]parameterCheck{"versionId": checkVersionParameter},
	})
}

func checkVersionParameter(selected *operation, value string) error {
	if value == "" && selected.isWrite() {
		return object.NewArgumentError("versionId", "", "versionId is empty; expected %s.", nullVersionID)
	}
	return checkVersionID(value)
}

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != nullVersionID {
		return newNotImplementedError("Versioning (version ID %q)", versionID)
	}
	return nil
}

// listObjectVersions lists each object as its own, only version.
func (c *call) listObjectVersions() error {
	marker, versionMarker := c.getParameter("key-marker"), c.getParameter("version-id-marker")
	if err := checkVersionID(versionMarker); err != nil {
		return err
	}
	l, page, err := c.listPage(marker)
	if err != nil {
		return err
	}
	const root = "ListVersionsResult"
	result := l.appendKey(l.appendSummary(c.startResult(root), "Name", "MaxKeys", page.IsTruncated), "Prefix", l.prefix)
	result = l.appendKey(result, "KeyMarker", marker).text("VersionIdMarker", versionMarker)
	if page.IsTruncated {
		result = l.appendKey(result, "NextKeyMarker", page.NextStartAfter).text("NextVersionIdMarker", nullVersionID)
	}
	const end = "<VersionId>" + nullVersionID + "</VersionId><IsLatest>true</IsLatest>" + ownerElement + "</Version>"
	return c.respondResult(root, l.appendPage(result, &page, "<Version>", end))
}
