package object

import (
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

var errPlaintextUpload = ErrInvalidRequest.withMessage(
	"The bucket is now encrypted by default, but this upload was created without encryption. Start a new upload.")

var errOtherCustomerKey = &Error{Code: "AccessDenied", Message: "The customer's encryption key is not that of the object."}

// EncryptionMode says which kind of key encrypts a version or an upload.
type EncryptionMode uint8

// The modes of encryption.
const (
	EncryptionNone        EncryptionMode = iota
	EncryptionMasterKey                  // SSE-S3
	EncryptionCustomerKey                // SSE-C
)

// Encryption is what a write asks for. The zero value leaves the choice to the bucket or the upload.
type Encryption struct {
	UsesMasterKey bool
	// CustomerKey excludes UsesMasterKey.
	CustomerKey *encryption.Secret
}

func (e Encryption) getMode() EncryptionMode {
	switch {
	case e.CustomerKey != nil:
		return EncryptionCustomerKey
	case e.UsesMasterKey:
		return EncryptionMasterKey
	}
	return EncryptionNone
}

// getEncryptionMode takes nil for plaintext.
func getEncryptionMode(stored *metadata.Encryption) EncryptionMode {
	switch {
	case stored == nil:
		return EncryptionNone
	case stored.MasterKeyId != 0:
		return EncryptionMasterKey
	}
	return EncryptionCustomerKey
}

// writeKey encrypts one write. The zero value stores plaintext.
type writeKey struct {
	secret *encryption.Secret
	stored *metadata.Encryption
}

// getETag takes the MD5 of the plaintext.
func (k writeKey) getETag(md5 []byte) []byte {
	if getEncryptionMode(k.stored) == EncryptionCustomerKey {
		return k.secret.MaskDigest(md5)
	}
	return md5
}

// selectWriteKey returns the key for a payload that is stored in bucket.
func (s *Service) selectWriteKey(bucket *metadata.Bucket, target *destination) (writeKey, error) {
	switch {
	case target.uploadID == nil:
		return s.selectObjectKey(bucket, target.encryption)
	case target.uploadKey.secret == nil && bucket.EncryptsByDefault():
		return writeKey{}, errPlaintextUpload
	}
	return target.uploadKey, nil
}

// selectObjectKey returns the key for a new version or upload.
func (s *Service) selectObjectKey(bucket *metadata.Bucket, requested Encryption) (writeKey, error) {
	if requested.CustomerKey == nil {
		if !requested.UsesMasterKey && !bucket.EncryptsByDefault() {
			return writeKey{}, nil
		}
		return s.getActiveMasterKey(bucket.EncryptsByDefault())
	}
	if !s.metadata.GetClusterMap().Supports(topology.FeatureEncryption) {
		return writeKey{}, translateError(metadata.ErrUpgradePending)
	}
	return writeKey{requested.CustomerKey, &metadata.Encryption{CustomerKeyVerifier: requested.CustomerKey.NewVerifier()}}, nil
}

// getActiveMasterKey returns the key that the cluster map names, which every node had when it became active.
// isKnownToExist means that a map without one is outdated.
func (s *Service) getActiveMasterKey(isKnownToExist bool) (writeKey, error) {
	const message = "The cluster has no master key in use. Every node must be upgraded, and have the same --master-key-file; see 'tyto status'."
	id := s.metadata.GetClusterMap().MasterKeyId
	if id == 0 && isKnownToExist {
		return writeKey{}, ErrUnavailable.withMessage(message)
	} else if id == 0 {
		return writeKey{}, ErrInvalidRequest.withMessage(message)
	}
	stored := &metadata.Encryption{MasterKeyId: id}
	secret, err := s.findSecret(stored, nil)
	return writeKey{secret, stored}, err
}

// checkReencryption refuses a copy of an object onto itself whose result, under the master key with id, would not have the newest key.
func (s *Service) checkReencryption(id uint64) error {
	clusterMap := s.metadata.GetClusterMap()
	// The node's own registration may not have reached its map yet.
	if clusterMap.FindProposedMasterKey(s.masterKeys.ListIDs()) != 0 || len(clusterMap.ListProposedMasterKeys()) > 0 {
		return ErrUnavailable.withMessage("A rotation of the master key is pending, so the copy would not get the new key; see 'tyto status'.")
	}
	if id != clusterMap.MasterKeyId {
		return ErrUnavailable.withMessage("The master key %s has been replaced since the copy began. Start it again.", encryption.FormatKeyID(id))
	}
	return nil
}

// checkCustomerKey succeeds if key, which may be nil, is exactly the customer's key that stored requires.
func checkCustomerKey(stored *metadata.Encryption, key *encryption.Secret) error {
	switch isRequired := getEncryptionMode(stored) == EncryptionCustomerKey; {
	case !isRequired && key != nil:
		return ErrInvalidRequest.withMessage("The request has a customer's encryption key, but the object or upload is not encrypted with one.")
	case isRequired && key == nil:
		return ErrInvalidRequest.withMessage("The object or upload is encrypted with a customer's key, which the request must provide.")
	case isRequired && !key.MatchesVerifier(stored.CustomerKeyVerifier):
		return errOtherCustomerKey
	}
	return nil
}

// withholdChecksum removes the checksum of plaintext that is under a customer's key, unless the request has had that key.
func (o WriteOutput) withholdChecksum(verifiedKey *encryption.Secret) WriteOutput {
	if o.Encryption == EncryptionCustomerKey && verifiedKey == nil {
		o.Checksum = Checksum{}
	}
	return o
}

// findSecret returns the secret of stored, or nil for plaintext. checkCustomerKey must have accepted customerKey.
func (s *Service) findSecret(stored *metadata.Encryption, customerKey *encryption.Secret) (*encryption.Secret, error) {
	if getEncryptionMode(stored) != EncryptionMasterKey {
		return customerKey, nil
	}
	secret := s.masterKeys.FindSecret(stored.MasterKeyId, s.metadata.GetClusterMap().Map)
	if secret == nil {
		// Another node may have it, so the client should retry.
		return nil, ErrUnavailable.withMessage("The --master-key-file of this node lacks the master key %s.", encryption.FormatKeyID(stored.MasterKeyId))
	}
	return secret, nil
}

// checkUploadEncryption compares what a later request of an upload states with what its creation has stored.
func checkUploadEncryption(stored *metadata.Encryption, stated Encryption) error {
	if stated.UsesMasterKey && getEncryptionMode(stored) != EncryptionMasterKey {
		return ErrInvalidRequest.withMessage("The request asks for AES256, but the upload was not created with it.")
	}
	err := checkCustomerKey(stored, stated.CustomerKey)
	if errors.Is(err, errOtherCustomerKey) {
		return ErrInvalidArgument.withMessage("The customer's encryption key is not that of the upload.")
	}
	return err
}

// loadUploadKey sets target.uploadKey. It makes no call for a plain part of a plain upload.
func (s *Service) loadUploadKey(ctx context.Context, target *destination) error {
	if !target.uploadID.isEncrypted() && target.encryption == (Encryption{}) {
		return nil
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	page, err := s.listUploadedParts(ctx, target.bucket, target.key, target.uploadID, 0, 0)
	if err != nil {
		return translateError(err)
	}
	stored := page.Upload.Encryption
	if err := checkUploadEncryption(stored, target.encryption); err != nil {
		return err
	}
	target.uploadKey.stored = stored
	target.uploadKey.secret, err = s.findSecret(stored, target.encryption.CustomerKey)
	return err
}

// canShareBytes reports whether a copy of source onto its own key may keep the stored bytes. A read of source has
// just proven the cached bucket.
func (s *Service) canShareBytes(ctx context.Context, input *CopyInput, source *metadata.Object) (bool, error) {
	requested, mode := input.Encryption, getEncryptionMode(source.Encryption)
	if input.restoresVersion(mode) {
		return true, nil // This reveals and stores no byte, so it needs no key and ignores the default.
	}
	if err := checkCustomerKey(source.Encryption, input.Source.CustomerKey); err != nil {
		return false, err
	}
	switch {
	case requested.CustomerKey != nil || mode == EncryptionCustomerKey:
		return checkCustomerKey(source.Encryption, requested.CustomerKey) == nil, nil
	case requested.UsesMasterKey:
		return mode == EncryptionMasterKey && source.Encryption.MasterKeyId == s.metadata.GetClusterMap().MasterKeyId, nil
	case mode == EncryptionMasterKey:
		return true, nil
	}
	bucket, err := s.metadata.ResolveBucket(ctx, input.Bucket)
	return err == nil && !bucket.EncryptsByDefault(), err
}

func (c *CopyInput) mentionsEncryption() bool {
	return c.Encryption != (Encryption{}) || c.Source.CustomerKey != nil
}

// restoresVersion takes the mode of the source. tyto restore repeats AES256 for the policies that require that header.
func (c *CopyInput) restoresVersion(mode EncryptionMode) bool {
	repeatsMode := c.Source.Fingerprint != "" && c.Encryption.UsesMasterKey && mode == EncryptionMasterKey && c.Source.CustomerKey == nil
	return c.Source.VersionID != "" && !c.ReplaceHeaders && !c.ReplaceTags && (!c.mentionsEncryption() || repeatsMode)
}
