package node

import "github.com/tyto-store/tyto/internal/access"

// s3Access implements s3.Access for a node whose S3 server starts before it has joined.
type s3Access struct{ node *Node }

func (a s3Access) Resolve(id, token string) (access.Principal, error) {
	started, err := a.node.getServices()
	if err != nil {
		return access.Principal{}, err
	}
	return started.resolver.Resolve(id, token)
}

func (a s3Access) Confirm(principal access.Principal) (revocationVersion uint64, err error) {
	return a.node.services.Load().resolver.Confirm(principal)
}
