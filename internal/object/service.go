package object

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// maxAttempts bounds how often a request starts again because a concurrent change, such as compaction,
// invalidated what it had read.
const maxAttempts = 8

// Config holds the dependencies of a Service, which does not close them.
type Config struct {
	Metadata *metadataclient.Client
	Writer   *writer.Writer
	Reader   *reader.Reader
	Clock    clock.Clock
	// Quotas may be nil.
	Quotas Quotas
	// MasterKeys may be nil. Announcer may be nil if no node has a master key.
	MasterKeys *encryption.Keyring
	Announcer  EncryptionAnnouncer
	// Stopped is closed when the node stops, which ends the retries of downloads. It may be nil.
	Stopped <-chan struct{}
}

// Service implements Operations. It starts no goroutine.
type Service struct {
	metadata  *metadataclient.Client
	writer    *writer.Writer
	reader    *reader.Reader
	clock     clock.Clock
	stopped   <-chan struct{}
	quotas    Quotas
	deadlines deadlines
	layouts   *otter.Cache[layoutKey, cachedLayout]
	policies  *otter.Cache[policyKey, cachedPolicy]

	masterKeys       *encryption.Keyring
	announcer        EncryptionAnnouncer
	confirmedBuckets *otter.Cache[policyKey, uint64]
	confirmer        bucketConfirmer

	// encodedLayoutBytes is the sum of pinnedLayout.encodedBytes.
	encodedLayoutBytes atomic.Int64
}

var _ Operations = (*Service)(nil)

// NewService returns a Service that is ready for use.
func NewService(config Config) *Service {
	return &Service{
		metadata: config.Metadata,
		writer:   config.Writer,
		reader:   config.Reader,
		clock:    config.Clock,
		stopped:  config.Stopped,
		quotas:   config.Quotas,
		layouts:  newLayoutCache(),
		policies: newPolicyCache(),

		masterKeys:       config.MasterKeys,
		announcer:        config.Announcer,
		confirmedBuckets: newConfirmationCache(),
	}
}

func (s *Service) getTimestamp() int64 { return s.clock.Wall().UnixMilli() }

func toTime(timestamp int64) time.Time { return time.UnixMilli(timestamp).UTC() }

// clientErrors lists the only storage errors that may become a 4xx: each is a proven outcome.
var clientErrors = []struct {
	cause  error
	result *Error
}{
	{metadata.ErrNoSuchKey, ErrNoSuchKey},
	{metadata.ErrPreconditionFailed, ErrPreconditionFailed},
	{metadata.ErrNoSuchBucket, ErrNoSuchBucket},
	{metadata.ErrNoSuchUpload, ErrNoSuchUpload},
	{metadata.ErrBucketExists, ErrBucketExists},
	{metadata.ErrBucketNotEmpty, ErrBucketNotEmpty},
	{metadata.ErrVersioningNotEnabled, ErrVersioningNotEnabled},
	{metadata.ErrPartChanged, ErrConflict},
	{metadata.ErrConfigurationTooLarge, ErrInvalidRequest.withMessage("The settings of a bucket can have at most %d bytes together.", metadata.MaxBucketConfigurationSize)},
	{metadata.ErrUpgradePending, ErrInvalidRequest.withMessage("This setting is available once every node of the cluster is upgraded.")},
}

// translateError converts an error of the metadata or extent layer to an *Error, and nil to nil.
func translateError(err error) error {
	if err == nil {
		return nil
	}
	if translated, ok := err.(*Error); ok { //nolint:errorlint // An *Error that is only a cause is not the outcome.
		return translated
	}
	if errors.Is(err, metadata.ErrOutcomeUnknown) {
		return ErrUnavailable.withCause(err)
	}
	for _, candidate := range clientErrors {
		if errors.Is(err, candidate.cause) {
			return candidate.result
		}
	}
	return toStorageFailure(err)
}

// translateWriteRace returns ErrConflict if a write failed because the version that it read was replaced.
func translateWriteRace(err error) error {
	if errors.Is(err, metadata.ErrObjectReplaced) {
		return ErrConflict
	}
	return err
}

// toStorageFailure returns a server-side *Error, whatever err wraps.
func toStorageFailure(err error) error {
	switch {
	case errors.Is(err, metadata.ErrOverloaded), errors.Is(err, extent.ErrOverloaded):
		return ErrOverloaded.withCause(err)
	case errors.Is(err, metadata.ErrEncryptionRequired):
		return ErrUnavailable.withMessage("The bucket became encrypted by default during the upload; retry the request.")
	case errors.Is(err, extent.ErrClusterFull), errors.Is(err, metadata.ErrJournalFull):
		return ErrClusterFull.withCause(err)
	case errors.Is(err, extent.ErrCorrupt):
		return ErrInternal.withCause(err)
	}
	return ErrUnavailable.withCause(err)
}
