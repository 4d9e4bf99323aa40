package s3

import (
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
)

// This file has the actions that S3 requires besides the one that an operation declares.

// listAddedActions appends those that the operation and its headers add on the target.
func (c *call) listAddedActions(actions []access.Action) []access.Action {
	switch o := c.operation; {
	case o.name == "GetObjectAttributes":
		actions = append(actions, access.GetObjectAttributes)
	case o.name == "CreateBucket":
		actions = c.appendIfHeader(actions, ownershipHeader, access.PutBucketOwnershipControls)
		actions = c.appendIfHeader(actions, fullControlHeader, access.PutBucketACL)
	case o.action == access.DeleteObject:
		actions = c.listDeletionActions(actions, c.getHeader("if-match"))
	case o.action == access.PutObject:
		if o.getUploadStep() != access.UploadContinuation {
			actions = c.appendIfHeader(actions, "x-amz-tagging", access.PutObjectTagging)
			actions = c.appendIfHeader(actions, cannedACLHeader, access.PutObjectACL)
			actions = c.appendIfHeader(actions, fullControlHeader, access.PutObjectACL)
		}
		if c.getHeader("if-match") != "" || comparesETag(c.getHeader("if-none-match")) {
			actions = append(actions, access.GetObject)
		}
	}
	return actions
}

func (c *call) appendIfHeader(actions []access.Action, header string, added access.Action) []access.Action {
	if c.getHeader(header) == "" {
		return actions
	}
	return append(actions, added)
}

// listDeletionActions appends the added actions of DeleteObject, or of one key of DeleteObjects.
func (c *call) listDeletionActions(actions []access.Action, ifMatch string) []access.Action {
	if comparesETag(ifMatch) {
		actions = append(actions, access.GetObject)
	}
	if ascii.EqualFold(c.getHeader(bypassRetentionHeader), "true") {
		actions = append(actions, access.BypassGovernanceRetention)
	}
	return actions
}

// comparesETag takes the value of If-Match or If-None-Match.
func comparesETag(condition string) bool {
	return condition != "" && condition != "*" && condition != `"*"`
}

// hasWildcard reports whether the value of If-Match matches every ETag.
func hasWildcard(condition string) bool {
	return slices.ContainsFunc(strings.Split(condition, ","), func(etag string) bool { return ascii.TrimSpace(etag) == "*" })
}

func (o *operation) getUploadStep() access.UploadStep {
	switch {
	case o.action != access.PutObject || o.selector == "":
		return 0
	case o.selector == "uploads":
		return access.UploadCreation
	}
	return access.UploadContinuation
}

// requireActions checks request with each of actions instead of its own.
func (c *call) requireActions(request access.Request, actions []access.Action) error {
	request.IsPartOfPut = request.Action == access.PutObject || c.operation.name == "CreateBucket"
	for _, action := range actions {
		request.Action = action.SelectForVersion(request.VersionID)
		// Amazon's policies that demand this ACL allow only s3:PutObject.
		request.IsAllowedByDefault = action == access.PutObjectACL && c.getHeader(cannedACLHeader) == ownerFullControlACL &&
			c.getHeader(fullControlHeader) == ""
		if err := c.requirePermission(request); err != nil {
			return err
		}
	}
	return nil
}

// authorizeCopiedTags checks a copy that reads and writes the tags of source, or that removes them from its own key.
func (c *call) authorizeCopiedTags(input *object.CopyInput, source *object.Info) error {
	named := &input.Source
	if len(source.Tags) == 0 || input.ReplaceTags && (named.Bucket != c.bucket || named.Key != c.key) {
		return nil
	}
	c.caller.mutex.Lock()
	defer c.caller.mutex.Unlock()
	if !input.ReplaceTags {
		if err := c.authorizeObject(access.GetObjectTagging, named.Bucket, named.Key, named.VersionID); err != nil {
			return err
		}
	}
	return c.requirePermission(access.Request{Action: access.PutObjectTagging, Bucket: c.bucket, Key: c.key, IsPartOfPut: true})
}

// mayRead reports whether a response may include what action protects. It follows the read of the object.
func (c *call) mayRead(action access.Action, key, versionID string) bool {
	_, err := c.confirmPermissions()
	request := access.Request{Action: action.SelectForVersion(versionID), Bucket: c.bucket, Key: key, VersionID: versionID}
	return err == nil && c.isAllowed(request)
}

// mayListMetadata reports whether a listing may show the headers and tags of an object.
func (c *call) mayListMetadata(key, versionID string) bool {
	return c.mayRead(access.GetObject, key, versionID) && c.mayRead(access.GetObjectTagging, key, versionID)
}
