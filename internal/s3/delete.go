package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
)

// maxDeletionRounds bounds the changes of its permissions that one DeleteObjects follows.
const maxDeletionRounds = 4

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
	request := access.Request{Bucket: c.bucket, Key: entry.Key.value, VersionID: entry.VersionID.value, ETag: entry.ETag.value}
	if err := c.requireActions(request, c.listDeletionActions([]access.Action{access.DeleteObject}, entry.ETag.value)); err != nil {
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

func isAllowedDeletion(outcome object.DeletionResult) bool {
	return !errors.Is(outcome.Err, errAccessDenied)
}

// selectDeletions authorizes the entries with these indexes. It returns those to attempt, and sets the outcomes of the others.
func (c *call) selectDeletions(entries []deleteRequestEntry, indexes []int, outcomes []object.DeletionResult) ([]object.Deletion, error) {
	var attempt object.Attempt
	if slices.ContainsFunc(entries, func(entry deleteRequestEntry) bool { return entry.ETag.isPresent }) {
		attempt = c.parseAttempt()
	}
	c.caller.mutex.Lock()
	defer c.caller.mutex.Unlock()
	c.permissions.restartChecks()
	deletions := make([]object.Deletion, 0, len(indexes))
	for _, index := range indexes {
		entry := &entries[index]
		if outcomes[index].Err = c.checkDeletion(entry); outcomes[index].Err == nil {
			deletions = append(deletions, object.Deletion{
				Key: entry.Key.value, VersionID: entry.VersionID.value, IfMatch: entry.ETag.value, Attempt: attempt, Index: index,
			})
		}
	}
	return deletions, c.permissions.err
}

// deleteEntries returns the outcome of each entry. A change of the permissions that denies one key stops every deletion that is
// not yet committed, so those are authorized again.
func (c *call) deleteEntries(entries []deleteRequestEntry) ([]object.DeletionResult, error) {
	outcomes := make([]object.DeletionResult, len(entries))
	indexes := make([]int, len(entries))
	for index := range indexes {
		indexes[index] = index
	}
	for range maxDeletionRounds {
		deletions, err := c.selectDeletions(entries, indexes, outcomes)
		var results []object.DeletionResult
		if err == nil && len(deletions) > 0 {
			c.attemptedDeletions = append(c.attemptedDeletions, deletions...)
			results, err = c.objects.DeleteObjects(c.ctx, c.bucket, deletions)
		}
		if errors.Is(err, errAccessDenied) {
			continue
		}
		if err != nil && len(indexes) == len(entries) {
			return nil, err
		}
		if err != nil {
			// Other keys may be deleted, and a 4xx would say that nothing has changed.
			for _, index := range indexes {
				outcomes[index].Err = err
			}
		}
		indexes = indexes[:0]
		for position, result := range results {
			outcomes[deletions[position].Index] = result
			if !isAllowedDeletion(result) {
				indexes = append(indexes, deletions[position].Index)
			}
		}
		if len(indexes) == 0 {
			return outcomes, nil
		}
	}
	return nil, newError("ServiceUnavailable", "The permissions changed during each attempt; retry the request.")
}

func (c *call) deleteObjects() error {
	var request deleteRequest
	if err := c.decodeDocument(maxLargeDocumentSize, object.MaxPageSize, &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > object.MaxPageSize {
		return newError("MalformedXML", "The request lists %d objects; expected 1 to %d.", count, object.MaxPageSize)
	}
	outcomes, err := c.deleteEntries(request.Objects)
	if err != nil {
		return err
	}
	// An absent bucket gets the same refusal.
	if !c.permissions.principal.HasGrantIn(c.bucket) && !slices.ContainsFunc(outcomes, isAllowedDeletion) {
		return errAccessDenied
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
		outcome := outcomes[index]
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
