package s3

const (
	expectedOwnerHeader       = "x-amz-expected-bucket-owner"
	expectedSourceOwnerHeader = "x-amz-source-expected-bucket-owner"
)

// scope says which grant an operation needs. It needs a writable one if it can change anything.
type scope uint8

const (
	// scopeKey needs a grant that covers the key. For a bucket, whose key is empty, that is a grant
	// without a prefix.
	scopeKey scope = iota
	// scopePrefix needs a grant that covers every key with the prefix of the listing.
	scopePrefix
	// scopeAnyPrefix needs any grant in the bucket.
	scopeAnyPrefix
	// scopeFiltered needs no grant; the handler omits what the access key cannot read.
	scopeFiltered
)

// authenticate verifies the signature, which does not cover the body; see openBody.
func (c *call) authenticate() error {
	if err := c.authorization.Parse(&c.request); err != nil {
		return err
	}
	accessKey, err := c.server.config.Credentials(c.authorization.AccessKey)
	if err != nil {
		return newError("ServiceUnavailable", "Retry the request, because %v.", err)
	}
	if accessKey == nil {
		return newError("InvalidAccessKeyId", "The access key does not exist, or was revoked.")
	}
	now := c.server.config.Clock.Wall()
	if err := c.server.verifier.Verify(&c.request, &c.authorization, accessKey.Secret, now); err != nil {
		return err
	}
	if accessKey.IsExpired(now) {
		return newError("InvalidAccessKeyId", "The access key has expired.")
	}
	c.accessKey = accessKey
	return nil
}

// authorize checks the target of the request. Copy sources and the keys of DeleteObjects are checked
// where they are parsed.
func (c *call) authorize() error {
	isAllowed := false
	switch isWrite := c.operation.isWrite(); c.operation.scope {
	case scopeKey:
		isAllowed = c.accessKey.AllowsKey(c.bucket, c.key, isWrite)
	case scopePrefix:
		isAllowed = c.accessKey.AllowsKey(c.bucket, c.getParameter("prefix"), isWrite)
	case scopeAnyPrefix:
		isAllowed = c.accessKey.AllowsAnyKey(c.bucket, isWrite)
	case scopeFiltered:
		isAllowed = true
	}
	if !isAllowed {
		return errAccessDenied
	}
	return c.checkExpectedOwners()
}

func (c *call) checkExpectedOwners() error {
	for _, header := range [...]string{expectedOwnerHeader, expectedSourceOwnerHeader} {
		if expected := c.joinHeader(header); expected != "" && expected != ownerID {
			return newError("AccessDenied", "%s is %q, but the owner of every bucket is %q.", header, expected, ownerID)
		}
	}
	return nil
}
