package node

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
)

func (s *services) newResolver() *access.Resolver {
	return &access.Resolver{
		View: s.view, Lease: s.keyLease.Lease, MasterKeys: s.node.config.MasterKeys, GetTime: s.cappedClock.GetExpiryTime,
		GetMaxIssueTime: func() time.Time { return s.cappedClock.Wall().Add(control.MaxWallClockSkew) },
		// Clusters can share a join token and an imported key.
		Tokens: access.NewTokens([]byte(s.view.Snapshot().ClusterId + " " + s.node.config.Token)),
	}
}

// checkMasterKey fails if the node cannot unwrap the secrets of the access keys. A node that declares their master key
// lost passes, because the rolling restart that replaces that key waits for readiness.
func (s *services) checkMasterKey() error {
	clusterMap := s.view.Snapshot().Map
	id := clusterMap.MasterKeyId
	if id == 0 || clusterMap.CanUnwrapMasterKey(id, s.node.config.MasterKeys.ListIDs()...) || clusterMap.CountAccessKeys()[id] == 0 {
		return nil
	}
	return encryption.MissingKeyError{ID: id}
}

// encryptionAnnouncer implements object.EncryptionAnnouncer.
type encryptionAnnouncer struct{ services *services }

func (a encryptionAnnouncer) AnnounceDefaultEncryption(ctx context.Context) error {
	return a.services.controlClient.AnnounceDefaultEncryption(ctx)
}

// s3Access implements s3.Access for a node whose S3 server starts before it has joined.
type s3Access struct{ node *Node }

func (a s3Access) Resolve(id, token string) (access.Principal, error) {
	started, err := a.node.getServices()
	if err != nil {
		return access.Principal{}, err
	}
	return started.resolver.Resolve(id, token)
}

func (a s3Access) Confirm(principal access.Principal) (current *topology.AccessKey, revocationVersion uint64, err error) {
	return a.node.services.Load().resolver.Confirm(principal)
}

func (a s3Access) IssueSession(parent access.Principal, request access.SessionRequest) (*access.Session, error) {
	return a.node.services.Load().resolver.IssueSession(parent, request)
}
