package undo_test

import (
	"bytes"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugRescuingAnEarlierVersionsPutAddsAConflict(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the conflicts are \[y=1\|null\]`, func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		lost, other, rescuer := f.Join("boat"), f.Join("boat"), f.Join("boat")
		for boat, fields := range map[*TestPeer]string{lost: `"x":1`, other: `"x":1,"y":1`} {
			db, put := boat.Core().DB, Must(new(record.Parser).Edit([]byte(PutA(fields))))
			edits := func(add func(record.Edit) error) error { return add(put) }
			Must(db.Write(Patient, atlas.Command{Parent: db.Head(), Writer: atlas.NewWriter, Edits: edits})) // with no header
		}
		var file bytes.Buffer
		Check(t, lost.PendingEdits(Patient, Filter{}, &file))
		Must(rescuer.Commit(Patient, &file, CommitOptions{}))
		other.MustSync()
		rescuer.MustSync()
		hasConflicts(t, rescuer.Peer, "")
	})
}
