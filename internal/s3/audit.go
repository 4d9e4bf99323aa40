package s3

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/tyto-store/tyto/internal/audit"
)

// isRefused reports whether the request has failed for its credentials or its permissions, or names no operation that is built.
func (c *call) isRefused() bool {
	isClientError := c.status >= http.StatusBadRequest && c.status < http.StatusInternalServerError
	return c.status == http.StatusForbidden || c.status == http.StatusNotImplemented ||
		isClientError && (c.principal.Key == nil || c.operation == unknownOperation)
}

// auditRequest follows the response. DeleteObjects also has a line for each key that it may have deleted.
func (c *call) auditRequest() {
	log := c.server.config.Audit
	isChange := c.operation.isWrite() && c.principal.Key != nil && c.operation != unknownOperation || c.issuedSession != nil
	if log == nil || !isChange && !c.isRefused() && !log.IncludesReads() {
		return
	}
	event := c.describeEvent(c.key, cmp.Or(c.getVersionID(), c.resultVersionID), c.status, c.errorCode)
	event.IsLowPriority = !isChange || c.isRefused()
	if c.operation.isCopy {
		event.Source = c.joinHeader(copySourceHeader)
	}
	if session := c.issuedSession; session != nil {
		event.IssuedID, event.SessionName, event.Subject = session.ID, strings.Join(session.Names, "/"), session.Subject
	}
	log.Record(&event)
	if c.operation.scope == scopeEntries && c.errorCode != "" && c.caller != nil && c.caller.hasTriedCommit.Load() {
		for _, deletion := range c.attemptedDeletions {
			event.Key, event.VersionID = deletion.Key, deletion.VersionID
			log.Record(&event)
		}
	}
}

// auditDeletion records one key in the result of DeleteObjects.
func (c *call) auditDeletion(key, versionID string, err error) {
	if c.server.config.Audit == nil {
		return
	}
	status, code := http.StatusNoContent, ""
	if err != nil {
		code = classifyError(err).Code
		status = cmp.Or(statusByCode[code], http.StatusBadRequest)
	}
	event := c.describeEvent(key, versionID, status, code)
	event.IsLowPriority = err != nil
	c.server.config.Audit.Record(&event)
}

func (c *call) describeEvent(key, versionID string, status int, errorCode string) audit.Event {
	event := audit.Event{
		Time: c.server.config.Clock.Wall(), RequestID: c.requestID[:], Address: c.exchange.GetRemoteAddress(),
		Operation: c.operation.name, Bucket: c.bucket, Key: key, VersionID: versionID, Status: status, ErrorCode: errorCode,
	}
	if c.operation == unknownOperation {
		event.Operation = c.request.Method
	}
	if c.principal.Key == nil {
		event.ClaimedKeyID = c.authorization.AccessKey
	} else {
		event.KeyID = c.principal.Key.Id
	}
	if session := c.principal.Session; session != nil {
		event.SessionID, event.SessionName, event.Subject = session.ID, strings.Join(session.Names, "/"), session.Subject
	}
	return event
}
