package traffic

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// This file has the calls that show whether returned roots outlive the loss of their new segments.

// Watch returns a function that lists the roots which syncs with the shore have returned since.
func (t *Traffic) Watch() (roots func() []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := len(t.roots)
	return func() (hashes []string) {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, r := range t.roots[first:] {
			if r.ashore {
				hashes = append(hashes, r.hash)
			}
		}
		return hashes
	}
}

// Pester queries some roots over and over, until stop. The queries may fail.
func (t *Traffic) Pester(p *Peer, roots []string) (stop func()) {
	var stopped atomic.Bool
	var wg sync.WaitGroup
	d := t.client(p).spareDice()
	wg.Go(func() {
		for len(roots) > 0 && !stopped.Load() {
			t.Try(p, Brief/2, queryAt(oneOf(d, roots...), d.filter())...)
		}
	})
	return func() { stopped.Store(true); wg.Wait() }
}

// ReadRoot reads all of a root's documents, indexes and conflicts. That must succeed unless old roots are collected.
// If it doesn't, ReadRoot stops there and returns the failure.
func (t *Traffic) ReadRoot(p *Peer, why, root string) error {
	reads := [][]string{queryAt(root, []string{"--scan"}), {"conflicts", "--root=" + root}}
	for _, f := range wholeIndexes() {
		reads = append(reads, queryAt(root, f))
	}
	for _, args := range reads {
		if call := t.atOld(p, why, args...); call.Exit != 0 && call.Must != "" {
			return call.Err()
		}
	}
	return nil
}

// ReadReturned has a station read one root whole, and a boat the markers and hot records of some others.
// Every commit edits those, so each root has segments of its own for them, in the documents and in each index.
func (t *Traffic) ReadReturned(station, boat *Peer, why, root string, others []string) {
	var group errgroup.Group
	group.SetLimit(3)
	group.Go(func() error { return t.ReadRoot(station, why, root) })
	if t.Forgetful {
		others = others[max(0, len(others)-4):] // the rest have expired
	}
	for i, other := range others {
		group.Go(func() error {
			t.atOld(boat, why, queryAt(other, markerFilter())...)
			t.atOld(boat, why, queryAt(other, slices.Concat(hotFilter(), wholeIndexes()[i%3]))...)
			return nil
		})
	}
	group.Wait() // the judge reports the failures
}

// CheckCopies has the custodians show that they hold some roots. Every station must have just said that all has its copies.
func (t *Traffic) CheckCopies(p *Peer, roots []string) error {
	const why = "every station has said that all has its copies"
	if t.Forgetful {
		return t.Must(p, why, "verify", "--json", "--all-copies").Err()
	}
	for _, root := range roots[max(0, len(roots)-3):] {
		if err := t.Must(p, why, "verify", "--json", "--all-copies", "--root="+root).Err(); err != nil {
			return err
		}
	}
	return nil
}

// TagLate tags a root that may just have expired, and brings the tag ashore. It returns a function
// that reads the root, which must be whole unless the sync warned of the tag.
func (t *Traffic) TagLate(p *Peer, root string) (read func()) {
	name := "late-" + root[:8]
	if t.Try(p, Patient, "tag", name, root).Exit != 0 {
		return func() {}
	}
	sync := t.Must(p, healed, "sync", "--json")
	return func() {
		if sync.Exit == 0 && !strings.Contains(sync.Stderr+strings.Join(sync.Stdout, ""), name) {
			for _, f := range append(wholeIndexes(), []string{"--scan"}) {
				t.Must(p, "this peer tagged the root, and sync didn't say that the tag came too late", queryAt(root, f)...)
			}
		}
	}
}
