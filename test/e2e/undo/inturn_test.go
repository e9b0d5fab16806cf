package undo_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

type hand struct{ *TestPeer }

func (p hand) imports(docs ...string) ImportResult {
	return Must(p.Import(Patient, strings.NewReader(strings.Join(docs, "\n")), ImportOptions{Corrects: true}))
}

func (p hand) reverts(root string) RevertResult {
	return Must(p.Revert(Patient, RevertOptions{Root: root}))
}

func (p hand) revertsAll(author hand, since string) RevertResult {
	name, _ := author.Member()
	return Must(p.Revert(Patient, RevertOptions{Author: name, Since: since}))
}

func (p hand) pendingEdits() *bytes.Buffer {
	var file bytes.Buffer
	Check(p.T, p.PendingEdits(Patient, Filter{}, &file))
	return &file
}

func TestHandIn_IsUndoneAndRedoneWhole(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(skua hand){
		"import_over_a_delete": func(p hand) { p.MustCommit(deleteA); p.imports(DocA(`"x":2`)) },
		"import_over_a_patch":  func(p hand) { p.MustCommit(SetA(`"y":2`)); p.imports(DocA(`"x":2`)) },
		"delete_of_an_import":  func(p hand) { p.imports(DocA(`"x":2`)); p.MustCommit(deleteA) },
		"second_file": func(p hand) {
			p.reverts(p.imports(`{"occurrenceID":"b","x":1}`).Root)
			p.imports(`{"occurrenceID":"b","x":2}`)
		},
		"patch_of_a_second_file": func(p hand) {
			p.reverts(p.imports(`{"occurrenceID":"b","x":1}`).Root)
			p.imports(`{"occurrenceID":"b","x":2}`)
			p.MustCommit(`{"op":"patch","id":"b","set":{"y":3}}`)
		},
	} {
		for _, way := range []string{"own", "anothers", "rescue"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				skua, by := hand{f.Join("boat")}, hand{f.Stations[0]}
				skua.MustCommit(PutA(`"x":1`), Put(1))
				since := skua.MustSync().Root
				before := skua.All("")
				story(skua)
				after, undone := skua.All(""), RevertResult{}
				if way == "own" {
					by = skua
				}
				if way == "rescue" {
					undone = by.reverts(Must(by.Commit(Patient, skua.pendingEdits(), CommitOptions{})).Root)
				} else {
					skua.MustSync()
					undone = by.revertsAll(skua, since)
				}
				by.Shows("", before)
				by.Shows(by.MustSync().Root, before)
				if conflicts := sightOf(by.Peer).conflicts; len(conflicts) > 0 || undone.LeftAloneCount > 0 {
					t.Errorf("it lists %v, and leaves the conflicts %v", undone.LeftAlone, conflicts)
				}
				by.reverts(undone.Root)
				by.Shows("", after)
			})
		}
	}
}

func TestHandIn_RedoneImportsCountAsTheyDid(t *testing.T) {
	t.Parallel()
	skua := hand{NewFleet(t, 1, 4).Join("boat")}
	since := skua.MustSync().Root
	skua.imports(DocA(`"x":1`))
	skua.imports(DocA(`"x":2`))
	skua.reverts(skua.revertsAll(skua, since).Root)
	skua.imports(DocA(`"x":1`))
	skua.Shows("", []string{DocA(`"x":1`) + "\n"})
}

func TestHandIn_MoveOfARenamedHaulIsUndone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, tern := hand{f.Join("boat")}, hand{f.Stations[0]}
	in := func(id, haul, station string) string {
		return fmt.Sprintf(`{"occurrenceID":%q,"eventID":%q,"parentEventID":%q}`, id, haul, station)
	}
	tern.imports(in("a", "H1", "S1"), in("b", "H1", "S1"))
	since := skua.MustSync().Root
	skua.MustCommit(SetA(`"parentEventID":"S2"`), `{"op":"patch","id":"b","set":{"parentEventID":"S2"}}`)
	skua.MustSync()
	tern.MustCommit(SetA(`"eventID":"H2"`), `{"op":"patch","id":"b","set":{"eventID":"H2"}}`)
	tern.MustSync()
	skua.MustSync()
	skua.MustCommit(`{"op":"put","doc":` + in("c", "H2", "S2") + `}`)
	skua.MustSync()
	r, docs := tern.revertsAll(skua, since), sightOf(tern.Peer).docs
	if r.LeftAloneCount > 0 || len(docs) != 2 || string(docs["a"]["parentEventID"])+string(docs["b"]["eventID"]) != `"S1""H2"` {
		t.Errorf("it lists %v, and leaves %s", r.LeftAlone, docs)
	}
}

func TestRescue_NamesTheRevertOfAHandIn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, tern, station := hand{f.Join("boat")}, hand{f.Join("boat")}, hand{f.Stations[0]}
	since := station.MustSync().Root
	skua.MustCommit(PutA(`"x":1`))
	skua.MustCommit(SetA(`"x":2`))
	Must(tern.Commit(Patient, skua.pendingEdits(), CommitOptions{}))
	tern.MustCommit(Put(1))
	tern.MustSync()
	undone := station.revertsAll(tern, since).Root
	if _, err := station.Commit(Patient, skua.pendingEdits(), CommitOptions{}); err == nil || !strings.HasSuffix(err.Error(), "sync, and revert "+undone) {
		t.Errorf("the file again gives %v", err)
	}
	station.reverts(undone)
	if r := Must(station.Commit(Patient, skua.pendingEdits(), CommitOptions{})); len(r.UndoneBy) > 0 || !station.Has("a") {
		t.Errorf("after the redo it gives %+v", r)
	}
}

func TestRevert_OfOwnImportFreesRowsThatWereGoneAlready(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, station := hand{f.Join("boat")}, hand{f.Stations[0]}
	root := skua.imports(DocA(`"x":1`)).Root
	skua.MustSync()
	station.reverts(root)
	station.MustSync()
	skua.MustSync()
	skua.reverts(root)
	skua.imports(DocA(`"x":1`))
	skua.Shows("", []string{DocA(`"x":1`) + "\n"})
}

func TestRescue_OfOwnImportsIsUndone(t *testing.T) {
	t.Parallel()
	skua := hand{NewFleet(t, 1, 4).Join("boat")}
	skua.MustCommit(Put(1))
	skua.MustSync()
	want, restore := skua.All(""), skua.BackUp()
	skua.imports(DocA(`"x":1`))
	skua.imports(DocA(`"x":2`))
	file := skua.pendingEdits()
	restore()
	skua.Restart()
	skua.reverts(Must(skua.Commit(Patient, file, CommitOptions{})).Root)
	if skua.Shows("", want); skua.imports(DocA(`"x":2`)).Unchanged > 0 || !skua.Has("a") {
		t.Error("the last file doesn't count again")
	}
}

func TestRescue_OnACollectedRootIsUndone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, skua := hand{f.Stations[0]}, hand{f.Join("boat")}
	skua.MustCommit(Put(1000), Patch(2, `"count":1`))
	skua.MustCommit(Remove(1), Patch(2, `"count":2`))
	station.Rewrite(1, 1)
	station.MustSync()
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	want := station.All("")
	root := Must(station.Commit(Patient, skua.pendingEdits(), CommitOptions{})).Root
	station.MustSync()
	station.reverts(root)
	station.Shows("", want)
}

func TestHandIn_UndoTellsOfBreaches(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, skua := hand{f.Stations[0]}, hand{f.Join("boat")}
	station.MustCommit(PutA(`"sex":"m"`))
	Must(station.SetRules(Patient, "values: {sex: [male, female]}\n"))
	station.MustSync()
	since := skua.MustSync().Root
	skua.MustCommit(SetA(`"sex":"male"`))
	skua.MustCommit(Put(1))
	skua.MustSync()
	if r := station.revertsAll(skua, since); r.Breaches == nil || r.Breaches.Count != 1 {
		t.Errorf("the breaches are %+v", r.Breaches)
	}
}

func TestRescue_IsUndoneToTheHeadThatItWasMadeOn(t *testing.T) {
	skua, tern := twoBoats(t, PutA(`"x":2`)+"\n"+Put(1))
	skua.MustCommit(SetA(`"x":5`))
	skua.MustCommit(PutA(`"x":3`))
	tern.MustCommit(deleteA)
	want := tern.All("")
	tern.reverts(Must(tern.Commit(Patient, skua.pendingEdits(), CommitOptions{})).Root)
	tern.Shows("", want)
}
