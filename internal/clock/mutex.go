package clock

import "sync"

// IOMutex is a mutex that may be held during I/O. Unlike with sync.Mutex, virtual time advances while a goroutine
// waits for it. The zero value is unlocked.
type IOMutex struct {
	once sync.Once
	slot chan struct{}
}

// Lock blocks until the mutex is free.
func (m *IOMutex) Lock() {
	m.once.Do(func() { m.slot = make(chan struct{}, 1) })
	m.slot <- struct{}{}
}

// Unlock must follow Lock.
func (m *IOMutex) Unlock() { <-m.slot }
