// Package webidentity verifies the OpenID Connect tokens of configured issuers, and maps them to access keys.
package webidentity

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"go.yaml.in/yaml/v3"
)

var (
	// ErrInvalidToken says that the token is malformed, or not signed by the role's issuer for its audience.
	ErrInvalidToken = errors.New("the web identity token is not valid")
	// ErrExpiredToken says that a correctly signed token has expired.
	ErrExpiredToken = errors.New("the web identity token has expired")
	// ErrNotAllowed says that the role does not exist, or does not list the token's subject.
	ErrNotAllowed = errors.New("the web identity may not assume the role")
	// ErrIssuerUnavailable says that the signing keys of the issuer could not be fetched.
	ErrIssuerUnavailable = errors.New("the keys of the issuer are unavailable")
)

// algorithms are asymmetric, so a published key cannot sign.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// maxClockSkew applies to the start of a token's validity, not to its end.
const maxClockSkew = time.Minute

type role struct {
	Name     string `yaml:"name"`
	Issuer   string `yaml:"issuer"`
	Audience string `yaml:"audience"`
	// Subjects are literal, except that a final * matches any rest.
	Subjects  []string `yaml:"subjects"`
	AccessKey string   `yaml:"access_key"`
	CAFile    string   `yaml:"ca_file"`

	keys *keyCache
}

// Roles is safe for concurrent use. A nil Roles has no role.
type Roles struct {
	byName map[string]*role
}

// Identity is a verified token.
type Identity struct {
	Issuer, Audience, Subject string
	Expires                   time.Time
	// AccessKeyID is the parent of the identity's sessions.
	AccessKeyID string
}

// LoadRoles reads a YAML file. It contacts no issuer, so a node starts while one is down.
func LoadRoles(path string) (*Roles, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file struct {
		Roles []*role `yaml:"roles"`
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	roles, caches := &Roles{byName: map[string]*role{}}, map[[2]string]*keyCache{}
	for index, added := range file.Roles {
		if err = roles.checkRole(added); err == nil && caches[added.getSource()] == nil {
			caches[added.getSource()], err = newKeyCache(added.Issuer, added.CAFile)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: role %d: %w", path, index+1, err)
		}
		added.keys, roles.byName[added.Name] = caches[added.getSource()], added
	}
	return roles, nil
}

func (r *role) getSource() [2]string { return [2]string{r.Issuer, r.CAFile} }

func (r *Roles) checkRole(added *role) error {
	switch {
	case added == nil || added.Name == "" || added.Issuer == "" || added.Audience == "" || len(added.Subjects) == 0 || added.AccessKey == "":
		return errors.New("expected name, issuer, audience, subjects and access_key")
	case strings.ContainsAny(added.Name, "/:"):
		return fmt.Errorf("the name %q has / or :; expected only the last part of a RoleArn", added.Name)
	case r.byName[added.Name] != nil:
		return fmt.Errorf("the name %q is repeated", added.Name)
	}
	for _, subject := range added.Subjects {
		if subject == "" || strings.Contains(strings.TrimSuffix(subject, "*"), "*") {
			return fmt.Errorf("the subject is %q; expected a text that has * at most at its end", subject)
		}
	}
	return nil
}

// Verify returns the identity in token if it may assume the role at now. Nothing in token selects an address to contact.
func (r *Roles) Verify(ctx context.Context, roleName, token string, now time.Time) (Identity, error) {
	if r == nil || r.byName[roleName] == nil {
		return Identity{}, fmt.Errorf("%w %q", ErrNotAllowed, roleName)
	}
	selected := r.byName[roleName]
	// A token file often ends with a newline.
	claims, err := selected.verifySignature(ctx, strings.TrimSpace(token))
	switch {
	case err != nil:
		return Identity{}, err
	case claims.Issuer != selected.Issuer:
		return Identity{}, fmt.Errorf("%w: the issuer is %q", ErrInvalidToken, claims.Issuer)
	case !claims.Audience.Contains(selected.Audience):
		return Identity{}, fmt.Errorf("%w: the audience is %q", ErrInvalidToken, claims.Audience)
	case claims.Expiry == nil || claims.Subject == "":
		return Identity{}, fmt.Errorf("%w: it needs the claims exp and sub", ErrInvalidToken)
	case claims.NotBefore.Time().After(now.Add(maxClockSkew)):
		return Identity{}, fmt.Errorf("%w before %s", ErrInvalidToken, claims.NotBefore.Time().UTC().Format(time.RFC3339))
	case !now.Before(claims.Expiry.Time()):
		return Identity{}, ErrExpiredToken
	case !slices.ContainsFunc(selected.Subjects, func(allowed string) bool { return matchesSubject(allowed, claims.Subject) }):
		return Identity{}, fmt.Errorf("%w %q: the subject is %q", ErrNotAllowed, roleName, claims.Subject)
	}
	return Identity{Issuer: selected.Issuer, Audience: selected.Audience, Subject: claims.Subject, Expires: claims.Expiry.Time(), AccessKeyID: selected.AccessKey}, nil
}

func (r *role) verifySignature(ctx context.Context, token string) (claims jwt.Claims, err error) {
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil {
		return claims, fmt.Errorf("%w: it is not a JWT with an asymmetric signature", ErrInvalidToken)
	}
	isSigner := func(key jose.JSONWebKey) bool { return parsed.Claims(key.Key, &claims) == nil }
	isSigned, err := r.keys.hasSigner(ctx, parsed.Headers[0].KeyID, isSigner)
	if err != nil {
		return claims, fmt.Errorf("%w: %w", ErrIssuerUnavailable, err)
	}
	if isSigned {
		return claims, nil
	}
	return claims, fmt.Errorf("%w: no key of the issuer has signed it", ErrInvalidToken)
}

func matchesSubject(allowed, subject string) bool {
	prefix, hasWildcard := strings.CutSuffix(allowed, "*")
	return subject == allowed || hasWildcard && strings.HasPrefix(subject, prefix)
}
