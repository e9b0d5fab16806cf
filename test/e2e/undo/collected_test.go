package undo_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// A boat that still retains a root makes it worth asking for, although that boat may have none of its records.
func TestAWriteThatReadsACollectedRootEndsOnceAllHaveDeniedItsRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, boat := f.Stations[0], f.Join("boat")
	f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "a boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	patched := station.MustCommit(Patch(1, `"count":1`))
	station.Rewrite(200, 1)
	boat.MustSync()
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })

	ctx, cancel := context.WithTimeout(WithTimeout(Patient, time.Hour), time.Minute)
	defer cancel()
	for _, p := range []*TestPeer{station, boat} {
		expect := func(command string, err, want error) {
			if !errors.Is(err, want) || ctx.Err() != nil {
				t.Errorf("a %s's %s ended with: %v", p.Core().Self.Role(), command, err)
			}
		}
		_, err := p.Revert(ctx, RevertOptions{Root: patched})
		expect("revert", err, ErrCollected)
		_, err = p.Delete(ctx, Selection{Filter: West, Parent: f.Loaded})
		expect("delete", err, ErrCollected)
		row := fmt.Sprintf(`{"occurrenceID":%q,"count":2}`, IDOf(1))
		_, err = p.Import(ctx, strings.NewReader(row), ImportOptions{Update: true, Parent: f.Loaded})
		expect("update from a sheet", err, ErrCollected)
		_, err = p.Commit(ctx, strings.NewReader(Patch(1, `"count":3`)), CommitOptions{Parent: f.Loaded})
		expect("patch", err, nil) // which is checked against the head
	}
}
