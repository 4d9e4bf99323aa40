package disk

const maxReservedBytes = 1 << 30

// GetReserve returns the free bytes below which a data disk of totalBytes is full. Only compaction, an encoding, a seal
// and the journal may use them.
func GetReserve(totalBytes uint64) uint64 { return min(maxReservedBytes, totalBytes/50) }

// GetEncodingReserve returns the part of GetReserve that an encoding leaves on a disk on which it frees nothing. Clients take what
// it frees elsewhere, so encodings can lower every disk to this level. An extent can then still be evacuated.
func GetEncodingReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) * 5 / 8 }

// GetCompactionReserve returns the part of GetReserve that compaction does not plan to use on a disk that is not full.
func GetCompactionReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) / 2 }

// GetExpansionReserve returns the part of GetReserve that compaction leaves on a full disk for the encoding of its copies.
func GetExpansionReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) * 3 / 8 }

// GetJournalReserve returns the part of GetReserve that no replica or fragment may use.
func GetJournalReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) / 4 }

// GetClientHeadroom returns the bytes above GetReserve that background work leaves to clients.
func GetClientHeadroom(totalBytes uint64) uint64 { return GetReserve(totalBytes) / 8 }

// GetMoveReserve returns the free bytes that a decommission or a rebalancing leaves on a destination. The excess over
// GetReserve covers GetClientHeadroom and the moves that the cluster map does not show yet.
func GetMoveReserve(totalBytes uint64) uint64 { return GetReserve(totalBytes) * 3 / 2 }

// IsFull reports whether the disk lacks the bytes for new objects.
func (u Usage) IsFull() bool {
	return u.UsesBallast || u.AvailableBytes+u.BorrowedBytes < GetReserve(u.TotalBytes)
}

// getMaxBorrowedBytes keeps IsFull true within the journal's reserve, and lets clients add at most GetClientHeadroom to a reserve in use.
func (u Usage) getMaxBorrowedBytes() uint64 {
	reserve, journalReserve := GetReserve(u.TotalBytes), GetJournalReserve(u.TotalBytes)
	ceiling := reserve + GetClientHeadroom(u.TotalBytes)
	if u.AvailableBytes >= ceiling || u.AvailableBytes < journalReserve {
		return 0
	}
	return ceiling - u.AvailableBytes
}

// BorrowReserve records a background write of byteCount, of which usage shows the result. It returns the new Usage.BorrowedBytes.
// Such a write does not make the disk full, because it precedes a deletion.
func (d *Disk) BorrowReserve(byteCount uint64, usage Usage) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.borrowedBytes = min(d.borrowedBytes+byteCount, usage.getMaxBorrowedBytes())
	return d.borrowedBytes
}

// RepayReserve records that byteCount bytes are free again.
func (d *Disk) RepayReserve(byteCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.borrowedBytes -= min(d.borrowedBytes, byteCount)
}

// getBorrowedBytes also cancels the debt of a disk on which other files have been deleted.
func (d *Disk) getBorrowedBytes(usage Usage) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if usage.AvailableBytes >= 2*GetReserve(usage.TotalBytes) {
		d.borrowedBytes = 0
	}
	return min(d.borrowedBytes, usage.getMaxBorrowedBytes())
}
