package harness

import (
	"errors"
	"slices"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// forge returns root with one entry set, or removed if value is nil, and stores it.
func (p *TestPeer) forge(root history.Root, key, value []byte) history.Root {
	merger := p.Core().DB.Merger()
	tasks := Must(prolly.Plan(Patient, merger.Reader, root.Top, nil, nil, prolly.Keys{key}))
	built := Must(prolly.BuildSegment(Patient, merger.Reader, p.Core().Store, tasks[0].Span, tasks[0].Old, prolly.Changes([]prolly.Change{{Key: key, Value: value}})))
	return Must(merger.Assemble(Patient, p.Core().Store, root, tasks, []prolly.Subtree{built}, root.Log))
}

// withoutCells returns root without the entries of some sightings in the cell index.
func (p *TestPeer) withoutCells(root history.Root, sightings ...int) history.Root {
	for _, n := range sightings {
		state := Must(p.Core().DB.Views.Get(Patient, history.Settled(root.Hash), IDOf(n)))
		if key := slices.Concat(new(index.Deriver).Stem(index.Cell, state), []byte(IDOf(n))); !prolly.IsAnchor(key, root.Bits) {
			root = p.forge(root, key, nil)
		}
	}
	return root
}

const (
	LostSighting  = 1 // lies in the west
	StaleSighting = 19
)

// GiveSeal shows p a seal of any root, by two leads.
func (p *TestPeer) GiveSeal(root chunk.Hash, first, second *TestPeer) {
	a, b := first.Core().Self, second.Core().Self
	terms := seal.Terms{Root: root, Leads: [2]member.ID{a.ID(), b.ID()}}
	p.Core().Exchange.Seals.Take(seal.Seal{Terms: terms, Signatures: [2][]byte{terms.Sign(a), terms.Sign(b)}})
}

// NewWrongFleet returns a fleet whose head is wrong, and that root. Its cell
// index lacks LostSighting, and its documents lack an edit of StaleSighting.
func NewWrongFleet(t *testing.T, stations int) (*Fleet, string) {
	t.Parallel()
	const records = 2000
	f := NewFleet(t, stations, 8)
	f.Load(records)
	p := f.Stations[0]
	stale := Must(p.Core().DB.Views.Get(Patient, p.Core().DB.Head(), IDOf(StaleSighting)))
	p.MustCommit(Patch(StaleSighting, `"count":1`))
	p.MustSync()
	f.AwaitAllCopies()
	// Of two roots with one log, stations take the one with the lower hash.
	right := Must(history.LoadRoot(Patient, p.Core().Store, p.Core().DB.Head().Bases[0]))
	wrong := right
	for n := 100; wrong.Hash.Compare(right.Hash) >= 0; n++ {
		wrong = p.withoutCells(p.forge(right, index.DocKey(nil, []byte(IDOf(StaleSighting))), stale), LostSighting, 100+n%(records-100), 100+n/(records-100))
	}
	var b chunk.Batch
	b.Set("station/heads", history.Marshal([]history.Root{wrong}))
	history.Names{}.AddRoot(&b, wrong.Hash)
	Check(t, errors.Join(p.Core().Store.Apply(&b), p.Core().Store.Sync()))
	p.GiveSeal(wrong.Hash, p, f.Stations[1]) // as if both sides had made the same mistake
	p.Reopen(p.Options())
	Eventually(t, "the wrong root spread", func() bool { return Must(f.Stations[1].Status(Patient)).Base == wrong.Hash.String() })
	f.AwaitAllCopies()
	return f, wrong.Hash.String()
}

func (p *TestPeer) Recompute() tidewater.SyncResult {
	p.T.Helper()
	result, err := p.Sync(Patient, tidewater.SyncOptions{Recompute: true})
	Check(p.T, err)
	return result
}

// IsRight reports whether a root is what its commits make.
func (p *TestPeer) IsRight(root string) bool {
	return Must(p.Verify(Patient, root, tidewater.VerifyOptions{Commits: true})).OK
}

// A Forger makes roots that no commits give, and plants them on stations.
type Forger struct {
	*Fleet
	Root     history.Root
	Segments []prolly.Subtree
}

// Put implements chunk.Sink.
func (f Forger) Put(c, _ chunk.Chunk) (err error) {
	for _, s := range f.Stations {
		err = errors.Join(err, s.Core().Store.Put(c, chunk.Chunk{}))
	}
	return err
}

// With returns the name of the root that has seg in it.
func (f Forger) With(seg prolly.Subtree) string {
	return f.Name(Must(prolly.EditTop(Patient, f.Stations[0].Core().Store, f, f.Root.Top, []prolly.Subtree{seg})), f.Root.Log)
}

func (f Forger) Name(top, log chunk.Hash) string {
	root := history.NewRoot(f.Root.Bits, top, log)
	Check(f.T, f.Put(root.Chunk(), chunk.Chunk{}))
	for _, s := range f.Stations {
		var b chunk.Batch
		history.Names{Store: s.Core().Store}.AddRoot(&b, root.Hash)
		Check(f.T, s.Core().Store.Apply(&b))
	}
	return root.Hash.String()
}
