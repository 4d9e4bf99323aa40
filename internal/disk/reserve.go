package disk

const maxReservedBytes = 1 << 30

// GetReserve returns the free bytes below which a data disk of totalBytes is full. Only compaction, an encoding, a seal
// and the journal may use them.
func GetReserve(totalBytes uint64) uint64 { return min(maxReservedBytes, totalBytes/50) }

// GetCompactionReserve returns the part of GetReserve that no fragment may use.
func GetCompactionReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) / 2 }

// GetJournalReserve returns the part of GetReserve that no replica may use.
func GetJournalReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) / 4 }
