package undo_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// scribble makes a random commit of a few records, or none if it is refused.
func scribble(dice *rand.Rand, p *TestPeer) {
	id, value := fmt.Sprint("r", dice.IntN(6)), dice.IntN(1000)
	field := []string{"sex", "lifeStage", "behavior"}[dice.IntN(3)]
	doc := fmt.Sprintf(`{"occurrenceID":%q,%q:"%d"}`, id, field, value)
	var err error
	switch n := dice.IntN(10); {
	case n < 5:
		_, err = p.Commit(Patient, strings.NewReader(fmt.Sprintf(`{"op":"patch","id":%q,"set":{%q:"%d"}}`, id, field, value)), CommitOptions{})
	case n < 7:
		_, err = p.Commit(Patient, strings.NewReader(`{"op":"put","doc":`+doc+`}`), CommitOptions{})
	case n < 8:
		_, err = p.Commit(Patient, strings.NewReader(fmt.Sprintf(`{"op":"delete","id":%q}`, id)), CommitOptions{})
	default:
		_, err = p.Import(Patient, strings.NewReader(doc), ImportOptions{})
	}
	if !errors.Is(err, ErrBadInput) && !errors.Is(err, ErrNotFound) {
		Check(p.T, err)
	}
}

func TestAHandInIsUndoneAsByEachRevertInTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 67))
			f := NewFleet(t, 1, 4)
			skua, other, atOnce, inTurn := f.Join("boat"), f.Join("boat"), f.Join("boat"), f.Join("boat")
			for range 4 {
				scribble(dice, other)
			}
			since := other.MustSync().Root
			skua.MustSync()
			skua.MustCommit(Put(0))
			for range 30 {
				p := []*TestPeer{skua, skua, other}[dice.IntN(3)]
				if scribble(dice, p); dice.IntN(3) == 0 {
					p.MustSync()
				}
			}
			for _, p := range []*TestPeer{skua, other, atOnce, inTurn} {
				p.MustSync()
			}
			author, _ := skua.Member()
			was, log := atOnce.All(""), Must(inTurn.LogWith(Patient, LogQuery{Author: author, Since: since}))
			all := slices.DeleteFunc(Must(inTurn.Log(Patient, "", 0)), func(c CommitInfo) bool { return c.Peer != author })
			if !slices.Equal(log, all) {
				t.Fatalf("the member's log is %v, want %v", log, all)
			}
			for _, c := range log {
				Must(inTurn.Revert(Patient, RevertOptions{Root: c.Root}))
			}
			undone := Must(atOnce.Revert(Patient, RevertOptions{Author: author, Since: since}))
			want := inTurn.All("")
			if atOnce.Shows("", want); undone.Commits != len(log) {
				t.Errorf("%d commits were undone, want %d", undone.Commits, len(log))
			}
			other.Shows(atOnce.MustSync().Root, want)
			Must(atOnce.Revert(Patient, RevertOptions{Root: undone.Root}))
			atOnce.Shows("", was)
		})
	}
}

func rows(ids ...string) *strings.Reader {
	return strings.NewReader(`{"occurrenceID":"` + strings.Join(ids, `","sex":"male"}`+"\n"+`{"occurrenceID":"`) + `","sex":"male"}`)
}

func TestOwnImportsCountAgainOnceTheirHandInIsUndone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	author, _ := boat.Member()
	Must(boat.Import(Patient, rows("early"), ImportOptions{}))
	since := boat.MustSync().Root
	Must(boat.Import(Patient, rows("early", "a", "b"), ImportOptions{}))
	boat.MustCommit(SetA(`"sex":"female"`))
	boat.MustSync()
	Must(boat.Import(Patient, rows("a", "b", "c"), ImportOptions{}))
	boat.MustSync()
	Must(boat.Revert(Patient, RevertOptions{Author: author, Since: since}))
	boat.Shows("", boat.All(since))
	Must(boat.Import(Patient, rows("early", "a", "b", "c"), ImportOptions{}))
	if got := f.Stations[0].All(boat.MustSync().Root); len(got) != 4 || strings.Contains(fmt.Sprint(got), "female") {
		t.Errorf("after the next import, the records are %q", got)
	}
}

func TestAHandInAtSeaIsUndoneWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(300)
	boat := f.Join("boat")
	author, _ := boat.Member()
	boat.MustCommit(Patch(1, `"count":1`))
	boat.MustSync()
	f.Stations[0].Rewrite(300, 1)
	sailed := boat.MustSync().Root
	f.CutOff(true)
	soon := WithTimeout(Patient, time.Second)
	Must(boat.Import(soon, rows("a", "b"), ImportOptions{}))
	last := Must(boat.Import(soon, rows("c"), ImportOptions{})).Root

	if _, err := boat.Revert(soon, RevertOptions{Author: author, Since: f.Loaded}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("with a record out of reach, the error is %v", err)
	} else if head := Must(boat.Status(Patient)).Root; head != last {
		t.Errorf("a refused revert has moved the head")
	}
	if undone := Must(boat.Revert(soon, RevertOptions{Author: author, Since: sailed})); undone.Edits != 3 || undone.LeftAloneCount != 0 {
		t.Errorf("of the rows that were added at sea: %+v", undone)
	}
	f.CutOff(false)
	f.Stations[0].Shows(boat.MustSync().Root, f.Stations[0].All(sailed))
}

func TestAHandInOnACollectedRootIsUndone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, boat := f.Stations[0], f.Join("boat")
	author, _ := boat.Member()
	boat.MustCommit(Put(1000))
	boat.MustCommit(Remove(1))
	station.Rewrite(1, 1)
	since := station.MustSync().Root
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	want := station.All("")
	boat.MustSync()
	Must(station.Revert(Patient, RevertOptions{Author: author, Since: since}))
	station.Shows("", want)
}

func TestAHandInSinceACollectedRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station := f.Stations[0]
	station.Rewrite(1, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	want, boat := station.All(""), f.Join("boat")
	boat.MustCommit(Put(1000), Remove(1), Patch(2, `"count":1`))
	boat.MustSync()
	manager := f.Join("boat")
	for _, p := range []*TestPeer{station, manager} {
		if r, err := p.Review(Patient, f.Loaded); !errors.Is(err, ErrCollected) {
			t.Errorf("the review is %+v, %v", r, err)
		}
		if _, err := p.Changes(Patient, ChangesQuery{Since: f.Loaded}, io.Discard); !errors.Is(err, ErrCollected) {
			t.Errorf("the feed's error is %v", err)
		}
	}
	author, _ := boat.Member()
	Must(manager.Revert(Patient, RevertOptions{Author: author, Since: f.Loaded}))
	manager.Shows("", want)
}
