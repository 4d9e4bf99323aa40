package s3

import (
	"encoding/xml"
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
	versioningRoot     = "VersioningConfiguration"
)

var versionParameter = []string{"versionId"}

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketVersioning", action: "s3:GetBucketVersioning", resource: resourceBucket, method: "GET", selector: "versioning", handle: (*call).getVersioning},
			{name: "PutBucketVersioning", action: "s3:PutBucketVersioning", resource: resourceBucket, method: "PUT", selector: "versioning", handle: (*call).putVersioning},
			{name: "ListObjectVersions", action: "s3:ListBucketVersions", resource: resourceBucket, method: "GET", selector: "versions", scope: scopePrefix, parameters: listParameters("max-keys", "key-marker", "version-id-marker", metadataParameter), handle: (*call).listObjectVersions},
		},
		parameterChecks: map[string]parameterCheck{"versionId": checkVersionParameter},
		statusByCode:    map[string]int{"NoSuchVersion": http.StatusNotFound},
	})
}

func checkVersionParameter(_ *operation, value string) error {
	if value == "" {
		return object.NewArgumentError("versionId", "", "versionId is empty; expected a version ID.")
	}
	return nil
}

// getVersionID returns "" if the request is for the current version.
func (c *call) getVersionID() string { return c.getParameter("versionId") }

func (c *call) getVersioning() error {
	versioning, err := c.objects.GetVersioning(c.ctx, c.bucket)
	if err != nil {
		return err
	}
	return c.respondResult(versioningRoot, c.startResult(versioningRoot).optionalText("Status", string(versioning)))
}

func (c *call) putVersioning() error {
	var request struct {
		knownContentOnly
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    leafElement[string]
		MFADelete leafElement[string] `xml:"MfaDelete"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	if request.MFADelete.isPresent && request.MFADelete.value != "Disabled" {
		return newNotImplementedError("MfaDelete %q", request.MFADelete.value)
	}
	versioning := object.Versioning(request.Status.value)
	if versioning != object.VersioningEnabled && versioning != object.VersioningSuspended {
		return newError("MalformedXML", "Status is %q; expected Enabled or Suspended.", versioning)
	}
	if err := c.objects.SetVersioning(c.ctx, c.bucket, versioning); err != nil {
		return err
	}
	return c.respond(http.StatusOK, nil)
}

// addVersionHeader adds nothing for an empty versionID.
func (c *call) addVersionHeader(name, versionID string) {
	if name == versionIDHeader {
		c.resultVersionID = versionID
	}
	if versionID != "" {
		c.exchange.AddHeader(name, versionID)
	}
}

// addWrittenVersionHeader omits the null version, as S3 does.
func (c *call) addWrittenVersionHeader(output *object.WriteOutput) {
	if output.VersionID != object.NullVersionID {
		c.addVersionHeader(versionIDHeader, output.VersionID)
	}
}

// addMarkerHeaders describes the delete marker that caused failure, if one did.
func (c *call) addMarkerHeaders(failure *object.Error) {
	if marker := failure.DeleteMarker; marker != nil {
		c.exchange.AddHeader(deleteMarkerHeader, "true")
		c.exchange.AddHeader(versionIDHeader, marker.VersionID)
		if failure.Is(object.ErrVersionIsMarker) {
			c.exchange.AddHeader("Allow", http.MethodDelete)
			c.addLastModifiedHeader(marker.ModificationTime)
		}
	}
}

func (c *call) listObjectVersions() error {
	l, err := c.parseListing("max-keys")
	if err != nil {
		return err
	}
	input := object.ListVersionsInput{ListInput: c.newListInput(&l, c.getParameter("key-marker")), VersionIDMarker: c.getParameter("version-id-marker")}
	page, err := c.objects.ListVersions(c.ctx, input)
	if err != nil {
		return err
	}
	const root = "ListVersionsResult"
	result := l.appendKey(l.appendSummary(c.startResult(root), "Name", "MaxKeys", page.IsTruncated), "Prefix", l.prefix)
	result = l.appendKey(result, "KeyMarker", input.StartAfter).text("VersionIdMarker", input.VersionIDMarker)
	result = l.appendOptionalKey(result, "NextKeyMarker", page.NextKeyMarker).optionalText("NextVersionIdMarker", page.NextVersionIDMarker)
	for index := range page.Versions {
		version, element := &page.Versions[index], "Version"
		if version.IsDeleteMarker {
			element = "DeleteMarker"
			result = l.appendKey(result.open(element), "Key", version.Key).timestamp("LastModified", version.ModificationTime)
			if version.Metadata != nil {
				result = result.versionState(version.Metadata)
			}
		} else {
			result = l.appendEntry(result.open(element), &version.ListEntry, version.VersionID)
		}
		result = result.text("VersionId", version.VersionID).boolean("IsLatest", version.IsLatest).raw(ownerElement).close(element)
	}
	return c.respondResult(root, l.appendCommonPrefixes(result, page.CommonPrefixes))
}
