package undo_test

import (
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// upgradedAtSea returns a boat that has deleted a corrected row of its kept area as folder version 8 did, and has then
// been upgraded. The station has patched that record.
func upgradedAtSea(t *testing.T) (_ trip, deleted string) {
	v := correctedAtSea(t, false, `"x":0,"decimalLongitude":1,"decimalLatitude":1`)
	db := v.Core().DB
	var origins []record.Dot
	Must(db.Get(aboard, db.Head(), "a")).Sources(func(s record.Source) { origins = append(origins, s.Origin) })
	Must(db.Write(aboard, atlas.Command{Parent: db.Head(), Edits: func(add func(record.Edit) error) error {
		return add(record.Edit{Op: record.Delete, ID: []byte("a")}.Within(record.ScopeOf(origins...)))
	}}))
	deleted = Must(v.Status(Hasty)).Root
	var b chunk.Batch
	b.Delete("migrated")
	Check(t, db.Store().Apply(&b))
	v.Restart()
	return v, deleted
}

func TestUpgradeAtSea_KeptQueriesStillWork(t *testing.T) {
	v, _ := upgradedAtSea(t)
	v.has()
	v.fleet.CutOff(false)
	v.MustSync()
	if seen := sightOf(v.Peer); !seen.inConflict("a", "_deleted") {
		t.Errorf("the conflicts are %v", seen.conflicts)
	}
}

func TestUpgradeAtSea_KeptQueriesAreAsAfterTheSync(t *testing.T) {
	v, _ := upgradedAtSea(t)
	atSea := v.inTheWest()
	v.fleet.CutOff(false)
	if v.MustSync(); !slices.Equal(atSea, v.inTheWest()) {
		t.Errorf("one root has %d records, and then %d", len(atSea), len(v.inTheWest()))
	}
}

func TestUpgradeAtSea_TheDeleteIsUndoneByOneRevert(t *testing.T) {
	v, deleted := upgradedAtSea(t)
	v.fleet.CutOff(false)
	v.MustSync()
	Must(v.Revert(Patient, RevertOptions{Root: deleted, Anyway: true}))
	if got := len(v.inTheWest()); got != len(v.west)+1 || sightOf(v.Peer).inConflict("a", "_deleted") {
		t.Errorf("the west has %d records, after %d, and the conflicts are %v", got, len(v.west), sightOf(v.Peer).conflicts)
	}
}
