package journal

// ReadUnproven calls read with the applied state of any replica. That state may be arbitrarily old, or belong to a
// diverged history, so the result serves only as a hint that its user verifies.
func (r *Replica) ReadUnproven(read func(view ReadView) error) error {
	return r.readState(ReadView{}, read, func() bool { return true })
}
