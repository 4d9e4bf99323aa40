package disk

// runDetachedWithResult returns as soon as the disk fails, even if operation is in a system call that never returns.
// Operation may outlast the call, so it must not write to memory that the caller uses.
func runDetachedWithResult[T any](d *Disk, operation func() (T, error)) (empty T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-d.failed:
		return empty, d.Err()
	}
}

func (d *Disk) runDetached(operation func() error) error {
	_, err := runDetachedWithResult(d, func() (any, error) { return nil, operation() })
	return err
}
