package metadata

import "fmt"

// DecodeConfiguration fills the empty configuration, which then aliases b. It allocates nothing.
func (b *Bucket) DecodeConfiguration(configuration *BucketConfiguration) error {
	if err := configuration.UnmarshalVTUnsafe(b.Configuration); err != nil {
		return fmt.Errorf("decode the configuration of bucket %q: %w", b.Name, err)
	}
	return nil
}
