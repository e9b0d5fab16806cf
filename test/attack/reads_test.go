package attack

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// brief is for what may fail, but must not go wrong.
var brief = tidewater.WithTimeout(patient, 2*time.Second)

// forge returns a root with the log of a true one and a made-up tree, which wins the tie between them.
func (r *rogue) forge(like history.Root) history.Version {
	for i := 0; ; i++ {
		if root := history.NewRoot(segmentBits, r.treeOf(fmt.Sprint("forged", i)), like.Log); root.Hash.Compare(like.Hash) < 0 {
			return r.keep(root)
		}
	}
}

func TestALieAboutARootGivesNoWrongAnswer(t *testing.T) {
	f := newFleet(t, 1)
	r := f.rogue("boat").attend()
	must(r.call(f.stations[0], r.empty, r.start(r.empty, "settled")))
	base := must(r.call(f.stations[0], r.empty)).Root
	forged := r.forge(base)

	// Commits that are not ashore yet, so that the station must ask its boats what their names mean.
	a, b := r.start(history.Settled(base.Hash), "a"), r.start(history.Settled(base.Hash), "b")
	log := must(base.AdvanceLog(patient, r.reader(), r.Store, tipsOf(a, b)))
	union := chunk.Sum(append([]byte{0x13}, log[:]...))
	for name, claim := range map[string]struct {
		hash chunk.Hash
		tips []history.Tip
		ids  []string
	}{
		"commit": {a.Tip, tipsOf(a), []string{"a", "settled"}},
		"union":  {union, tipsOf(a, b), []string{"a", "b", "settled"}},
	} {
		asker := f.join("boat")
		r.claim(history.Named{Hash: claim.hash, Version: forged.With(claim.tips...)})
		if ids, err := asker.ids(brief, claim.hash.String()); err == nil && !slices.Equal(ids, claim.ids) {
			t.Errorf("the %s has records %q", name, ids)
		}
		r.claim(history.Named{Hash: claim.hash, Version: history.Settled(base.Hash).With(claim.tips...)})
		asker.holds(claim.hash.String(), claim.ids...)
	}
}

func TestACommitOnAForgedRootDoesNotMoveAHeadThere(t *testing.T) {
	f := newFleet(t, 1)
	station, r := f.stations[0], f.rogue("boat").attend()
	station.put("settled")
	station.sync(station)
	forged := r.forge(must(r.call(station, r.empty)).Root)
	bait := r.start(forged, "bait")
	must(r.call(station, forged, bait))
	r.claim(history.Named{Hash: forged.Bases[0], Version: forged})
	station.holds(station.sync(station).Root, "bait", "settled")

	// With no further commit ashore, the forged root ties with the head.
	forged = r.forge(must(r.call(station, r.empty)).Root)
	bait = r.start(forged, "bait")
	r.claim(history.Named{Hash: bait.Tip, Version: forged.With(bait.LastTip())}, history.Named{Hash: forged.Bases[0], Version: forged})
	for _, parent := range []chunk.Hash{bait.Tip, forged.Bases[0]} {
		if _, err := station.Commit(brief, strings.NewReader(putLine("own")), tidewater.CommitOptions{Parent: parent.String()}); err == nil {
			t.Errorf("a commit on %s was made", parent.Short())
		}
		station.holds("", "bait", "settled")
	}
}

// ask makes a request whose answer is of no interest, and returns how it ended.
func (r *rogue) ask(at *peer, method string, req any) error {
	stream := must(r.Node.Open(patient, at.target(), link.Method{Name: method}))
	defer stream.Close()
	_ = errors.Join(stream.Queue(req), stream.CloseSend())
	for {
		if _, err := stream.ReadByte(); err != nil {
			return err
		}
	}
}

func TestAReaderCannotMakeAStationDistrustTheOthers(t *testing.T) {
	f := newFleet(t, 4)
	r, boat := f.rogue("reader"), f.join("boat")
	boat.put(names("r", 400)...)
	boat.sync(f.stations[0])
	root := must(r.call(f.stations[0], r.empty)).Root
	segments := must(prolly.Segments(patient, r.reader(), root.Top, nil))
	// One station of the four is no custodian of the first segment.
	at := f.stations[slices.IndexFunc(f.stations, func(s *peer) bool {
		return !slices.Contains(r.Rosters.Roster().Custodians(segments[0].Anchor), must(r.Node.Connect(patient, s.target())).ID)
	})]
	id := must(r.Node.Connect(patient, at.target())).ID
	asked := 0
	for _, seg := range segments {
		if slices.Contains(r.Rosters.Roster().Custodians(seg.Anchor), id) {
			continue
		}
		// The custodian's node is the right one, and doesn't fit the description.
		seg.Kind, asked = prolly.Top, asked+1
		_ = r.ask(at, "walk", map[int]any{1: []prolly.Subtree{seg}, 5: time.Second, 6: true})
		for _, s := range must(at.Status(patient)).Stations {
			if !s.Up {
				t.Fatalf("station %s is taken to be down", s.Peer)
			}
		}
	}
	if asked == 0 {
		t.Fatal("the station keeps every segment")
	}
}

func TestARequestCannotNameOneTreeManyTimes(t *testing.T) {
	f := newFleet(t, 1)
	r, station := f.rogue("reader"), f.stations[0]
	station.put(names("r", 100)...)
	station.sync(station)
	tree := history.Tree(must(r.call(station, r.empty)).Root.Top)
	many := slices.Repeat(tree, 100)
	for method, req := range map[string]any{
		"walk":    map[int]any{1: many, 5: time.Second, 6: true},
		"recipes": recipe.Order{Known: r.empty, Segments: []recipe.Segment{{New: tree[0], Old: many}}},
	} {
		if err := r.ask(station, method, req); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s gave %v", method, err)
		}
	}
}

func TestBoatsThatPromiseEverythingDoNotHideALastCopy(t *testing.T) {
	f := newFleet(t, 1)
	holder := f.rogue("boat").attend()
	link.HandleCall(holder.Node, link.Method{Name: "seek"}, func(ctx context.Context, _ member.Member, _ any) (bool, error) {
		return true, op.Sleep(ctx, 200*time.Millisecond) // it is farther away than the liars
	})
	for range member.MinCopies {
		f.rogue("reader").attend().answer("seek", true)
	}
	must(holder.call(f.stations[0], holder.keep(history.NewRoot(segmentBits, chunk.Sum(nil), chunk.Hash{}))))
}

func TestAPeerThatDawdlesCannotStretchAStationsTimeout(t *testing.T) {
	f := newFleet(t, 1)
	r := f.rogue("boat").attend()
	waitedFor := make(chan error, 1)
	r.mu.Lock()
	r.dawdle = func(ctx context.Context) { waitedFor <- op.Sleep(ctx, 4*time.Second) }
	r.mu.Unlock()
	_, err := f.stations[0].Query(tidewater.WithTimeout(patient, 500*time.Millisecond), tidewater.Query{Root: "abcdef"}, io.Discard)
	if !errors.Is(err, tidewater.ErrUnreachable) || <-waitedFor == nil {
		t.Errorf("it waited for the answer, or did not time out: %v", err)
	}
}
