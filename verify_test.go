package tidewater

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

var ashore = VerifyOptions{Ashore: true}

// A forger makes roots that no commits give, and plants them on stations.
type forger struct {
	*fleet
	root     history.Root
	segments []prolly.Subtree
}

func newForger(f *fleet) forger {
	first := f.stations[0]
	must(first.Verify(patient, "", VerifyOptions{})) // it now holds everything
	root := first.workingStation().Head()
	return forger{f, root, must(prolly.Segments(patient, first.store, root.Top, nil))}
}

// Put implements chunk.Sink.
func (f forger) Put(c, _ chunk.Chunk) (err error) {
	for _, s := range f.stations {
		err = errors.Join(err, s.store.Put(c, chunk.Chunk{}))
	}
	return err
}

// pick returns a segment of a range with a few entries, and those.
func (f forger) pick(r index.Range) (seg prolly.Subtree, keys, values [][]byte) {
	seg = f.segments[slices.IndexFunc(f.segments, func(s prolly.Subtree) bool {
		return s.Anchor[0] == byte(r) && len(s.Anchor) > 1 && s.Count > 3
	})]
	check(f.t, prolly.Scan(patient, f.stations[0].store, []prolly.Subtree{seg}, nil, func(key, value []byte) error {
		keys, values = append(keys, key), append(values, value)
		return nil
	}))
	return seg, keys, values
}

// edit returns seg with one entry set or removed.
func (f forger) edit(seg prolly.Subtree, key, value []byte) prolly.Subtree {
	return must(prolly.BuildSegment(patient, f.stations[0].store, f, seg.Span, []prolly.Subtree{seg}, prolly.Changes([]prolly.Change{{Key: key, Value: value}})))
}

// with returns the name of the root that has seg in it.
func (f forger) with(seg prolly.Subtree) string {
	return f.name(must(prolly.EditTop(patient, f.stations[0].store, f, f.root.Top, []prolly.Subtree{seg})), f.root.Log)
}

func (f forger) name(top, log chunk.Hash) string {
	root := history.NewRoot(f.root.Bits, top, log)
	check(f.t, f.Put(root.Chunk(), chunk.Chunk{}))
	for _, s := range f.stations {
		var b chunk.Batch
		history.Names{Store: s.store}.AddRoot(&b, root.Hash)
		check(f.t, s.store.Apply(&b))
	}
	return root.Hash.String()
}

// faults checks that a result is a failure, whose last problem says all of some things.
func faults(t *testing.T, what string, r VerifyResult, says ...string) {
	t.Helper()
	if r.OK || slices.ContainsFunc(says, func(s string) bool { return !strings.Contains(r.Problems[len(r.Problems)-1], s) }) {
		t.Errorf("%s: want a problem with %q, got %q", what, says, r.Problems)
	}
}

func TestVerifyAshoreNamesTheWrongSegment(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(300)
	f.awaitAllCopies()
	reader := f.join("reader")
	head := reader.sync().Root
	var last Progress
	received := reader.received(func() {
		r := must(reader.Verify(WithProgress(patient, func(p Progress) {
			if p.Unit == "segments" {
				last = p
			}
		}), "", VerifyOptions{AllCopies: true}))
		if !r.OK || r.Root != head || r.Records != 300 || last.Done != 2*r.Segments {
			t.Errorf("a sound root: %+v after %+v", r, last)
		}
	})
	if received > 300*noiseBytes/4 {
		t.Errorf("%d bytes came, which is enough for records", received)
	}
	for i, s := range f.stations {
		if !slices.ContainsFunc(s.node.Usage(), func(u link.Usage) bool { return u.Method == "audit" && u.Calls+u.Running > 0 }) {
			t.Errorf("station %d had no share", i)
		}
	}

	forge := newForger(f)
	cell, cellKeys, _ := forge.pick(index.Cell)
	species, speciesKeys, speciesValues := forge.pick(index.Species)
	times, timeKeys, timeValues := forge.pick(index.Time)
	extra := append(bytes.Clone(speciesKeys[1]), '+')
	for prolly.IsAnchor(extra, 4) {
		extra = append(extra, '+')
	}
	halves := []chunk.Chunk{prolly.EncodeLeaf(timeKeys[:1], timeValues[:1]), prolly.EncodeLeaf(timeKeys[1:], timeValues[1:])}
	parent := prolly.EncodeInner(1, []prolly.Ref{{Key: timeKeys[0], Hash: halves[0].Hash, Count: 1}, {Key: timeKeys[1], Hash: halves[1].Hash, Count: times.Count - 1}})
	for _, c := range append(halves, parent) {
		check(t, forge.Put(c, chunk.Chunk{}))
	}
	for name, c := range map[string]struct {
		segment prolly.Subtree
		says    string
	}{
		"a missing entry":      {forge.edit(cell, cellKeys[2], nil), "and the documents give"},
		"an extra entry":       {forge.edit(species, extra, speciesValues[1]), "and the documents give"},
		"a stale value":        {forge.edit(times, timeKeys[2], timeValues[1]), "not the same ones"},
		"a false conflict":     {forge.edit(prolly.Subtree{Span: prolly.RangeSpan('x')}, []byte("x1"), timeValues[1]), "the documents give 0"},
		"a non-canonical node": {prolly.Subtree{Anchor: times.Anchor, Hash: parent.Hash, Count: times.Count, Kind: prolly.Inner}, "not canonical"},
	} {
		faults(t, name, must(reader.Verify(patient, forge.with(c.segment), ashore)), c.segment.Hash.Short(), c.says)
	}
}

func TestVerifyAshoreFailsOverAndChecksCopies(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(200)
	leader := f.stations[0]
	documents := []byte{byte(index.Documents)}
	// The first custodian checks the tree, so only the pass over the other copies comes to this one.
	other := f.stations[1+slices.IndexFunc(f.stations[1:], func(s *testPeer) bool {
		return slices.Contains(leader.rosters.Roster().Custodians(documents)[1:], s.self.ID())
	})]
	other.note(scrubKey, scrubPlace{Began: time.Now()}) // or the scrub could find the damage first
	other.reopen(other.options())
	leader.commit(`{"op":"put","doc":{"occurrenceID":"bare"}}`, `{"op":"put","doc":{"occurrenceID":"plain"}}`)
	leader.sync()
	f.awaitAllCopies()
	forge := forger{fleet: f, root: leader.workingStation().Head()}
	// rootOf returns a root of just one leaf, which only verify has reason to read.
	rootOf := func(leaf chunk.Hash) string {
		segment := prolly.Subtree{Anchor: documents, Hash: leaf, Count: 1, Kind: prolly.Leaf}
		return forge.name(must(prolly.EditTop(patient, leader.store, forge, chunk.Hash{}, []prolly.Subtree{segment})), forge.root.Log)
	}
	leafOf := func(id string) chunk.Chunk { // of a record that is in no index
		key := index.DocKey(nil, []byte(id))
		return prolly.EncodeLeaf([][]byte{key}, [][]byte{must(prolly.Get(patient, leader.db.Merger().Reader, forge.root.Top, key))})
	}
	// plant gives one custodian what a faulty builder might ship: a frame that is intact, of the wrong bytes.
	plant := func(leaf chunk.Hash) string {
		wrong := chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{})
		wrong.Hash = leaf
		check(t, other.store.PutFrame(wrong))
		return rootOf(leaf)
	}
	allCopies, rotten, wrong := VerifyOptions{AllCopies: true}, leafOf("plain"), leafOf("bare")
	check(t, errors.Join(forge.Put(rotten, chunk.Chunk{}), other.store.Sync()))
	other.corrupt(map[chunk.Hash]bool{rotten.Hash: true})
	faults(t, "a flipped bit", must(leader.Verify(patient, rootOf(rotten.Hash), allCopies)), rotten.Hash.Short(), other.self.ID().String(), "damaged")
	oneBadCopy := plant(wrong.Hash)
	check(t, forge.Put(wrong, chunk.Chunk{}))
	faults(t, "a wrong copy", must(leader.Verify(patient, oneBadCopy, allCopies)), wrong.Hash.Short(), other.self.ID().String(), "damaged")
	unmatched := chunk.Sum([]byte("nobody has this"))
	faults(t, "a wrong hash", must(leader.Verify(WithTimeout(patient, 2*time.Second), plant(unmatched), ashore)), "incomplete", unmatched.Short(), "damaged")

	f.drop(other)
	f.drop(f.stations[1])
	if r := must(leader.Verify(patient, "", ashore)); !r.OK || r.Records != 202 {
		t.Errorf("with two stations down: %+v", r)
	}
	if _, err := leader.Verify(hasty, "", allCopies); !errors.Is(err, ErrUnreachable) {
		t.Errorf("all copies, with two stations down: %v", err)
	}
	nowhere := prolly.Subtree{Anchor: documents, Hash: chunk.Sum(nil), Count: 1, Kind: prolly.Leaf}
	amongSound := forge.with(nowhere)
	// The very first call reads all the others, if it has time enough.
	_, err := leader.Verify(WithTimeout(patient, 10*time.Second), amongSound, ashore)
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), ": 1 left") || !strings.Contains(err.Error(), nowhere.Hash.Short()) {
		t.Errorf("a segment that no station has: %v", err)
	}
	// The error names one of the segments that are left. On a busy machine, a short time may run out before the sound ones are read.
	eventually(t, "only one segment was left unread", func() bool {
		_, err := leader.Verify(WithTimeout(patient, 2*time.Second), amongSound, ashore)
		if !errors.Is(err, ErrUnreachable) {
			t.Fatalf("a segment that no station has, among sound ones: %v", err)
		}
		last := strings.Contains(err.Error(), ": 1 left")
		if last && !strings.Contains(err.Error(), nowhere.Hash.Short()) {
			t.Fatalf("the wrong segment is named: %v", err)
		}
		return last
	})
}

func TestVerifyCommitsNoticesAMadeUpRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(1000)
	station, boat := f.stations[0], f.join("boat")
	older := station.workingStation().Head()
	boat.sync()
	boat.commit(patch(1, `"count":1`))
	boat.commit(remove(2), put(2000))
	newer := boat.sync().Root
	forge := newForger(f)
	madeUp := forge.name(older.Top, forge.root.Log) // its log has the boat's commits, and its trees don't

	reader := f.join("reader")
	since := VerifyOptions{Since: older.Hash.String()}
	received := reader.received(func() {
		if r := must(reader.Verify(patient, newer, since)); !r.OK || r.Commits != 2 {
			t.Errorf("a true root, from an older one: %+v", r)
		}
	})
	if received > 1000*noiseBytes {
		t.Errorf("two small commits cost %d bytes, which is enough for all records", received)
	}
	if r := must(reader.Verify(patient, newer, VerifyOptions{Commits: true})); !r.OK || r.Commits != 3 {
		t.Errorf("a true root: %+v", r)
	}
	if r := must(reader.Verify(patient, madeUp, ashore)); !r.OK {
		t.Fatalf("the made-up root is meant to be sound: %q", r.Problems)
	}
	faults(t, "from nothing", must(reader.Verify(patient, madeUp, VerifyOptions{Commits: true})), "settle to "+newer)
	faults(t, "from an older root", must(reader.Verify(patient, madeUp, since)), "settle to "+newer)
	faults(t, "from a root with the same log", must(reader.Verify(patient, madeUp, VerifyOptions{Since: newer})), "settle to "+newer)
	if _, err := reader.Verify(patient, older.Hash.String(), VerifyOptions{Since: newer}); !errors.Is(err, ErrBadInput) {
		t.Errorf("from a newer root: %v", err)
	}
}

func TestVerifyDoesNotPassARootThatIsReadFromItsCommits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	writer := f.join("boat")
	writer.sync()
	old := writer.rewrite(20, 1)
	writer.rewrite(20, 2)
	check(t, writer.Close())
	f.reopen(Options{Retention: brief})
	f.awaitCollected(old)
	station := f.stations[0]
	root := must(station.Commit(patient, strings.NewReader(patch(0, `"x":1`)), CommitOptions{Parent: old})).Root
	if n := len(station.all(root)); n != 20 {
		t.Errorf("the root has %d records", n)
	}
	if result, err := station.Verify(patient, root, VerifyOptions{}); result.OK || !errors.Is(err, ErrCollected) {
		t.Errorf("verify gives %+v, %v", result, err)
	}
}
