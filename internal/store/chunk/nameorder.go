package chunk

import (
	"slices"
	"sync"
)

// maxUnsorted is how many names a search goes through one by one, rather than sort them in.
const maxUnsorted = 64

// A nameOrder finds ranges of the names in a layer. It sorts them only for a search, so that a write costs no more for it.
// A station scans once for each writer, and each scan must not cost all that was written lately.
type nameOrder struct {
	mu       sync.Mutex
	sorted   []string
	unsorted []string
}

// add takes a name that it doesn't have.
func (o *nameOrder) add(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsorted = append(o.unsorted, name)
}

// from returns the names of a range, in any order. It begins at least, and goes on for as long as within holds.
func (o *nameOrder) from(least string, within func(string) bool) (names []string) {
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unsorted) > maxUnsorted {
		o.sortIn()
	}
	for i, _ := slices.BinarySearch(o.sorted, least); i < len(o.sorted) && within(o.sorted[i]); i++ {
		names = append(names, o.sorted[i])
	}
	for _, name := range o.unsorted {
		if name >= least && within(name) {
			names = append(names, name)
		}
	}
	return names
}

// sortIn merges from the end, so that each name moves once.
func (o *nameOrder) sortIn() {
	slices.Sort(o.unsorted)
	unmoved := len(o.sorted)
	o.sorted = append(o.sorted, o.unsorted...)
	for before, name := range slices.Backward(o.unsorted) {
		at, _ := slices.BinarySearch(o.sorted[:unmoved], name)
		copy(o.sorted[at+before+1:], o.sorted[at:unmoved])
		o.sorted[at+before], unmoved = name, at
	}
	o.unsorted = nil
}
