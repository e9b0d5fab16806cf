package chunk

import (
	"runtime"
	"sync"
)

// busyTries is about 20 µs of trying.
const busyTries = 4000

// A busyMutex guards sections of a microsecond or so that every worker of a
// build passes through for every leaf. A plain mutex soon puts its waiters to
// sleep, and waking one takes longer than the section, so they queue: sixteen
// workers kept four cores busy. This one keeps trying a while first.
type busyMutex struct{ sync.Mutex }

func (m *busyMutex) Lock() {
	if m.TryLock() {
		return
	}
	if runtime.GOMAXPROCS(0) > 2 {
		for range busyTries {
			if m.TryLock() {
				return
			}
		}
	}
	m.Mutex.Lock()
}
