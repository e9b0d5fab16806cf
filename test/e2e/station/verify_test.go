package station_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

var ashore = VerifyOptions{Ashore: true}

func newForger(f *Fleet) Forger {
	first := f.Stations[0]
	Must(first.Verify(Patient, "", VerifyOptions{})) // it now holds everything
	root := first.Core().WorkingStation().Head()
	return Forger{Fleet: f, Root: root, Segments: Must(prolly.Segments(Patient, first.Core().Store, root.Top, nil))}
}

// pick returns a segment of a range with a few entries, and those.
func pick(f Forger, r index.Range) (seg prolly.Subtree, keys, values [][]byte) {
	seg = f.Segments[slices.IndexFunc(f.Segments, func(s prolly.Subtree) bool {
		return s.Anchor[0] == byte(r) && len(s.Anchor) > 1 && s.Count > 3
	})]
	Check(f.T, prolly.Scan(Patient, f.Stations[0].Core().Store, []prolly.Subtree{seg}, nil, func(key, value []byte) error {
		keys, values = append(keys, key), append(values, value)
		return nil
	}))
	return seg, keys, values
}

// edit returns seg with one entry set or removed.
func edit(f Forger, seg prolly.Subtree, key, value []byte) prolly.Subtree {
	return Must(prolly.BuildSegment(Patient, f.Stations[0].Core().Store, f, seg.Span, []prolly.Subtree{seg}, prolly.Changes([]prolly.Change{{Key: key, Value: value}})))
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
	f := NewFleet(t, 4, 4)
	f.Load(300)
	f.AwaitAllCopies()
	reader := f.Join("reader")
	head := reader.MustSync().Root
	var last Progress
	received := reader.Received(func() {
		r := Must(reader.Verify(WithProgress(Patient, func(p Progress) {
			if p.Unit == "segments" {
				last = p
			}
		}), "", VerifyOptions{AllCopies: true}))
		if !r.OK || r.Root != head || r.Records != 300 || last.Done != 2*r.Segments {
			t.Errorf("a sound root: %+v after %+v", r, last)
		}
	})
	if received > 300*NoiseBytes/4 {
		t.Errorf("%d bytes came, which is enough for records", received)
	}
	for i, s := range f.Stations {
		if !slices.ContainsFunc(s.Core().Node.Usage(), func(u link.Usage) bool { return u.Method == "audit" && u.Calls+u.Running > 0 }) {
			t.Errorf("station %d had no share", i)
		}
	}

	forge := newForger(f)
	cell, cellKeys, _ := pick(forge, index.Cell)
	species, speciesKeys, speciesValues := pick(forge, index.Species)
	times, timeKeys, timeValues := pick(forge, index.Time)
	extra := append(bytes.Clone(speciesKeys[1]), '+')
	for prolly.IsAnchor(extra, 4) {
		extra = append(extra, '+')
	}
	halves := []chunk.Chunk{prolly.EncodeLeaf(timeKeys[:1], timeValues[:1]), prolly.EncodeLeaf(timeKeys[1:], timeValues[1:])}
	parent := prolly.EncodeInner(1, []prolly.Ref{{Key: timeKeys[0], Hash: halves[0].Hash, Count: 1}, {Key: timeKeys[1], Hash: halves[1].Hash, Count: times.Count - 1}})
	for _, c := range append(halves, parent) {
		Check(t, forge.Put(c, chunk.Chunk{}))
	}
	for name, c := range map[string]struct {
		segment prolly.Subtree
		says    string
	}{
		"a missing entry":      {edit(forge, cell, cellKeys[2], nil), "and the documents give"},
		"an extra entry":       {edit(forge, species, extra, speciesValues[1]), "and the documents give"},
		"a stale value":        {edit(forge, times, timeKeys[2], timeValues[1]), "not the same ones"},
		"a false conflict":     {edit(forge, prolly.Subtree{Span: prolly.RangeSpan('x')}, []byte("x1"), timeValues[1]), "the documents give 0"},
		"a non-canonical node": {prolly.Subtree{Anchor: times.Anchor, Hash: parent.Hash, Count: times.Count, Kind: prolly.Inner}, "not canonical"},
	} {
		faults(t, name, Must(reader.Verify(Patient, forge.With(c.segment), ashore)), c.segment.Hash.Short(), c.says)
	}
}

func TestVerifyAshoreFailsOverAndChecksCopies(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(200)
	leader := f.Stations[0]
	documents := []byte{byte(index.Documents)}
	// The first custodian checks the tree, so only the pass over the other copies comes to this one.
	other := f.Stations[1+slices.IndexFunc(f.Stations[1:], func(s *TestPeer) bool {
		return slices.Contains(leader.Core().Rosters.Roster().Custodians(documents)[1:], s.Core().Self.ID())
	})]
	other.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()}) // or the scrub could find the damage first
	other.Reopen(other.Options())
	leader.MustCommit(`{"op":"put","doc":{"occurrenceID":"bare"}}`, `{"op":"put","doc":{"occurrenceID":"plain"}}`)
	leader.MustSync()
	f.AwaitAllCopies()
	forge := Forger{Fleet: f, Root: leader.Core().WorkingStation().Head()}
	// rootOf returns a root of just one leaf, which only verify has reason to read.
	rootOf := func(leaf chunk.Hash) string {
		segment := prolly.Subtree{Anchor: documents, Hash: leaf, Count: 1, Kind: prolly.Leaf}
		return forge.Name(Must(prolly.EditTop(Patient, leader.Core().Store, forge, chunk.Hash{}, []prolly.Subtree{segment})), forge.Root.Log)
	}
	leafOf := func(id string) chunk.Chunk { // of a record that is in no index
		key := index.DocKey(nil, []byte(id))
		return prolly.EncodeLeaf([][]byte{key}, [][]byte{Must(prolly.Get(Patient, leader.Core().DB.Merger().Reader, forge.Root.Top, key))})
	}
	// plant gives one custodian what a faulty builder might ship: a frame that is intact, of the wrong bytes.
	plant := func(leaf chunk.Hash) string {
		wrong := chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{})
		wrong.Hash = leaf
		Check(t, other.Core().Store.PutFrame(wrong))
		return rootOf(leaf)
	}
	allCopies, rotten, wrong := VerifyOptions{AllCopies: true}, leafOf("plain"), leafOf("bare")
	Check(t, errors.Join(forge.Put(rotten, chunk.Chunk{}), other.Core().Store.Sync()))
	other.Corrupt(map[chunk.Hash]bool{rotten.Hash: true})
	faults(t, "a flipped bit", Must(leader.Verify(Patient, rootOf(rotten.Hash), allCopies)), rotten.Hash.Short(), other.Core().Self.ID().String(), "damaged")
	oneBadCopy := plant(wrong.Hash)
	Check(t, forge.Put(wrong, chunk.Chunk{}))
	faults(t, "a wrong copy", Must(leader.Verify(Patient, oneBadCopy, allCopies)), wrong.Hash.Short(), other.Core().Self.ID().String(), "damaged")
	unmatched := chunk.Sum([]byte("nobody has this"))
	faults(t, "a wrong hash", Must(leader.Verify(WithTimeout(Patient, 2*time.Second), plant(unmatched), ashore)), "incomplete", unmatched.Short(), "damaged")

	f.Drop(other)
	f.Drop(f.Stations[1])
	if r := Must(leader.Verify(Patient, "", ashore)); !r.OK || r.Records != 202 {
		t.Errorf("with two stations down: %+v", r)
	}
	if _, err := leader.Verify(Hasty, "", allCopies); !errors.Is(err, ErrUnreachable) {
		t.Errorf("all copies, with two stations down: %v", err)
	}
	nowhere := prolly.Subtree{Anchor: documents, Hash: chunk.Sum(nil), Count: 1, Kind: prolly.Leaf}
	amongSound := forge.With(nowhere)
	// The very first call reads all the others, if it has time enough.
	_, err := leader.Verify(WithTimeout(Patient, 10*time.Second), amongSound, ashore)
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), ": 1 left") || !strings.Contains(err.Error(), nowhere.Hash.Short()) {
		t.Errorf("a segment that no station has: %v", err)
	}
	// The error names one of the segments that are left. On a busy machine, a short time may run out before the sound ones are read.
	Eventually(t, "only one segment was left unread", func() bool {
		_, err := leader.Verify(WithTimeout(Patient, 2*time.Second), amongSound, ashore)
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
	f := NewFleet(t, 1, 5)
	f.Load(1000)
	station, boat := f.Stations[0], f.Join("boat")
	older := station.Core().WorkingStation().Head()
	boat.MustSync()
	boat.MustCommit(Patch(1, `"count":1`))
	boat.MustCommit(Remove(2), Put(2000))
	newer := boat.MustSync().Root
	forge := newForger(f)
	madeUp := forge.Name(older.Top, forge.Root.Log) // its log has the boat's commits, and its trees don't

	reader := f.Join("reader")
	since := VerifyOptions{Since: older.Hash.String()}
	received := reader.Received(func() {
		if r := Must(reader.Verify(Patient, newer, since)); !r.OK || r.Commits != 2 {
			t.Errorf("a true root, from an older one: %+v", r)
		}
	})
	if received > 1000*NoiseBytes {
		t.Errorf("two small commits cost %d bytes, which is enough for all records", received)
	}
	if r := Must(reader.Verify(Patient, newer, VerifyOptions{Commits: true})); !r.OK || r.Commits != 3 {
		t.Errorf("a true root: %+v", r)
	}
	if r := Must(reader.Verify(Patient, madeUp, ashore)); !r.OK {
		t.Fatalf("the made-up root is meant to be sound: %q", r.Problems)
	}
	faults(t, "from nothing", Must(reader.Verify(Patient, madeUp, VerifyOptions{Commits: true})), "settle to "+newer)
	faults(t, "from an older root", Must(reader.Verify(Patient, madeUp, since)), "settle to "+newer)
	faults(t, "from a root with the same log", Must(reader.Verify(Patient, madeUp, VerifyOptions{Since: newer})), "settle to "+newer)
	if _, err := reader.Verify(Patient, older.Hash.String(), VerifyOptions{Since: newer}); !errors.Is(err, ErrBadInput) {
		t.Errorf("from a newer root: %v", err)
	}
}

func TestVerifyDoesNotPassARootThatIsReadFromItsCommits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	writer := f.Join("boat")
	writer.MustSync()
	old := writer.Rewrite(20, 1)
	writer.Rewrite(20, 2)
	Check(t, writer.Close())
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)
	station := f.Stations[0]
	root := Must(station.Commit(Patient, strings.NewReader(Patch(0, `"x":1`)), CommitOptions{Parent: old})).Root
	if n := len(station.All(root)); n != 20 {
		t.Errorf("the root has %d records", n)
	}
	if result, err := station.Verify(Patient, root, VerifyOptions{}); result.OK || !errors.Is(err, ErrCollected) {
		t.Errorf("verify gives %+v, %v", result, err)
	}
}
