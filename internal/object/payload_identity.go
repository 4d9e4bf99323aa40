package object

import (
	"io"

	"github.com/tyto-store/tyto/internal/metadata"
)

// needsPayloadIdentity reports whether the outcome can depend on other attempts, which only the payload identifies.
func (d *destination) needsPayloadIdentity() bool {
	return d.conditions != nil && (d.attempt.InvocationID != "" || d.acceptsIdenticalVersion)
}

// mayRepeatConditionalWrite reports whether an earlier attempt may have succeeded, so that a refusal for space must wait for
// the whole payload. A client that took it for the outcome of such a commit could delete the files that the commit references.
func (d *destination) mayRepeatConditionalWrite() bool {
	return d.needsPayloadIdentity() && (d.attempt.IsRetry || d.acceptsIdenticalVersion)
}

// identifyPayload takes the verified size, MD5 and checksum of the plaintext.
func (s *Service) identifyPayload(target *destination, size int64, digest, checksum []byte) {
	if !target.needsPayloadIdentity() {
		return
	}
	if key := target.encryption.CustomerKey; key != nil {
		digest = key.MaskDigest(digest)
	}
	target.payload = &metadata.Part{Size: uint64(size), Md5: digest, Checksum: checksum}
	target.conditions = s.addCallID(target.conditions, target.attempt, "put", target.bucket, target.key,
		string(digest), string(checksum), string(target.headers), string(target.tags))
}

// refusePayload reads the rest of a payload that cannot be stored, identifies it, and returns refusal. reader must have a digest.
func (s *Service) refusePayload(reader *payloadReader, target *destination, refusal error) error {
	reader.stall = nil
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return err
	}
	digest := reader.digest.Sum(nil)
	checksum, err := reader.digester.verify(reader.payload, digest)
	if err != nil {
		return err
	}
	s.identifyPayload(target, reader.size, digest, checksum)
	return refusal
}
