package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/object"
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "DeleteObject", action: "s3:DeleteObject", resource: resourceObject, method: "DELETE", parameters: versionParameter, handle: (*call).deleteObject},
			{name: "DeleteObjects", action: "s3:DeleteObject", resource: resourceBucket, method: "POST", selector: "delete", scope: scopeEntries, handle: (*call).deleteObjects},
		},
	})
}

func (c *call) deleteObject() error {
	deletion := object.Deletion{Key: c.key, VersionID: c.getVersionID(), IfMatch: c.joinHeader("if-match")}
	deletion.NewestFingerprint = c.joinHeader(object.NewestFingerprintHeader)
	if deletion.IfMatch != "" || deletion.NewestFingerprint != "" {
		deletion.Attempt = c.parseAttempt()
	}
	result := c.objects.DeleteObject(c.ctx, c.bucket, deletion)
	if result.Err != nil {
		return result.Err
	}
	if result.MarkerID != "" {
		c.exchange.AddHeader(deleteMarkerHeader, "true")
	}
	c.addVersionHeader(versionIDHeader, cmp.Or(result.MarkerID, deletion.VersionID))
	return c.respond(http.StatusNoContent, nil)
}

type deleteRequest struct {
	knownContentOnly
	XMLName xml.Name `xml:"Delete"`
	Quiet   leafElement[bool]
	Objects []deleteRequestEntry `xml:"Object"`
}

type deleteRequestEntry struct {
	Key       leafElement[string]
	VersionID leafElement[string] `xml:"VersionId"`
	ETag      leafElement[string]
	Text      whiteSpace     `xml:",chardata"`
	Others    []otherElement `xml:",any"`
}

// checkDeletion returns the reason for not attempting entry, or nil.
func (c *call) checkDeletion(entry *deleteRequestEntry) error {
	if err := c.authorizeObject(c.operation.action, c.bucket, entry.Key.value, entry.VersionID.value); err != nil {
		return err
	}
	if err := rejectOtherElements(entry.Others); err != nil {
		return err
	}
	if entry.ETag.isPresent && entry.ETag.value == "" {
		return newEmptyConditionError("ETag")
	}
	if entry.VersionID.isPresent {
		return checkVersionParameter(c.operation, entry.VersionID.value)
	}
	return nil
}

func (c *call) deleteObjects() error {
	var request deleteRequest
	if err := c.decodeDocument(maxLargeDocumentSize, object.MaxPageSize, &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > object.MaxPageSize {
		return newError("MalformedXML", "The request lists %d objects; expected 1 to %d.", count, object.MaxPageSize)
	}
	var attempt object.Attempt
	if slices.ContainsFunc(request.Objects, func(entry deleteRequestEntry) bool { return entry.ETag.isPresent }) {
		attempt = c.parseAttempt()
	}
	refusals := make([]error, len(request.Objects))
	deletions := make([]object.Deletion, 0, len(request.Objects))
	for index := range request.Objects {
		entry := &request.Objects[index]
		if refusals[index] = c.checkDeletion(entry); refusals[index] == nil {
			deletions = append(deletions, object.Deletion{
				Key: entry.Key.value, VersionID: entry.VersionID.value, IfMatch: entry.ETag.value, Attempt: attempt, Index: index,
			})
		}
	}
	var outcomes []object.DeletionResult
	if len(deletions) > 0 {
		var err error
		if outcomes, err = c.objects.DeleteObjects(c.ctx, c.bucket, deletions); err != nil {
			return err
		}
	}
	// SDKs retry only a failed request, and s3fs ignores the errors of keys.
	for _, outcome := range outcomes {
		if err := outcome.Err; err != nil && statusByCode[classifyError(err).Code] >= http.StatusInternalServerError {
			return err
		}
	}

	const root = "DeleteResult"
	result := c.startResult(root)
	for index, entry := range request.Objects {
		outcome := object.DeletionResult{Err: refusals[index]}
		if outcome.Err == nil {
			outcome, outcomes = outcomes[0], outcomes[1:]
		}
		c.auditDeletion(entry.Key.value, cmp.Or(entry.VersionID.value, outcome.MarkerID), outcome.Err)
		if outcome.Err != nil {
			classified := classifyError(outcome.Err)
			result = result.open("Error").text("Key", entry.Key.value).optionalText("VersionId", entry.VersionID.value)
			result = result.text("Code", classified.Code).text("Message", classified.Message).close("Error")
		} else if !request.Quiet.value {
			result = result.open("Deleted").text("Key", entry.Key.value).optionalText("VersionId", entry.VersionID.value)
			if outcome.MarkerID != "" {
				result = result.boolean("DeleteMarker", true).text("DeleteMarkerVersionId", outcome.MarkerID)
			}
			result = result.close("Deleted")
		}
	}
	return c.respondResult(root, result)
}
