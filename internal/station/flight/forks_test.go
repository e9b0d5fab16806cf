package flight

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/custody/transfer"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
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

// The calls of the original and of its clone come in one small epoch.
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
	f := &flight{Runner: &Runner{custody: &custody.Custodian{Copier: new(transfer.Copier)}, store: store, merger: settle.Merger{Reader: fetch.Reader{Store: store}},
		ancestry: history.NewAncestry(store, store, emptyLibrary{}), log: slog.New(slog.DiscardHandler)}}
	empty := history.Settled(base.Hash)
	branch := firstRun(1, "clone", empty)
	onBranch := empty.With(branch.LastTip())
	offers := []epoch.Offer{
		{Runs: []history.Info{firstRun(1, "original", empty)}},
		{Runs: []history.Info{branch, firstRun(2, "the clone's next writer", onBranch)}},
		{Runs: []history.Info{branch, firstRun(3, "a boat that met the clone", onBranch)}},
		{Runs: []history.Info{firstRun(4, "bystander", empty)}},
	}

	p, err := f.choose(t.Context(), epoch.Plan{Base: base, Offers: offers})
	if err != nil {
		t.Fatal(err)
	}
	if p.Plan.Repair != nil || len(p.Plan.Parts) != 1 || !p.Verdicts[3].Used || p.Verdicts[3].PutOff || len(p.Verdicts[3].Held) != 1 {
		t.Errorf("the small lane takes %d runs, with the repair %+v; want only the bystander's", len(p.Plan.Parts), p.Plan.Repair)
	}
	for i, v := range p.Verdicts[:3] {
		if !v.PutOff || v.Used || len(v.Held) > 0 {
			t.Errorf("offer %d is not put off whole: %+v", i, v)
		}
	}
	if p, err = f.choose(t.Context(), epoch.Plan{Base: base, Offers: offers, Thorough: true}); err != nil || len(p.Plan.Parts) != 5 || p.Plan.Repair == nil {
		t.Fatalf("the large lane takes %d runs, with the repair %+v: %v; want all 5", len(p.Plan.Parts), p.Plan.Repair, err)
	}
	for i, v := range p.Verdicts {
		if !v.Used || len(v.Held) != len(offers[i].Runs) {
			t.Errorf("the large lane does not take all of offer %d: %+v", i, v)
		}
	}
}
