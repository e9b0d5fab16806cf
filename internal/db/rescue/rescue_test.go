package rescue_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

var ctx = context.Background()

// newVoyage returns a station that has settled the given edits, and two boats in port that have moved to that root.
func newVoyage(t *testing.T, settled ...string) (station, boat, other *Peer) {
	s := NewSea(t, 4)
	station, boat, other = s.Add(), s.Add(), s.Add()
	if len(settled) > 0 {
		station.CommitLines(settled...)
		boat.Call(station)
		other.Call(station)
	}
	return station, boat, other
}

func fileOf(p *Peer, ids ...string) string {
	var match func([]byte, record.State) bool
	if ids != nil {
		match = func(id []byte, _ record.State) bool { return slices.Contains(ids, string(id)) }
	}
	var file bytes.Buffer
	Check(p.Sea.T, rescue.Write(ctx, p.DB, rescue.Filter{Match: match}, &file))
	return file.String()
}

func tryCommit(p *Peer, file string) (rescue.Result, error) {
	return rescue.Commit(ctx, p.DB, strings.NewReader(file), rescue.Options{})
}

func commit(p *Peer, file string) rescue.Result {
	p.Sea.T.Helper()
	r, err := tryCommit(p, file)
	if err != nil {
		p.Sea.T.Fatalf("%v, from\n%.5000s", err, file)
	}
	return r
}

func backlogOf(p *Peer) head.Backlog { return Must(p.Commits.Backlog(ctx, p.Commits.Holdings())) }

func shows(p *Peer, want map[string]string) {
	p.Sea.T.Helper()
	Same(p.Sea.T, Sight(p, p.Head()), want)
}

// whatASyncGives returns what the station would show if the boat could call. It leaves no trace of the boat's commits ashore.
func whatASyncGives(station, boat *Peer) map[string]string {
	twin := station.Sea.Add()
	defer twin.Offline.Store(true)
	boat.Offline.Store(false)
	defer boat.Offline.Store(true)
	versions := []history.Version{station.Head(), boat.Head()}
	for _, carried := range boat.Commits.Holdings().Carried {
		versions = append(versions, Must(boat.Roots.Known(ctx, carried.Hash.String()))[0].Version)
	}
	return Sight(twin, versions...)
}

func TestRescue_GivesWhatASyncWould(t *testing.T) {
	for seed := range uint64(Sample(300) + 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := NewCrew(seed)
			station, boat, other := newVoyage(t)
			defer func() {
				if t.Failed() {
					t.Log("\n", c)
				}
			}()
			for range 30 {
				switch n := c.IntN(20); {
				case n < 10:
					c.Act(boat)
				case n < 14:
					c.Act(other)
				case n == 14:
					c.Act(station)
					station.Settle()
				case n < 17:
					c.Tell(boat, "swaps")
					Swap(other, boat)
					Swap(boat, other)
				case n == 17:
					p := Pick(c.Rand, []*Peer{boat, other, other})
					c.Tell(p, "calls")
					p.Call(station)
				default:
					boat.Restart()
				}
			}
			file, want := fileOf(boat), whatASyncGives(station, boat)
			if other.Offline.Store(true); file == "" {
				return
			}
			first, second := station.Sea.Add(), station.Sea.Add()
			rescuer := Pick(c.Rand, []*Peer{station, first})
			rescuer.Call(station)
			commit(rescuer, file)
			rescuer.Call(station)
			shows(station, want)

			second.Call(station)
			again := Pick(c.Rand, []*Peer{rescuer, second})
			if r := commit(again, file); r.Edits > 0 || backlogOf(again) != (head.Backlog{Pending: 1}) { // its own root
				t.Errorf("a second rescue gives %+v", r)
			}
			boat.Offline.Store(false)
			Same(t, Sight(station, station.Head(), boat.Head()), want)
		})
	}
}

func TestRescue_Stories(t *testing.T) {
	for name, c := range map[string]struct {
		story func(station, boat, other *Peer)
		want  string
	}{
		"an import leaves out a patched field": {func(_, boat, _ *Peer) {
			Import(boat, Doc("h", `"x":1`))
			boat.CommitLines(Patch("h", `"z":1`))
			Import(boat, Doc("h", `"x":2`))
		}, Doc("h", `"x":2`) + " z=1|null"},
		"and that has a settled value too": {func(station, boat, _ *Peer) {
			Import(boat, Doc("h", `"x":1`))
			boat.Call(station)
			older := boat.Head()
			station.CommitLines(Patch("h", `"z":2`))
			boat.Call(station)
			Must(boat.Commit(ctx, Lines(Patch("h", `"z":1`)), &older, ""))
			Import(boat, Doc("h", `"x":2`))
		}, Doc("h", `"x":2`) + " z=1|2|null"},
		"an import leaves out a field of another's": {func(_, boat, other *Peer) {
			Import(other, Doc("h", `"x":2,"z":1`))
			Swap(other, boat)
			boat.CommitLines(Remove("h"))
			importAtSea(boat, Doc("h", `"x":2`))
		}, Doc("h", `"x":2`) + " _deleted=false|true z=1|null"},
		"two members import over the shore's value": {func(station, boat, other *Peer) {
			station.CommitLines(Put("h", `"x":0`))
			boat.Call(station)
			other.Call(station)
			importAtSea(other, Doc("h", `"x":1`))
			Swap(other, boat)
			importAtSea(boat, Doc("h", `"z":1`))
		}, Doc("h", `"z":1`) + " x=0|1|null z=1|null"},
		"a lost commit had put a record that is patched": {func(_, boat, _ *Peer) {
			lost := boat.LastRun(boat.CommitLines(Put("h", `"x":1`)))
			boat.CommitLines(Patch("h", `"y":2`))
			boat.LoseBlocks(lost)
			Check(t, recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}))
		}, Doc("h", `"y":2`)},
		"or that is deleted, beside another's edit": {func(station, boat, _ *Peer) {
			lost := boat.LastRun(boat.CommitLines(Put("h", `"x":1`)))
			boat.CommitLines(Patch("h", `"x":2`))
			boat.CommitLines(Remove("h"))
			boat.LoseBlocks(lost)
			Check(t, recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}))
			station.CommitLines(Put("h", `"y":7`))
			Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		}, Doc("h", `"x":2,"y":7`) + " _deleted=false|true x=2|null"},
		"a row is imported and taken back at sea": {func(station, boat, _ *Peer) {
			station.CommitLines(Put("h", `"x":0`))
			boat.Call(station)
			root := importAtSea(boat, Doc("h", `"x":1`)).Root
			boat.Offline.Store(true)
			Revert(boat, root)
		}, Doc("h", `"x":0`)},
	} {
		t.Run(name, func(t *testing.T) {
			station, boat, other := newVoyage(t)
			c.story(station, boat, other)
			boat.Offline.Store(true)
			other.Offline.Store(true)
			commit(station, fileOf(boat))
			shows(station, map[string]string{"h": c.want})
		})
	}
}

// importAtSea imports rows whose records are out of reach. In port, another member's id would be refused.
func importAtSea(p *Peer, rows ...string) importer.Result {
	p.Clock.Add(5)
	p.Offline.Store(true)
	defer p.Offline.Store(false)
	if r, err := TryImport(p, rows...); !errors.Is(err, op.ErrBadInput) {
		return Must(r, err)
	}
	e := Must(new(record.Parser).Edit([]byte(`{"op":"put","doc":` + rows[0] + `}`)))
	e.Op = record.Import
	commits := Must(p.Write(ctx, head.Command{Parent: p.Head(), Writer: head.ImportWriter, Header: history.Header{Kind: history.Import},
		Edits: func(f func(record.Edit) error) error { return f(e) }}))
	return importer.Result{Root: commits[0].Hash}
}

func TestRescue_OfALongMessageThatIsNotUTF8(t *testing.T) {
	station, boat, _ := newVoyage(t)
	Must(importer.New(boat.DB).Import(ctx, Lines(Doc("saved", "")), importer.Options{Message: strings.Repeat("\xe9", 1500)}))
	commit(station, fileOf(boat))
	if !Must(station.Views.Get(ctx, station.Head(), "saved")).Live() {
		t.Error("the record is not rescued")
	}
}

func TestRescue_Twice(t *testing.T) {
	for name, again := range map[string]func(boat *Peer, file string) string{
		"the same file":   func(_ *Peer, file string) string { return file },
		"a part of it":    func(boat *Peer, _ string) string { return fileOf(boat, "corrected") },
		"a longer voyage": func(boat *Peer, _ string) string { boat.CommitLines(Patch("kept", `"n":2`)); return fileOf(boat) },
	} {
		for _, by := range []string{"the same member", "another", "the boat's own"} {
			t.Run(name+"/"+by, func(t *testing.T) {
				station, boat, other := newVoyage(t)
				Import(boat, Doc("corrected", `"n":1`), Doc("deleted", ""))
				boat.CommitLines(Put("kept", `"n":1`))
				boat.Offline.Store(true)
				file := fileOf(boat)
				first := commit(station, file)
				station.CommitLines(Patch("corrected", `"n":2`), Remove("deleted"))
				other.Call(station)
				rescuer := map[string]*Peer{"the same member": station, "another": other}[by]
				if rescuer == nil {
					rescuer = station.Sea.Add()
					rescuer.Cfg.Signer = boat.Cfg.Signer
					rescuer.Restart()
					rescuer.Call(station)
				}
				onlyRoot := backlogOf(rescuer)
				onlyRoot.Pending++
				second := commit(rescuer, again(boat, file))
				wrote := second.Edits > 0 || backlogOf(rescuer) != onlyRoot
				if second.Skipped == 0 || name == "the same file" && wrote || second.Root == first.Root {
					t.Errorf("the rescues give %+v and %+v", first, second)
				}
				shows(rescuer, map[string]string{"corrected": Doc("corrected", `"n":2`), "kept": boat.All(boat.Head())["kept"]})
			})
		}
	}
}

func TestRescue_TwiceAtOnce(t *testing.T) {
	station, boat, _ := newVoyage(t)
	boat.CommitLines(Put("a", ""))
	file := fileOf(boat)
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() { commit(station, file) })
	}
	if wg.Wait(); backlogOf(station) != (head.Backlog{Pending: 4, PendingEdits: 1}) { // one copy, and three roots
		t.Errorf("the head is %v", station.Head())
	}
}

func TestRescue_InPartsAndThenWhole(t *testing.T) {
	station, boat, _ := newVoyage(t)
	boat.CommitLines(Put("a", `"n":1`), Put("b", `"n":1`), Put("c", `"n":1`))
	boat.CommitLines(Patch("a", `"n":2`))
	boat.CommitLines(Patch("b", `"n":2`), Remove("c"))
	boat.Offline.Store(true)
	commit(station, fileOf(boat, "a"))
	shows(station, map[string]string{"a": Doc("a", `"n":2`)})
	station.CommitLines(Patch("a", `"n":3`))
	if r := commit(station, fileOf(boat)); r.Edits != 4 {
		t.Errorf("the rest gives %+v", r)
	}
	shows(station, map[string]string{"a": Doc("a", `"n":3`), "b": Doc("b", `"n":2`)})
}

func TestRescue_OfARescueInParts(t *testing.T) {
	station, boat, other := newVoyage(t)
	boat.CommitLines(Put("a", `"n":1`), Put("b", `"n":1`))
	commit(other, fileOf(boat, "a"))
	commit(other, fileOf(boat, "b"))
	commit(station, fileOf(other))
	station.CommitLines(Remove("a"), Remove("b"))
	for _, p := range []*Peer{other, boat} {
		commit(station, fileOf(p))
		shows(station, nil)
	}
}

func TestRescue_OnAHeadThatLacksASettledParent(t *testing.T) {
	station, boat, other := newVoyage(t)
	put := boat.At(boat.CommitLines(Put("a", `"n":1`)))
	boat.Call(station)
	Must(boat.Commit(ctx, Lines(Patch("a", `"n":2`)), &put, ""))
	commit(other, fileOf(boat))
	other.Call(station)
	shows(station, map[string]string{"a": Doc("a", `"n":2`)})
}

func TestRescue_SomeOriginalsHaveArrived(t *testing.T) {
	station, boat, other := newVoyage(t)
	boat.CommitLines(Put("a", `"n":1`), Put("b", ""))
	Swap(boat, other)
	boat.CommitLines(Patch("a", `"n":2`))
	boat.Offline.Store(true)
	other.Call(station)
	station.CommitLines(Remove("b"))
	if r := commit(station, fileOf(boat)); r.Skipped != 1 || r.Edits != 1 {
		t.Errorf("the rescue gives %+v", r)
	}
	shows(station, map[string]string{"a": Doc("a", `"n":2`)})
}

// A machine that is resumed from a snapshot of its memory gives other commits the numbers of the boat's.
func TestRescue_BesideACloneOfTheWriter(t *testing.T) {
	for commits := 1; commits <= 3; commits++ {
		station, boat, clone := newVoyage(t)
		first := boat.LastRun(boat.CommitLines(Put("a", `"n":1`)))
		boat.CommitLines(Patch("a", `"n":2`))
		run := Must(boat.LoadRun(ctx, first))
		clone.Cfg.Signer = boat.Cfg.Signer
		clone.Restart()
		Check(t, clone.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) (err error) {
			chain, e := tx.ChainOf(run.Nonce), Must(new(record.Parser).Edit([]byte(Put("a", `"n":7`))))
			for range commits {
				_, err = chain.Append(tx.Holdings().Head, Must(clone.Commits.DraftRun(ctx, run.Commits, func(f func(record.Edit) error) error { return f(e) })))
			}
			return err
		}, nil))
		file := fileOf(boat)
		boat.Offline.Store(true)
		clone.Call(station)
		if r, got := commit(station, file), Sight(station, station.Head())["a"]; r.Skipped > 0 || !strings.HasSuffix(got, " n=2|7") {
			t.Errorf("beside %d commits of the clone, the rescue gives %+v and %s", commits, r, got)
		}
	}
}

func TestRescue_TakesNoBaseForLostAtSea(t *testing.T) {
	station, boat, other := newVoyage(t, Put("a", `"n":0`))
	station.CommitLines(Put("b", ""))
	boat.Call(station)
	boat.CommitLines(Put("a", `"n":1`))
	station.CommitLines(Patch("a", `"n":2`))
	other.Call(station)
	other.Offline.Store(true)
	_, err := rescue.Commit(ctx, other.DB, strings.NewReader(fileOf(boat)), rescue.Options{Parent: other.Head().Bases[0].String()})
	if !errors.Is(err, op.ErrUnreachable) || !other.Head().IsSettled() {
		t.Errorf("the rescue gives %v", err)
	}
}

func TestRescue_TheCopiesAreTheRescuersOwn(t *testing.T) {
	station, boat, other := newVoyage(t)
	Import(boat, Doc("h", `"x":1`))
	forged := strings.Replace(fileOf(boat), `"x":1`, `"x":"forged"`, 1)
	boat.Offline.Store(true)
	commit(other, forged)
	for _, p := range Must(other.Commits.PartsOf(ctx, other.Commits.Holdings())) {
		if c := Must(other.ReadRun(ctx, p.Info, nil))[0]; c.Author != other.Cfg.Signer.PublicKey() || c.Marked {
			t.Errorf("the copy is %+v", c)
		}
	}
	Must(other.Views.Get(ctx, other.Head(), "h")).Dots(func(d record.Dot) {
		if !atlas.NewAuthors(other.DB).IsOwn(ctx, d) && other.Head().Seq(d.Writer) == 0 {
			t.Errorf("a value has the dot %v", d)
		}
	})
	if r, err := TryImport(other, Doc("h", `"x":1`)); err == nil && r.Unchanged > 0 {
		t.Error("the rescuer takes the import for its own")
	}
	// Nor does the false copy keep the true one out.
	other.Call(station)
	commit(station, fileOf(boat))
	if got := Sight(station, station.Head())["h"]; !strings.HasSuffix(got, ` x="forged"|1`) {
		t.Errorf("the record is %s", got)
	}
}

func TestRescue_AMembersOwnImportIsKnownToItsLedger(t *testing.T) {
	station, boat, _ := newVoyage(t)
	Import(boat, Doc("h", `"x":1,"y":1`))
	boat.CommitLines(Patch("h", `"x":2`))
	boat.Offline.Store(true)
	anew := station.Sea.Add()
	anew.Cfg.Signer = boat.Cfg.Signer
	anew.Restart()
	commit(anew, fileOf(boat))
	anew.Call(station)
	station.CommitLines(Patch("h", `"x":3`))
	anew.Call(station)
	Import(anew, Doc("h", `"x":1,"y":1`))
	shows(anew, map[string]string{"h": Doc("h", `"x":3,"y":1`)})
	if r := commit(station, fileOf(boat)); r.Skipped != 2 {
		t.Errorf("another member's rescue gives %+v", r)
	}
}

func TestRescue_OnABoatAtSea(t *testing.T) {
	station, boats := Port(t, 2)
	boat, rescuer := boats[0], boats[1]
	boat.CommitLines(Patch(IDOf(1), `"n":1`), Put("new", ""))
	commit(rescuer, fileOf(boat))
	Agrees(t, rescuer, station, West)

	far := rescuer.FarOff()
	boat.Online(func() { boat.CommitLines(Patch(far, `"n":1`)) })
	head := rescuer.Head()
	if _, err := tryCommit(rescuer, fileOf(boat)); !errors.Is(err, op.ErrUnreachable) || !rescuer.Head().Equal(head) {
		t.Errorf("a patch of a record that is out of reach gives %v", err)
	}
	rescuer.Online(func() { commit(rescuer, fileOf(boat)) })
	Agrees(t, rescuer, station, West)
}

// noteLost tells a boat that the stations have gone back to a root.
func noteLost(boat *Peer, backup history.Version) {
	var lacks []history.Stretch
	base, old := Must(history.LoadRoot(ctx, boat.Reader(), boat.Head().Bases[0])), Must(history.LoadRoot(ctx, boat.Reader(), backup.Bases[0]))
	Check(boat.Sea.T, history.DiffLogs(ctx, boat.Reader(), old, base, func(was, is history.Tip) error {
		lacks = append(lacks, history.StretchTo(was.Seq, is))
		return nil
	}))
	Check(boat.Sea.T, boat.Commits.NoteLostBase(lacks))
}

// restoredShore returns a boat whose base has a commit of another's that the station has lost, and which knows that.
func restoredShore(t *testing.T) (restored, boat *Peer) {
	restored, boat, other := newVoyage(t, Put("a", `"n":0`), Put("b", `"n":0`), Put("c", `"n":0`))
	Import(boat, Doc("row", `"x":1`))
	boat.Call(restored)
	backup := restored.Head()
	gone := restored.Sea.Add() // which plays the station until it is restored
	other.Call(restored)
	other.CommitLines(Patch("row", `"x":2`))
	other.Call(gone)
	boat.Call(gone)
	boat.CommitLines(Patch("a", `"n":1`), Patch("b", `"n":1`))
	boat.Call(gone)
	boat.All(boat.Head())
	if r := Import(boat, Doc("row", `"x":2`)); r.Unchanged != 1 {
		t.Fatalf("the import reports %+v", r)
	}
	boat.CommitLines(Patch("a", `"n":2`), Remove("c"))
	noteLost(boat, backup)
	for _, p := range []*Peer{gone, other, boat} {
		p.Offline.Store(true)
	}
	return restored, boat
}

func TestRescue_LostBase(t *testing.T) {
	restored, boat := restoredShore(t)
	restored.CommitLines(Patch("b", `"n":7`))
	anew := restored.Sea.Add()
	anew.Cfg.Signer = boat.Cfg.Signer
	anew.Restart()
	anew.Call(restored)
	commit(anew, fileOf(boat))
	Import(anew, Doc("row", `"x":2`)) // which had only found the lost commit's value
	got := Sight(anew, anew.Head())
	if !strings.HasSuffix(got["b"], " n=1|7") {
		t.Errorf("beside an edit since the restore, the record is %s", got["b"])
	}
	delete(got, "b")
	Same(t, got, map[string]string{"a": Doc("a", `"n":2`), "row": Doc("row", `"x":2`)})

	var listed []string
	Check(t, rescue.EachRecord(ctx, boat.DB, func(r rescue.Record) error {
		listed = append(listed, fmt.Sprint(string(r.ID), " ", r.Op, " ", len(r.Edits)))
		return nil
	}))
	if want := []string{"a patch 2", "b patch 1", "c delete 1", "row put 1"}; !slices.Equal(listed, want) {
		t.Errorf("the pending records are %q", listed)
	}
}

func TestRescue_LostBaseOfTwoBoats(t *testing.T) {
	restored, boat, other := newVoyage(t, Put("old", ""))
	gone := restored.Sea.Add()
	other.CommitLines(Put("a", `"m":1,"n":1`))
	other.Call(gone)
	boat.Call(gone)
	boat.CommitLines(Patch("a", `"n":2`))
	for _, p := range []*Peer{boat, other} {
		noteLost(p, restored.Head())
	}
	for _, p := range []*Peer{gone, boat, other} {
		p.Offline.Store(true)
	}
	if _, err := tryCommit(restored, fileOf(boat)); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), "another member") {
		t.Errorf("a patch of a record that is lost gives %v", err)
	}
	commit(restored, fileOf(other))
	restored.Settle()
	commit(restored, fileOf(boat))
	shows(restored, map[string]string{"old": Doc("old", ""), "a": Doc("a", `"m":1,"n":2`)})
}

func TestRescue_BaseThatNoPeerKnows(t *testing.T) {
	restored, boat := restoredShore(t)
	Check(t, boat.Commits.NoteLostBase(nil))
	file, head := fileOf(boat), restored.Head()
	if _, err := tryCommit(restored, file); !errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), "--root") || !restored.Head().Equal(head) {
		t.Errorf("without a root, the rescue gives %v", err)
	}
	Must(rescue.Commit(ctx, restored.DB, strings.NewReader(file), rescue.Options{Parent: head.Bases[0].String()}))
	if got := Sight(restored, restored.Head()); got["a"] != Doc("a", `"n":2`) || got["c"] != "" {
		t.Errorf("on a given root, the rescue gives %v", got)
	}
}

func TestRescue_KeepsTimesAndMessages(t *testing.T) {
	station, boat, _ := newVoyage(t)
	for i, message := range []string{"Tuesday's trawls", ""} {
		boat.Clock.Store(int64(100 + i))
		Must(boat.Commit(ctx, Lines(Put(fmt.Sprint(i), "")), nil, message))
	}
	r := Must(rescue.Commit(ctx, station.DB, strings.NewReader(fileOf(boat)), rescue.Options{Message: "From the laptop"}))
	var got []string
	for _, p := range Must(station.Views.Unsettled(ctx)).Pending {
		for _, c := range Must(station.ReadRun(ctx, p.Info, nil)) {
			if p.Writer != station.LastRun(r.Root).Writer {
				got = append(got, fmt.Sprint(c.Time, " ", c.Message))
			}
		}
	}
	if !slices.Equal(got, []string{"100 From the laptop\n\nTuesday's trawls", "101 From the laptop"}) {
		t.Errorf("the run has the commits %q", got)
	}
}

func TestRescue_AsksBeforeItDeletesManyRecords(t *testing.T) {
	var puts, deletes []string
	for n := range 10 {
		puts, deletes = append(puts, Put(fmt.Sprint(n), "")), append(deletes, Remove(fmt.Sprint(n)))
	}
	_, boat, other := newVoyage(t, puts...)
	for _, line := range deletes {
		boat.CommitLines(line)
	}
	_, err := rescue.Commit(ctx, other.DB, strings.NewReader(fileOf(boat)), rescue.Options{Ask: true})
	if !errors.Is(err, atlas.ErrUnconfirmed) || !other.Head().IsSettled() {
		t.Errorf("the rescue gives %v", err)
	}
}

// The lines of a list of records commit to the same records, or are refused.
func TestRecords_EditsAreRightOrRefused(t *testing.T) {
	var taken int
	for seed := range uint64(Sample(200) + 20) {
		c := NewCrew(seed)
		station, boat, _ := newVoyage(t)
		c.Act(boat)
		boat.Call(station)
		base := station.Head().Bases[0].String()
		for range 4 {
			c.Act(boat)
		}
		c.Act(station)
		station.Settle()
		var lines [][]byte
		Check(t, rescue.EachRecord(ctx, boat.DB, func(r rescue.Record) error { lines = append(lines, r.Edits...); return nil }))
		want := whatASyncGives(station, boat)
		_, err := rescue.Commit(ctx, station.DB, bytes.NewReader(bytes.Join(lines, []byte("\n"))), rescue.Options{Parent: base})
		if err != nil {
			if !errors.Is(err, op.ErrBadInput) || len(lines) > 0 && !strings.Contains(err.Error(), "pending --edits") {
				t.Errorf("seed %d: %v", seed, err)
			}
		} else if got := Sight(station, station.Head()); !slices.Equal(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
			t.Errorf("seed %d: the lines give %v, and a sync %v", seed, got, want)
		} else {
			taken++
			for id, text := range want {
				if !strings.Contains(text, "|") && got[id] != text {
					t.Errorf("seed %d: the lines give %s, and a sync %s, after\n%s", seed, got[id], text, c)
				}
			}
		}
		station.Sea.Close()
	}
	if taken < 5 {
		t.Errorf("only %d lists were taken", taken)
	}
}
