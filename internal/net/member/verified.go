package member

import "sync"

// maxVerified is twice the members of a large fleet.
const maxVerified = 1 << 13

// verified has the credentials whose signatures were found right. Every run carries its author's, and checking
// that again would cost twice as much as the run's own signature.
var verified verifiedSet

type verifiedSet struct {
	mu  sync.Mutex
	set map[issued]bool
}

type issued struct {
	atlas      ID
	credential string
}

func (v *verifiedSet) has(c issued) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.set[c]
}

func (v *verifiedSet) add(c issued) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.set == nil || len(v.set) >= maxVerified {
		v.set = map[issued]bool{}
	}
	v.set[c] = true
}
