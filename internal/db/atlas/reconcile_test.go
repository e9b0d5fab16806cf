package atlas

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/model/history"
)

// call has a station settle all that a boat holds, and moves the boat to that root.
func (p *peer) call(station *peer) {
	h, _, err := p.Outgoing(ctx)
	check(p.sea.t, err)
	check(p.sea.t, p.Advance(ctx, station.settle(history.Version{Bases: h.Head.Bases, Tips: h.Tips()})))
}

func TestACommitThatWasGivenUpBringsNothingBackOnceItsBoatHasCalled(t *testing.T) {
	for _, laterToo := range []bool{false, true} {
		s := newSea(t, 4)
		station, boat, other := s.add(), s.add(), s.add()
		lost := boat.lastRun(boat.commit(put("mistake", ""), put("patched", `"n":1,"m":1`), put("replaced", `"n":1,"m":1`), put("contested", `"n":1`)))
		swap(boat, other)
		other.commit(patch("contested", `"n":3`))
		boat.commit(remove("mistake"), patch("patched", `"n":"two"`), put("replaced", `"n":2`), patch("contested", `"n":2`), put("short-lived", ""))
		if check(t, boat.Seal()); laterToo {
			swap(boat, other)
		}
		boat.loseBlocks(lost)
		other.offline.Store(true)
		check(t, boat.Salvage(ctx, noneAshore))
		boat.commit(remove("short-lived"))
		if boat.call(station); !must(boat.Reconcile(ctx)).IsZero() {
			t.Error("a commit was made before the lost one had turned up")
		}
		other.offline.Store(false)
		other.call(station)
		boat.restart()
		boat.call(station)
		must(boat.Reconcile(ctx))
		boat.call(station)

		got := station.all(station.Head())
		if len(got) != 3 || got["patched"] != doc("patched", `"m":1,"n":"two"`) || got["replaced"] != doc("replaced", `"n":2`) {
			t.Errorf("the shore has %v", got)
		}
		for id := range got {
			if conflicts := must(station.Get(ctx, station.Head(), id)).Conflicts(); len(conflicts) > 0 != (id == "contested") {
				t.Errorf("%s has the conflicts %+v", id, conflicts)
			}
		}
		if !must(boat.Reconcile(ctx)).IsZero() {
			t.Error("it was done twice")
		}
	}
}

// Wherever the commits as they were made leave no conflict, a repair must end with the same record. It must end no conflict of theirs.
func TestARepairLeavesNoTraceOnceTheLostCommitHasTurnedUp(t *testing.T) {
	for seed := range uint64(sample(100) + 3) {
		r, s := rand.New(rand.NewPCG(seed, 2)), newSea(t, 4)
		station, boat, other, witness := s.add(), s.add(), s.add(), s.add()
		edit := func(p *peer) history.Info {
			id, fields := fmt.Sprint("r", r.IntN(3)), fmt.Sprintf(`"f%d":%d`, r.IntN(2), r.Uint32())
			line := put(id, fields)
			if must(p.Get(ctx, p.Head(), id)).Live() {
				line = []string{line, patch(id, fields), patch(id, fields), remove(id)}[r.IntN(4)]
			}
			return p.lastRun(p.commit(line, put(fmt.Sprint(r.Uint64()), ""))) // or two runs could share a block
		}
		runs, sent := []history.Info{edit(boat)}, 1
		swap(boat, other)
		for range 12 {
			switch r.IntN(7) {
			case 0:
				swap(boat, other)
				sent = len(runs)
			case 1:
				swap(other, boat)
			case 2:
				edit(other)
			default:
				runs = append(runs, edit(boat))
			}
		}
		ideal := history.Settled(must(witness.Merge(ctx, boat.Head(), other.Head())).Hash)
		want := witness.all(ideal)
		witness.offline.Store(true)
		other.offline.Store(true)
		boat.loseBlocks(runs[r.IntN(sent)])
		check(t, boat.Salvage(ctx, noneAshore))
		other.offline.Store(false)
		station.settle(other.Head())
		boat.call(station)
		must(boat.Reconcile(ctx))
		got := boat.all(boat.Head())
		for _, id := range []string{"r0", "r1", "r2"} {
			was, is := must(witness.Get(ctx, ideal, id)), must(boat.Get(ctx, boat.Head(), id))
			if was.HasConflict() != is.HasConflict() || !was.HasConflict() && got[id] != want[id] {
				t.Errorf("seed %d: %s is %s with the conflicts %s, and not %s with %s", seed, id, got[id], fmt.Sprint(is.Conflicts()), want[id], fmt.Sprint(was.Conflicts()))
			}
		}
		s.close()
	}
}

func TestAPatchOfALostRecordLeavesTheKeptAreaReadable(t *testing.T) {
	for _, again := range []string{"", "put", "delete"} {
		station, boats := port(t, 1)
		boat := boats[0]
		id := boat.farOff()
		before := station.all(station.Head())[id]
		lost := boat.lastRun(boat.commit(put(id, "")))
		boat.commit(patch(id, `"n":1,"m":1`), patch(idOf(1), `"n":1`))
		boat.commit(patch(id, `"n":2`))
		check(t, boat.Seal())
		boat.loseBlocks(lost)
		check(t, boat.Salvage(ctx, noAnswer))
		boat.restart()
		must(boat.Collect(ctx, Policy{}))
		if got, err := boat.ask(boat.Head(), Query{Filter: west}); err != nil || !strings.Contains(got[idOf(1)], `"n":1`) {
			t.Fatalf("the kept area has %s: %v", got[idOf(1)], err)
		}
		want := strings.Replace(before, `"note"`, `"m":1,"n":2,"note"`, 1)
		if again != "" {
			boat.commit(put(id, `"n":3`))
			want = doc(id, `"n":3`)
		}
		if again == "delete" {
			boat.commit(remove(id))
			want = ""
		}
		var listed []string
		check(t, EachPending(ctx, boat.DB, func(r PendingRecord) error {
			if string(r.ID) == id {
				listed = append(listed, r.LastOp.String())
			}
			return nil
		}))
		if len(listed) != 1 || listed[0] != cmp.Or(again, "patch") {
			t.Errorf("after %q, the record is pending as %q", again, listed)
		}
		boat.online(func() {
			boat.call(station)
			must(boat.Reconcile(ctx))
			boat.call(station)
		})
		if got := station.all(station.Head())[id]; got != want || must(station.Get(ctx, station.Head(), id)).HasConflict() {
			t.Errorf("after %q the shore has %s, or a conflict, and not %s", again, got, want)
		}
	}
}

func TestASecondRepairKeepsWhatTheFirstHadLeftForLater(t *testing.T) {
	station, boats := port(t, 2)
	boat, other := boats[0], boats[1]
	id := boat.farOff()
	second := boat.lastRun(boat.commit(put("second", "")))
	first := boat.lastRun(boat.commit(put("mistake", "")))
	swap(boat, other)
	unsent := boat.lastRun(boat.commit(put(id, "")))
	boat.commit(remove("mistake"), patch(id, `"n":1`))
	check(t, boat.Seal())
	for _, lost := range [][]history.Info{{first, unsent}, {second}} {
		for _, info := range lost {
			boat.loseBlocks(info)
		}
		check(t, boat.Salvage(ctx, noneAshore))
		if _, err := boat.ask(boat.Head(), Query{Filter: west}); err != nil {
			t.Fatalf("the kept area gives %v", err)
		}
	}
	boat.online(func() { boat.call(station) })
	other.online(func() { other.call(station) })
	boat.online(func() {
		boat.call(station)
		must(boat.Reconcile(ctx))
		boat.call(station)
	})
	if got := station.all(station.Head()); got["mistake"] != "" || !strings.Contains(got[id], `"n":1`) {
		t.Errorf("the shore has %q and %q", got["mistake"], got[id])
	}
}
