package undo_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func setting(f Filter, field, value string) Update {
	return Update{Selection: Selection{Filter: f}, Set: map[string]json.RawMessage{field: []byte(value)}}
}

func conflictCount(p *TestPeer) int {
	var out bytes.Buffer
	Check(p.T, p.Conflicts(Patient, "", &out))
	return strings.Count(out.String(), "\n")
}

func TestUpdate(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (f *Fleet, a, b *TestPeer) {
		t.Parallel()
		f = NewFleet(t, 1, 5)
		f.Load(400)
		return f, f.Join("boat"), f.Join("boat")
	}
	t.Run("concurrent_moves_conflict", func(t *testing.T) {
		_, a, b := start(t)
		Must(a.Update(Patient, setting(West, "decimalLatitude", "60")))
		Must(b.Update(Patient, setting(West, "decimalLongitude", "70")))
		a.MustSync()
		if b.MustSync(); conflictCount(b) != 2*100 {
			t.Fatalf("100 records have %d conflicts, and not one in each coordinate", conflictCount(b))
		}
	})
	t.Run("on_the_root_of_its_dry_run", func(t *testing.T) {
		_, a, b := start(t)
		u := setting(West, "sex", `"male"`)
		u.DryRun = true
		u.Parent, u.DryRun = Must(a.Update(Patient, u)).Root, false
		b.MustCommit(Patch(0, `"sex":"female"`), Put(400))
		b.MustSync()
		a.MustSync()
		if done := Must(a.Update(Patient, u)); done.Records != 100 || conflictCount(a) != 1 {
			t.Fatalf("it did %+v, with %d conflicts", done, conflictCount(a))
		}
	})
	t.Run("at_sea", func(t *testing.T) {
		f, a, _ := start(t)
		Must(a.Keep(Patient, West))
		f.CutOff(true)
		if _, err := a.Update(Hasty, setting(Filter{BBox: "0,0,20,20"}, "n", "1")); !errors.Is(err, ErrUnreachable) || Must(a.Status(Patient)).Pending != 0 {
			t.Fatalf("an update of more than is aboard gave %v", err)
		}
		done := Must(a.Update(Hasty, setting(West, "n", "1")))
		stat := Must(a.DiffWith(Hasty, DiffQuery{From: f.Loaded, Filter: West, Stat: true}, io.Discard))
		if done.Records != 100 || stat.Fields["n"] != 100 {
			t.Fatalf("it did %+v, and the diff is %+v", done, stat)
		}
		Must(a.Revert(Hasty, RevertOptions{Root: done.Root}))
		a.Answers(Query{Filter: West}, f.Stations[0], f.Loaded)
	})
	t.Run("of_an_empty_list_is_refused", func(t *testing.T) {
		_, a, _ := start(t)
		if _, err := a.Update(Patient, setting(Filter{Species: []string{}}, "n", "1")); !errors.Is(err, ErrBadInput) {
			t.Fatal(err)
		}
		for _, f := range []Filter{{Species: []string{}}, {Taxon: []string{}}, {Dataset: []string{}}, {Where: []string{}}} {
			f.BBox = West.BBox
			if done, err := a.Delete(Patient, Selection{Filter: f}); !errors.Is(err, ErrBadInput) {
				t.Errorf("%#v deleted %d records, and gave %v", f, done.Records, err)
			}
		}
	})
}

// Whether the changes or the matches are few, a boat fetches little more than those.
func TestDiffWithFilter(t *testing.T) {
	t.Parallel()
	const records = 40_000
	f := NewFleet(t, 1, 8)
	f.Load(records)
	shore, all := f.Stations[0], Filter{From: "1900"}
	shore.MustCommit(Patch(0, `"decimalLongitude":19`), Patch(19, `"decimalLongitude":0.1`), Remove(400), Put(records))
	few := shore.MustSync().Root
	Must(shore.Update(Patient, setting(all, "n", "1")))
	many := shore.MustSync().Root
	for name, c := range map[string]struct {
		q    DiffQuery
		want DiffStat
	}{
		"few_changes": {DiffQuery{To: few, Filter: all}, DiffStat{Added: 1, Removed: 1, Changed: 2, Fields: map[string]int64{"decimalLongitude": 2}}},
		"few_matches": {DiffQuery{To: many, Filter: Filter{BBox: "0,0,1,1"}},
			DiffStat{Added: 1, Removed: 1, Changed: 100, Fields: map[string]int64{"decimalLongitude": 2, "n": 100}}},
	} {
		boat := f.Join("boat")
		c.q.From, c.q.Stat = f.Loaded, true
		var got DiffStat
		received := boat.Received(func() { got = Must(boat.DiffWith(Patient, c.q, io.Discard)) })
		if t.Log(name, received); !reflect.DeepEqual(got, c.want) || received > records*NoiseBytes/2 {
			t.Errorf("%s: it is %+v, and took %d bytes", name, got, received)
		}
	}
}

func TestARecordThatHasMergedPastTheLimitIsStillCorrected(t *testing.T) {
	d := newDesk(t)
	text := func(n int) string { return `"` + strings.Repeat("x", n) + `"` }
	d.apart(`"place":"Dogger"`, SetA(`"p":`+text(600_000)+`,"note":`+text(9000)), SetA(`"q":`+text(600_000)+`,"note":""`))
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "note", Value: []byte(text(9000))}))
	if done := Must(d.Update(Patient, setting(onlyA, "place", `"Dogger Bank"`))); done.Changed != 1 {
		t.Errorf("the update did %+v", done)
	}
	hasConflicts(t, d.Peer, "")
	if _, err := d.Update(Patient, setting(onlyA, "more", text(9000))); !errors.Is(err, ErrBadInput) {
		t.Errorf("a large new value gives %v", err)
	}
}
