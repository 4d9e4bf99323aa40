package journal

import "github.com/prometheus/client_golang/prometheus/testutil"

// GetDiscardedFileCount returns the value of tyto_journal_discarded_files.
func (s *Store) GetDiscardedFileCount() float64 { return testutil.ToFloat64(s.metrics.discardedFiles) }
