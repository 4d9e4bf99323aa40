package s3

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
	"github.com/tyto-store/tyto/internal/webidentity"
)

const (
	stsNamespace = ` xmlns="https://sts.amazonaws.com/doc/2011-06-15/">`
	// maxFormSize is read before the request is authenticated.
	maxFormSize = 64 << 10

	minSessionSeconds     = 900
	defaultSessionSeconds = 3600
	maxSessionSeconds     = 43200
)

var (
	sessionParameters = []string{"RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}
	labelPattern      = regexp.MustCompile(`^[ -~]{0,128}$`)

	unknownSTSOperation = &operation{name: "UnknownSTS"}
	// stsOperations is keyed by the parameter Action. None needs a permission, since a session can do no more than its parent.
	stsOperations = map[string]*operation{}
)

func init() {
	for _, added := range []*operation{
		unknownSTSOperation,
		{name: "GetCallerIdentity", handle: (*call).getCallerIdentity},
		// No condition key shows the further parameters, so they neither permit nor forbid anything.
		{name: "AssumeRole", handle: (*call).assumeRole, parameters: slices.Concat(sessionParameters, []string{"ExternalId", "SourceIdentity", "Tags", "TransitiveTagKeys"})},
		{name: webIdentityOperation, handle: (*call).assumeRoleWithWebIdentity, parameters: slices.Concat(sessionParameters, []string{"WebIdentityToken"})},
	} {
		// They store nothing, so they are admitted as reads.
		added.isSTS, added.method, added.index = true, http.MethodGet, len(operations)
		if operations = append(operations, added); added.handle != nil {
			stsOperations[added.name] = added
		}
	}
}

const webIdentityOperation = "AssumeRoleWithWebIdentity"

func (c *call) isSTSRequest() bool {
	if c.bucket != "" {
		return false
	}
	_, hasAction := c.findParameter("Action")
	return hasAction && c.request.Method == http.MethodGet ||
		c.request.Method == http.MethodPost && (hasAction || strings.HasPrefix(ascii.ToLower(c.getHeader("content-type")), "application/x-www-form-urlencoded"))
}

// serveSTS is the rest of dispatch for the Security Token Service. Its parameters become c.request.Query.
func (c *call) serveSTS() error {
	c.operation = unknownSTSOperation
	form, err := io.ReadAll(io.LimitReader(&body{source: c.exchange, size: object.UnknownSize}, maxFormSize+1))
	if err != nil {
		return err
	}
	if len(form) > maxFormSize {
		return newValidationError("The request has more than %d bytes.", maxFormSize)
	}
	parameters, err := sigv4.AppendQuery(slices.Clone(c.request.Query), string(form))
	if err != nil {
		return newValidationError("The form is not valid: %v.", err)
	}
	action, _ := sigv4.FindField(parameters, "Action")
	if c.operation = cmp.Or(stsOperations[action], unknownSTSOperation); c.operation == unknownSTSOperation {
		return newError("InvalidAction", "The Action is %q; expected AssumeRole, %s or GetCallerIdentity.", action, webIdentityOperation)
	}
	if action != webIdentityOperation {
		digest := sha256.Sum256(form)
		if err := c.authorization.ParseForSTS(&c.request, hex.EncodeToString(digest[:])); err != nil {
			return err
		}
		if err := c.verifySignature(); err != nil {
			return err
		}
		if err := c.admit(); err != nil {
			return err
		}
	}
	c.request.Query = parameters
	if err := c.checkSTSParameters(); err != nil {
		return err
	}
	return c.operation.handle(c)
}

// checkSTSParameters refuses an unknown parameter, such as PolicyArns, which could be meant to restrict the session.
func (c *call) checkSTSParameters() error {
	isSeen := map[string]bool{}
	for _, parameter := range c.request.Query {
		if isSeen[parameter.Name] {
			return newValidationError("The parameter %s is repeated.", parameter.Name)
		}
		isSeen[parameter.Name] = true
		switch name, _, isListEntry := strings.Cut(parameter.Name, ".member."); {
		case slices.Contains(c.operation.parameters, name) && (!isListEntry || name == "Tags" || name == "TransitiveTagKeys"):
		case name == "Action", name == "Version", name == tokenParameter, sigv4.IsSignatureParameter(name):
		case parameter.Name == "PolicyArns" && parameter.Value == "": // The encoding of an empty list.
		default:
			return newValidationError("The parameter %s of %s is not supported.", parameter.Name, c.operation.name)
		}
	}
	return nil
}

func newValidationError(format string, arguments ...any) error {
	return newError("ValidationError", format, arguments...)
}

func (c *call) parseSessionRequest() (request access.SessionRequest, err error) {
	roleARN := c.getParameter("RoleArn")
	request.Role, request.Name = roleARN[strings.LastIndexAny(roleARN, "/:")+1:], c.getParameter("RoleSessionName")
	if !labelPattern.MatchString(request.Role) || !labelPattern.MatchString(request.Name) {
		return request, newValidationError("RoleSessionName and the last part of RoleArn can have at most 128 printable ASCII characters.")
	}
	seconds := defaultSessionSeconds
	if text, isSet := c.findParameter("DurationSeconds"); isSet {
		if seconds, err = strconv.Atoi(text); err != nil || seconds < minSessionSeconds || seconds > maxSessionSeconds {
			return request, newValidationError("DurationSeconds is %q; expected %d to %d.", text, minSessionSeconds, maxSessionSeconds)
		}
	}
	request.Duration = time.Duration(seconds) * time.Second
	if text, isSet := c.findParameter("Policy"); isSet {
		request.PolicyTexts = []string{text}
	}
	return request, nil
}

func (c *call) assumeRole() error {
	request, err := c.parseSessionRequest()
	if err != nil {
		return err
	}
	return c.respondSession(request, nil)
}

func (c *call) assumeRoleWithWebIdentity() error {
	request, err := c.parseSessionRequest()
	if err != nil {
		return err
	}
	identity, err := c.server.config.WebIdentityRoles.Verify(c.ctx, request.Role, c.getParameter("WebIdentityToken"), c.server.config.Clock.Wall())
	if err != nil {
		return c.translateIdentityError(err)
	}
	parent, err := c.server.config.Access.Resolve(identity.AccessKeyID, "")
	if err == nil {
		err = parent.CheckExpiry()
	}
	switch {
	case errors.Is(err, access.ErrUnknownKey), errors.Is(err, access.ErrExpiredKey):
		return newError("AccessDenied", "The role %q cannot be assumed, because %v.", request.Role, err)
	case err != nil:
		return translateAccessError(err)
	case !parent.Time.Before(identity.Expires): // The node's own clock can be behind.
		return c.translateIdentityError(webidentity.ErrExpiredToken)
	}
	c.principal, request.Subject = parent, identity.Subject
	if err := c.admit(); err != nil {
		return err
	}
	return c.respondSession(request, document(nil).text("SubjectFromWebIdentityToken", toXMLText(identity.Subject)).
		text("Audience", identity.Audience).text("Provider", identity.Issuer))
}

func (c *call) translateIdentityError(err error) error {
	code := "InvalidIdentityToken"
	switch {
	case errors.Is(err, webidentity.ErrIssuerUnavailable):
		// The cause names internal addresses, and the client is not authenticated.
		c.logFailure(err)
		code, err = "IDPCommunicationError", webidentity.ErrIssuerUnavailable
	case errors.Is(err, webidentity.ErrExpiredToken):
		code = "ExpiredTokenException"
	case errors.Is(err, webidentity.ErrNotAllowed):
		code = "AccessDenied"
	}
	return newError(code, "Refused: %v.", err)
}

func (c *call) respondSession(request access.SessionRequest, identityElements document) error {
	if err := c.confirmCaller(); err != nil {
		return err
	}
	session, err := c.server.config.Access.IssueSession(c.principal, request)
	switch {
	case errors.Is(err, access.ErrInvalidPolicy):
		return newError("MalformedPolicyDocument", "Refused: %v.", err)
	case errors.Is(err, access.ErrTokenTooLarge):
		return newError("PackedPolicyTooLarge", "Refused: %v.", err)
	case errors.Is(err, access.ErrChainTooLong):
		return newError("AccessDenied", "Refused: %v.", err)
	case err != nil:
		return translateAccessError(err)
	}
	c.issuedSession = session
	result := c.startSTSResult().open("Credentials").text("AccessKeyId", session.ID).text("SecretAccessKey", session.Secret)
	result = result.text("SessionToken", session.Token).timestamp("Expiration", time.Unix(session.ExpiresUnixSeconds, 0)).close("Credentials")
	id, arn := describeSession(session)
	result = result.open("AssumedRoleUser").text("AssumedRoleId", id).text("Arn", arn).close("AssumedRoleUser")
	result = result.integer("PackedPolicySize", int64(100*len(session.Token)/access.MaxTokenSize))
	return c.respondSTSResult(append(result, identityElements...))
}

// confirmCaller checks the key against the revocation floor of the root shard, because STS reads no other shard.
func (c *call) confirmCaller() error {
	if err := c.server.config.Policies.ReadRevocationFloor(c.ctx); err != nil {
		return err
	}
	_, err := c.confirmKey()
	return err
}

func describeSession(session *access.Session) (id, arn string) {
	name := cmp.Or(session.Names[len(session.Names)-1], session.ID)
	return session.ParentID + ":" + name, "arn:aws:sts::" + access.AccountID + ":assumed-role/" + cmp.Or(session.Role, session.ParentID) + "/" + name
}

func (c *call) getCallerIdentity() error {
	if err := c.confirmCaller(); err != nil {
		return err
	}
	id, arn := c.principal.Key.Id, access.FormatKeyARN(c.principal.Key.Id)
	if c.principal.Session != nil {
		id, arn = describeSession(c.principal.Session)
	}
	return c.respondSTSResult(c.startSTSResult().text("Arn", arn).text("UserId", id).text("Account", access.AccountID))
}

func (c *call) startSTSResult() document {
	return c.startDocument().raw("<" + c.operation.name + "Response" + stsNamespace).open(c.operation.name + "Result")
}

func (c *call) respondSTSResult(result document) error {
	result = result.close(c.operation.name+"Result").open("ResponseMetadata").text("RequestId", string(c.requestID[:]))
	return c.respondSTS(http.StatusOK, result.close("ResponseMetadata").close(c.operation.name+"Response"))
}

func (c *call) respondSTSError(status int, failure *object.Error) {
	code, party := failure.Code, "Sender"
	if code == "InvalidAccessKeyId" || code == "InvalidToken" {
		code, status = "InvalidClientTokenId", http.StatusForbidden
	} else if status >= http.StatusInternalServerError {
		party = "Receiver"
	}
	result := c.startDocument().raw("<ErrorResponse"+stsNamespace).open("Error").text("Type", party).text("Code", code)
	result = result.text("Message", toXMLText(failure.Message)).close("Error").text("RequestId", string(c.requestID[:]))
	_ = c.respondSTS(status, result.close("ErrorResponse"))
}

func (c *call) respondSTS(status int, body document) error {
	c.scratch = body
	c.exchange.AddHeaderBytes("x-amzn-RequestId", c.requestID[:])
	c.exchange.AddHeader("Content-Type", "text/xml")
	return c.respond(status, body)
}
