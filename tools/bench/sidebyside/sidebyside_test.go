//go:build linux

package sidebyside

import (
	"bytes"
	"testing"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

func newWave(t *testing.T, records int64, plans ...survey.Plan) (*survey.World, *oracle.Wave) {
	t.Helper()
	world, err := survey.New(survey.Config{Seed: 1, Profile: survey.Scattered, Records: records})
	if err != nil {
		t.Fatal(err)
	}
	wave, err := oracle.NewLedger(world).Begin(plans)
	if err != nil {
		t.Fatal(err)
	}
	return world, wave
}

// Dolt would have less to do if its rows left something out.
func TestRowsHoldWholeRecords(t *testing.T) {
	const records = 20_000 // enough for each kind of bad position and date
	world, wave := newWave(t, records)
	var rows, ndjson bytes.Buffer
	if err := writeRows(&rows, world, records, func(i int) survey.Record { return world.Record(int64(i)) }); err != nil {
		t.Fatal(err)
	}
	if err := rowsToNDJSON(&ndjson, &rows); err != nil {
		t.Fatal(err)
	}
	if _, err := wave.Check(wave.All(), survey.Filter{}, &ndjson); err != nil {
		t.Fatal(err)
	}
}

func TestTheCheckPassesAMergeButNotOneSide(t *testing.T) {
	plan := survey.Plan{Edits: 100, Corrections: 50}
	world, wave := newWave(t, 2000, plan, plan)
	b := &bench{Rig: &fleet.Rig{World: world, Dir: t.TempDir()}}
	var err error
	if b.Binary, err = fleet.Build(t.Context(), b.Dir); err != nil {
		t.Fatal(err)
	}
	ours := &tidewater{bench: b}
	if _, err := b.measure(t.Context(), ours, wave); err != nil {
		t.Fatal(err)
	}
	ours.merged = ours.first
	if err := b.checkMerged(t.Context(), ours, wave); err == nil {
		t.Fatal("a root without the second side passed for the merge")
	}
}
