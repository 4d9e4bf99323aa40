package admin

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxGrantBytes bounds the grants of one key, since every node holds every key.
const maxGrantBytes = 4 << 10

// Key is an S3 access key. SecretKey is set only in the response that creates the key.
type Key struct {
	AccessKey string    `json:"access_key"`
	SecretKey string    `json:"secret_key,omitempty"`
	Name      string    `json:"name"`
	Created   time.Time `json:"created"`
	// Grants are in the syntax of access.ParseGrant.
	Grants []string `json:"grants"`
	// Expires is zero for a key that never expires.
	Expires time.Time `json:"expires,omitzero"`
}

// KeyOptions describes a key to create.
type KeyOptions struct {
	Name string `json:"name"`
	// AccessKey and SecretKey import the credentials of another system. Without both, they are generated.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	// Grants are in the syntax of access.ParseGrant. Without any, the key is unrestricted.
	Grants []string `json:"grants,omitempty"`
	// Expires is zero for a key that never expires.
	Expires time.Time `json:"expires,omitzero"`
}

func describeKey(key *topology.AccessKey) Key {
	described := Key{AccessKey: key.Id, Name: key.Name, Created: time.Unix(key.CreatedUnixSeconds, 0).UTC()}
	grants := key.Grants
	if len(grants) == 0 {
		grants = []*topology.Grant{{Bucket: access.AllBuckets, Writable: true}}
	}
	for _, grant := range grants {
		described.Grants = append(described.Grants, access.FormatGrant(grant))
	}
	if key.ExpiresUnixSeconds != 0 {
		described.Expires = time.Unix(key.ExpiresUnixSeconds, 0).UTC()
	}
	return described
}

// checkGrantCanMatch returns an error if grant covers no valid bucket name or key. It applies only to new grants.
func checkGrantCanMatch(grant *topology.Grant) error {
	if strings.HasSuffix(grant.Bucket, ":") && strings.HasPrefix(grant.Prefix, "/") {
		return fmt.Errorf("omit the scheme, as in %q", strings.Replace(access.FormatGrant(grant), grant.Bucket+"//", "", 1))
	}
	if err := object.CheckBucketName(grant.Bucket); err != nil && grant.Bucket != access.AllBuckets {
		return fmt.Errorf("no bucket can have the name %q: %w", grant.Bucket, err)
	}
	if len(grant.Prefix) > object.MaxKeyLength {
		return fmt.Errorf("the prefix has %d bytes, and a key has at most %d", len(grant.Prefix), object.MaxKeyLength)
	}
	return nil
}

// restrictKey applies the grants and the expiry time of options to key.
func restrictKey(key *topology.AccessKey, options KeyOptions) error {
	for _, text := range options.Grants {
		grant, err := access.ParseGrant(text)
		if err != nil {
			return err
		}
		if err := checkGrantCanMatch(grant); err != nil {
			return fmt.Errorf("grant %q can never match: %w", text, err)
		}
		key.Grants = append(key.Grants, grant)
	}
	if size := len(strings.Join(options.Grants, "")); size > maxGrantBytes {
		return fmt.Errorf("the grants have %d bytes: expected at most %d", size, maxGrantBytes)
	}
	if !options.Expires.IsZero() {
		if key.ExpiresUnixSeconds = options.Expires.Unix(); key.ExpiresUnixSeconds <= key.CreatedUnixSeconds {
			return fmt.Errorf("the expiry time %s is not in the future", options.Expires.Format(time.RFC3339))
		}
	}
	return nil
}

// needsUpgradedCluster reports whether a controller of 0.3 could acknowledge key without its effect. That controller
// ignores a key whose ID exists, and its nodes take read-put for read.
func needsUpgradedCluster(key *topology.AccessKey, options KeyOptions) bool {
	return options.AccessKey != "" || slices.ContainsFunc(key.Grants, (*topology.Grant).GetAllowsPut)
}

// getUpgradedMap precedes a change, because the controller may run an earlier version, which lacks the check.
func (s *server) getUpgradedMap(request *http.Request, description string) (*topology.Map, error) {
	reports, err := getReports(request.Context(), s.Backend)
	if err == nil && !reports.Map.Supports(topology.FeatureAccessPolicies) {
		return nil, &control.RefusalError{Reason: description + " needs every node to run this version"}
	}
	return reports.GetMap(), err
}

func (s *server) createKey(request *http.Request, options KeyOptions) (Key, error) {
	key := &topology.AccessKey{
		Id:                 "TY" + rand.Text()[:18],
		Secret:             access.GenerateSecret(),
		Name:               options.Name,
		CreatedUnixSeconds: time.Now().Unix(),
	}
	if options.AccessKey != "" || options.SecretKey != "" {
		key.Id, key.Secret = options.AccessKey, options.SecretKey
	}
	if err := cmp.Or(access.CheckCredentials(key.Id, key.Secret), restrictKey(key, options)); err != nil {
		return Key{}, &control.RefusalError{Reason: err.Error()}
	}
	if needsUpgradedCluster(key, options) {
		if _, err := s.getUpgradedMap(request, "an imported key or a read-put grant"); err != nil {
			return Key{}, err
		}
	}
	auditIssuedKey(request, key.Id)
	created := describeKey(key)
	created.SecretKey = key.Secret
	return created, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: key}})
}

func (s *server) listKeys(request *http.Request, _ struct{}) ([]Key, error) {
	reports, err := getReports(request.Context(), s.Backend)
	if err != nil {
		return nil, err
	}
	keys := []Key{}
	for _, key := range reports.Map.AccessKeys {
		keys = append(keys, describeKey(key))
	}
	return keys, nil
}

func (s *server) setGrants(request *http.Request, grants []string) (struct{}, error) {
	key := &topology.AccessKey{Id: request.PathValue("id")}
	if err := restrictKey(key, KeyOptions{Grants: grants}); err != nil {
		return struct{}{}, &control.RefusalError{Reason: err.Error()}
	}
	clusterMap, err := s.getUpgradedMap(request, "a change of grants")
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.changeMap(request, control.NewGrantsChange(clusterMap, key))
}

func (s *server) revokeKey(request *http.Request, _ struct{}) (struct{}, error) {
	change := &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: request.PathValue("id")}
	assumesStopped := request.URL.Query().Get("assume_removed_nodes_stopped") == "true"
	return struct{}{}, s.changeMap(request, &control.ChangeRequest{Change: change, AssumesRemovedNodesStopped: assumesStopped})
}
