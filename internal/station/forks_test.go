package station

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/record"
)

// emptyLibrary is that of an atlas in which nothing is settled.
type emptyLibrary struct{}

var errNothingSettled = errors.New("nothing is settled")

func (emptyLibrary) Describe(context.Context, []history.Stretch) ([]history.Info, error) {
	return nil, errNothingSettled
}

func (emptyLibrary) Shelve(context.Context, []history.Info) error { return errNothingSettled }

func (emptyLibrary) Hashes(context.Context, history.Info) ([]chunk.Hash, error) {
	return nil, errNothingSettled
}

// firstRun describes a run of a writer's first commit alone.
func firstRun(writer byte, name string, parent history.Version) history.Info {
	run := history.Info{Hash: chunk.Sum([]byte("run " + name)), Writer: record.Writer{writer}, First: 1, Parent: parent}
	run.Append(history.Commit{}, chunk.Sum([]byte(name)))
	return run
}

// The main lane applies the original's branch again, to a root from the side lane, just as the clone's call comes.
func TestACommitIsPostponedWithTheBranchThatItBuildsOn(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	base := history.NewRoot(8, chunk.Hash{}, chunk.Hash{})
	if err := store.PutFrame(chunk.Raw(base.Chunk())); err != nil {
		t.Fatal(err)
	}
	s := &Station{kin: history.NewKin(store, store, emptyLibrary{})}
	empty := history.Settled(base.Hash)
	branch := firstRun(1, "clone", empty)
	onBranch := empty.With(branch.LastTip())
	original := &offer{Runs: []history.Info{firstRun(1, "original", empty)}}
	clone := &offer{Runs: []history.Info{branch, firstRun(2, "the clone's next writer", onBranch)}}
	carrier := &offer{Runs: []history.Info{branch, firstRun(3, "a boat that met the clone", onBranch)}}
	bystander := &offer{Runs: []history.Info{firstRun(4, "bystander", empty)}}
	all := []*offer{clone, carrier, bystander, original}

	c, err := s.choose(t.Context(), base, all, all[:3])
	if err != nil {
		t.Fatal(err)
	}
	if c.Repair != nil || len(c.Parts) != 2 || !slices.Contains(c.used, original) || !slices.Contains(c.used, bystander) {
		t.Errorf("the main lane takes %d runs, with the repair %+v; want only the original's and the bystander's", len(c.Parts), c.Repair)
	}
	if !slices.Equal(c.postponed, []*offer{clone, carrier}) {
		t.Errorf("%d offers are postponed; want the clone's and the carrier's", len(c.postponed))
	}
	if c, err = s.choose(t.Context(), base, all, nil); err != nil || len(c.Parts) != 5 {
		t.Errorf("the side lane takes %d runs, with the repair %+v: %v; want all 5", len(c.Parts), c.Repair, err)
	}
}
