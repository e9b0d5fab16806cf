package repair_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func TestACopyIsReadOnlyIfItsBuildersDoNotAttestIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 20)
	f.AwaitAllCopies()
	counts := func(change func()) (read, attested float64) {
		const checked, spared = "tidewater_shipped_checked_chunks_total", "tidewater_shipped_attested_chunks_total"
		read, attested = f.Total(checked), f.Total(spared)
		change()
		f.AwaitAllCopies()
		return f.Total(checked) - read, f.Total(spared) - attested
	}
	if read, attested := counts(func() { f.Load(30_000) }); attested <= read {
		t.Errorf("%v frames were read, and %v attested", read, attested)
	}
	for _, s := range f.Stations[1:] {
		s.Core().Node.Handle(link.Method{Name: "made"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	}
	if read, attested := counts(func() { f.Stations[0].Rewrite(30_000, 1) }); read == 0 || attested > 0 {
		t.Errorf("on one station's word, %v frames were read, and %v attested", read, attested)
	}
}

func TestARestartAuditsTheShareOnlyAfterDamage(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 8)
	f.Load(10_000)
	f.AwaitAllCopies()
	s := f.Stations[1]
	s.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()}) // or the scrub would read it all
	restart := func() (read int64) {
		s.Reopen(s.Options())
		f.AwaitAllCopies()
		return s.Core().Store.Stats().ChunksRead
	}
	restart() // the store now has its index
	segments := Must(prolly.Segments(Patient, s.Core().Store, s.Core().WorkingStation().Head().Top, nil))
	if read := restart(); read > int64(len(segments))/2 {
		t.Errorf("a restart read %d chunks, for %d segments", read, len(segments))
	}

	// It stops as soon as it has found a leaf damaged.
	var leaf chunk.Hash
	Check(t, prolly.Walk(Patient, s.Core().Store, segments, nil, nil, func(sub prolly.Subtree, node *prolly.Node) error {
		if node.Kind() == prolly.Inner && node.Level() == 1 {
			leaf = node.Child(sub, 0).Hash
		}
		return nil
	}))
	Must(chunk.GetOne(Patient, s.Core().Store, leaf))
	s.Core().WorkingStation().Close()
	s.Corrupt(map[chunk.Hash]bool{leaf: true})
	if _, err := chunk.GetOne(Patient, s.Core().Store, leaf); err == nil {
		t.Fatal("the leaf is not damaged")
	}
	if restart(); !s.Core().Store.Has(leaf) {
		t.Error("all is said to have its copies, while a leaf is known to be damaged")
	}
}
