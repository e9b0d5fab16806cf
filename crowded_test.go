package tidewater

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"
)

var crowd = flag.Int("crowd", 5, "how many values of a megabyte are written to one record at once")

func TestACrowdedRecordIsSettledListedAndResolved(t *testing.T) {
	f := newFleet(t, 2, 4)
	f.load(50)
	writer, reader := f.join("boat"), f.join("boat")
	parent := writer.sync().Root
	for n := range *crowd {
		edit := patch(1, fmt.Sprintf(`"photo":"%d%s"`, n, strings.Repeat("x", 1_000_000)))
		must(writer.Commit(patient, strings.NewReader(edit), CommitOptions{Parent: parent}))
	}
	var pending, settled bytes.Buffer
	check(t, writer.Conflicts(patient, "", &pending))
	if result := writer.sync(); !result.Settled || result.Conflicts == 0 {
		t.Fatalf("the sync gave %+v", result)
	}
	reader.sync()
	must(reader.Keep(patient, west))
	check(t, reader.Conflicts(patient, "", &settled))
	var conflict Conflict
	check(t, json.Unmarshal(settled.Bytes(), &conflict))
	if conflict.ID != idOf(1) || conflict.Field != "photo" || len(conflict.Values) != *crowd || !bytes.Equal(pending.Bytes(), settled.Bytes()) {
		t.Fatalf("%q has %d values in conflict, in %d bytes; pending, they were %d", conflict.Field, len(conflict.Values), settled.Len(), pending.Len())
	}
	if shown := must(reader.Get(patient, idOf(1), "")); !bytes.Contains(shown.Doc, conflict.Values[0].Value) {
		t.Error("the first value of the conflict is not the one shown")
	}
	if report := must(f.stations[1].Verify(patient, "", VerifyOptions{})); !report.OK {
		t.Fatal(report.Problems)
	}

	must(reader.Resolve(patient, Resolution{ID: idOf(1), Field: "photo", Value: json.RawMessage("0")}))
	f.cutOff(true)
	must(reader.ask(hasty, Query{Filter: west}))
	f.cutOff(false)
	reader.answers(Query{Filter: west}, f.stations[0], reader.sync().Root)
	settled.Reset()
	if check(t, reader.Conflicts(patient, "", &settled)); settled.Len() > 0 || !must(f.stations[0].Verify(patient, "", VerifyOptions{})).OK {
		t.Errorf("once resolved, it has %d bytes of conflicts, or does not verify", settled.Len())
	}
}
