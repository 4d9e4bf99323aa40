package s3

import (
	"encoding/xml"
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
)

func (c *call) deleteObject() error {
	if err := c.objects.DeleteObject(c.ctx, c.bucket, object.Deletion{Key: c.key, IfMatch: c.joinHeader("if-match")}); err != nil {
		return err
	}
	return c.respond(http.StatusNoContent, nil)
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteRequestEntry `xml:"Object"`
}

type deleteRequestEntry struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      string
	Others    []otherElement `xml:",any"`
}

// checkDeletion returns the reason for not attempting entry, or nil.
func (c *call) checkDeletion(entry *deleteRequestEntry) error {
	if !c.accessKey.AllowsKey(c.bucket, entry.Key, true) {
		return errAccessDenied
	}
	if err := rejectOtherElements(entry.Others); err != nil {
		return err
	}
	return checkVersionID(entry.VersionID)
}

func (c *call) deleteObjects() error {
	var request deleteRequest
	if err := c.decodeDocument(maxLargeDocumentSize, object.MaxPageSize, &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > object.MaxPageSize {
		return newError("MalformedXML", "The request lists %d objects; expected 1 to %d.", count, object.MaxPageSize)
	}
	refusals := make([]error, len(request.Objects))
	deletions := make([]object.Deletion, 0, len(request.Objects))
	for index := range request.Objects {
		entry := &request.Objects[index]
		if refusals[index] = c.checkDeletion(entry); refusals[index] == nil {
			deletions = append(deletions, object.Deletion{Key: entry.Key, IfMatch: entry.ETag})
		}
	}
	var outcomes []error
	if len(deletions) > 0 {
		var err error
		if outcomes, err = c.objects.DeleteObjects(c.ctx, c.bucket, deletions); err != nil {
			return err
		}
	}

	const root = "DeleteResult"
	result := c.startResult(root)
	for index, entry := range request.Objects {
		err := refusals[index]
		if err == nil {
			err, outcomes = outcomes[0], outcomes[1:]
		}
		if err != nil {
			classified := classifyError(err)
			result = result.open("Error").text("Key", entry.Key).optionalText("VersionId", entry.VersionID)
			result = result.text("Code", classified.Code).text("Message", classified.Message).close("Error")
		} else if !request.Quiet {
			result = result.open("Deleted").text("Key", entry.Key).optionalText("VersionId", entry.VersionID).close("Deleted")
		}
	}
	return c.respondResult(root, result)
}
