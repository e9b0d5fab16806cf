package harness

import (
	"errors"
	"io"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// LastHeadAt says when a root was last a head. A time ahead retains it with no grace for its chunks.
func (p *TestPeer) LastHeadAt(root chunk.Hash, at time.Time) {
	var b chunk.Batch
	history.Names{Store: p.Core().Store}.Set(&b, history.Named{Hash: root, Version: history.Settled(root), Time: at.Unix()})
	Check(p.T, p.Core().Store.Apply(&b))
}

func (p *TestPeer) CollectWith(retention time.Duration) chunk.CollectStats {
	return Must(p.Core().WorkingStation().Custody().Collect(Patient, retention, 1))
}

// RetainSegment names a root that has only one segment, and was last a head at some time.
func (p *TestPeer) RetainSegment(segment prolly.Subtree, at time.Time) {
	head := p.Core().WorkingStation().Head()
	root := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, p.Core().Store, p.Core().Store, chunk.Hash{}, []prolly.Subtree{segment})), head.Log)
	Check(p.T, p.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
	p.LastHeadAt(root.Hash, at)
}

// These tests are of what "all copies" promises: that any two stations may now be lost.

// LastRun seals a boat's pending commits, and returns the run that ends them.
func (p *TestPeer) LastRun() history.Info {
	_, parts, err := p.Core().DB.Commits.Outgoing(Patient)
	Check(p.T, err)
	return parts[len(parts)-1].Info
}

// LeaveWith puts a boat's run on one station alone. So it is when the station
// that took the run has relayed it to one custodian, and then lost its disk.
func (f *Fleet) LeaveWith(holder, boat *TestPeer, run history.Info) {
	f.Relay(holder, boat, run)
	Stop(boat)
}

// Relay puts a boat's run in a station's inbox.
func (f *Fleet) Relay(holder, boat *TestPeer, run history.Info) {
	from := f.Stations[0]
	if from == holder {
		from = f.Stations[1]
	}
	stream := Must(from.Core().Node.Open(Patient, link.Target{ID: holder.Core().Self.ID()}, link.Method{Name: "relay"}))
	defer stream.Close()
	Check(f.T, boat.Core().DB.Commits.EachRunChunk(Patient, run, func(c chunk.Chunk) error { return stream.Send(map[int]any{1: c.Data}) }))
	Check(f.T, stream.Send(map[int]any{2: run}))
	Check(f.T, stream.CloseSend())
	Must(io.Copy(io.Discard, stream))
}

func (p *TestPeer) HoldsRun(run history.Info) bool {
	return history.RunIndex{Store: p.Core().Store}.Has(run)
}

// NameOldRoot gives a station an old root that has no segments.
func (p *TestPeer) NameOldRoot() string {
	head := p.Core().WorkingStation().Head()
	log := prolly.EncodeLeaf([][]byte{[]byte("x")}, [][]byte{{0}})
	root := history.NewRoot(head.Bits, head.Top, log.Hash)
	Check(p.T, errors.Join(p.Core().Store.Put(log, chunk.Chunk{}), p.Core().Store.Put(root.Chunk(), chunk.Chunk{})))
	p.LastHeadAt(root.Hash, time.Now().Add(-time.Hour))
	return root.Hash.String()
}

func (f *Fleet) CustodiansOf(key []byte) []*TestPeer {
	ids := f.Stations[0].Core().Rosters.Roster().Custodians(key)
	return slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return !slices.Contains(ids, s.Core().Self.ID()) })
}

// RetainWhatOthersHaveCollected gives a station a root whose only segment is nowhere, and has it check its share.
func (p *TestPeer) RetainWhatOthersHaveCollected(others []*TestPeer) chunk.Hash {
	head, lost := p.Core().WorkingStation().Head(), prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	root := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, p.Core().Store, p.Core().Store, chunk.Hash{}, []prolly.Subtree{lost})), head.Log)
	for _, other := range others {
		other.NoteAsGivenUp(root.Hash.String())
	}
	p.RetainSegment(lost, time.Now().Add(time.Hour))
	p.Core().WorkingStation().Custody().Damaged()
	return root.Hash
}

// NoteAsGivenUp marks a root as collected, and drops none of its chunks.
func (p *TestPeer) NoteAsGivenUp(root string) {
	var b chunk.Batch
	h := Must(chunk.ParseHash(root))
	history.Names{Store: p.Core().Store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Collected: true})
	Check(p.T, p.Core().Store.Apply(&b))
}

// HasGivenUp reports whether this peer has marked a root as collected, whatever the others have.
func (p *TestPeer) HasGivenUp(root string) bool {
	named, _, err := history.Names{Store: p.Core().Store}.Get(Must(chunk.ParseHash(root)))
	return Must(named, err).Collected
}

func (f *Fleet) Total(metric string) (sum float64) {
	for _, s := range f.Stations {
		sum += s.Metric(f.T, metric)
	}
	return sum
}

func (f *Fleet) AwaitCheckpoint() {
	f.AwaitAllCopies()
	Eventually(f.T, "the checkpoint reached the head", func() bool { return f.Total("tidewater_checkpoint_lag_seconds") == 0 })
}

// Entrusted returns the bytes that the stations have built or copied, even those that they had already.
func (f *Fleet) Entrusted() (sum int64) {
	for _, s := range f.Stations {
		sum += s.Core().WorkingStation().Custody().Entrusted()
	}
	return sum
}

// These tests do what all_copies and retire permit, the moment that they permit it.

// RetainAlone gives one station an old root that no other has heard of. It has no segment of its own.
func (p *TestPeer) RetainAlone(treeOf string, at time.Time) string {
	head := p.Core().WorkingStation().Head()
	root := history.NewRoot(head.Bits, Must(history.LoadRoot(Patient, p.Core().Store, Must(chunk.ParseHash(treeOf)))).Top, head.Log)
	Check(p.T, p.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
	p.LastHeadAt(root.Hash, at)
	return root.Hash.String()
}

// Partner returns the station that leads the second side, once the first station has heard of one.
func (f *Fleet) Partner() (partner *TestPeer) {
	Eventually(f.T, "a partner was appointed", func() bool {
		_, id := f.Stations[0].Core().WorkingStation().Sides()
		at := slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Self.ID() == id })
		if at >= 0 {
			partner = f.Stations[at]
		}
		return at >= 0
	})
	return partner
}

// Across returns the stations of the side that one is not on.
func (f *Fleet) Across(from *TestPeer) []*TestPeer {
	f.Partner()
	sides, _ := f.Stations[0].Core().WorkingStation().Sides()
	return slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return !sides.Apart(s.Core().Self.ID(), from.Core().Self.ID()) })
}
