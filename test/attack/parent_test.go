package attack

import (
	"errors"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestNoReaderBelievesTheTreeOfACommitsParent(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, r := f.stations[0], f.join("boat"), f.rogue("boat").attend()
	commit := func(line string) { must(boat.Commit(patient, strings.NewReader(line), tidewater.CommitOptions{})) }
	parse := func(line string) record.Edit { return must(new(record.Parser).Edit([]byte(line))).Clone() }
	commit(`{"op":"put","doc":{"occurrenceID":"cod","n":1,"m":1}}`)
	commit(`{"op":"patch","id":"cod","set":{"n":2}}`)
	boat.sync(station)

	planted := must(record.Apply(nil, nil, parse(`{"op":"put","doc":{"occurrenceID":"cod","n":"planted","m":"planted","k":"planted"}}`), record.Commit{Dot: record.Dot{Seq: 1}}, nil))
	segment := must(prolly.BuildSegment(patient, r.Store, r.Store, prolly.RangeSpan('d'), nil, prolly.Changes([]prolly.Change{{Key: []byte("dcod"), Value: planted}, {Key: []byte("dghost"), Value: planted}})))
	tree := must(prolly.EditTop(patient, r.Store, r.Store, chunk.Hash{}, []prolly.Subtree{segment}))
	parent := r.keep(history.NewRoot(segmentBits, tree, must(r.call(station, r.empty)).Root.Log))
	run := r.sign(history.Run{Nonce: newNonce(), First: 1, Parent: parent}, []record.Edit{parse(`{"op":"patch","id":"cod","set":{"n":666,"m":666}}`)})
	must(r.call(station, r.empty, run))
	commit(`{"op":"patch","id":"cod","set":{"m":3}}`) // meanwhile
	boat.sync(station)
	station.sync(station)

	if h, err := station.History(patient, "cod", ""); err != nil || len(h.Changes) != 4 || h.Truncated {
		t.Errorf("history lists %d of 4 edits: %v", len(h.Changes), err)
	}
	var out strings.Builder
	check(t, station.ExplainConflicts(patient, tidewater.ConflictQuery{Before: 1}, &out))
	if !strings.Contains(out.String(), `"before":1`) {
		t.Errorf("the conflict is %s", &out)
	}
	if got := string(must(station.Get(patient, "cod", run.Tip.String())).Doc); strings.Contains(got, "planted") {
		t.Errorf("at the commit's root, the record is %s", got)
	}
	if _, err := station.Commit(patient, strings.NewReader(`{"op":"patch","id":"ghost"}`), tidewater.CommitOptions{Parent: run.Tip.String()}); !errors.Is(err, tidewater.ErrBadInput) {
		t.Errorf("patching a record that only the false tree has gives %v", err)
	}
	must(station.Revert(patient, tidewater.RevertOptions{Root: run.Tip.String(), Anyway: true})) // the commit has no header
	if got := string(must(station.Get(patient, "cod", "")).Doc); !strings.Contains(got, `"n":2`) {
		t.Errorf("after the revert, the record is %s", got)
	}
}
