package undo_test

import (
	"errors"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// upgradedAtSea returns a boat that has deleted a corrected row of its kept area as folder version 8 did, and has then
// been upgraded. The station has patched that record.
func upgradedAtSea(t *testing.T) trip {
	v := correctedAtSea(t, false, `"x":0,"decimalLongitude":1,"decimalLatitude":1`)
	db := v.Core().DB
	var origins []record.Dot
	Must(db.Views.Get(aboard, db.Head(), "a")).Sources(func(s record.Source) { origins = append(origins, s.Origin) })
	Must(db.Write(aboard, head.Command{Parent: db.Head(), Edits: func(add func(record.Edit) error) error {
		return add(record.Edit{Op: record.Delete, ID: []byte("a")}.Within(record.ScopeOf(origins...)))
	}}))
	var b chunk.Batch
	b.Delete("migrated")
	Check(t, db.Store().Apply(&b))
	v.Restart()
	return v
}

func TestUpgradeAtSea_OneRootHasOneAnswer(t *testing.T) {
	v := upgradedAtSea(t)
	atSea, err := v.Ask(Hasty, Query{Filter: West})
	v.fleet.CutOff(false)
	inPort := Must(v.Ask(Patient, Query{Filter: West}))
	v.MustSync()
	settled := v.inTheWest()
	if len(settled) != len(v.west)+1 || !slices.Equal(inPort, settled) || !errors.Is(err, ErrUnreachable) && !slices.Equal(atSea, settled) {
		t.Errorf("it has %d records at sea (%v), %d in port and %d once settled", len(atSea), err, len(inPort), len(settled))
	}
	if seen := sightOf(v.Peer); !seen.inConflict("a", "_deleted") {
		t.Errorf("the conflicts are %v", seen.conflicts)
	}
}

func TestKnownBugAnOldDeleteEndsKeptQueriesAtSea(t *testing.T) {
	knownbug.Expect(t, "the kept query gives", func(t *testing.T) {
		if _, err := upgradedAtSea(t).Ask(Hasty, Query{Filter: West}); err != nil {
			t.Errorf("the kept query gives %v", err)
		}
	})
}
