package flight

import (
	"context"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A settledHost has a tip with some runs, each of which is its writer's only one.
type settledHost struct {
	Host
	runs []history.Info
}

func (settledHost) HoldTop(context.Context, history.Root, member.ID) error         { return nil }
func (settledHost) HoldBasesOf(context.Context, []history.Info, ...[32]byte) error { return nil }

func (h settledHost) RunsBeyond(_ context.Context, _, _ history.Root, had ...history.Tip) ([]history.Info, error) {
	return slices.DeleteFunc(slices.Clone(h.runs), func(r history.Info) bool { return slices.Contains(had, r.LastTip()) }), nil
}

func TestAnEpochThatMustHoldTheTipFetchesOnlyWhatItsOffersCannotGive(t *testing.T) {
	store := sure(chunk.Open(t.TempDir(), chunk.Options{}))
	defer store.Close()
	base := history.NewRoot(8, chunk.Hash{}, chunk.Hash{})
	if err := store.PutFrame(chunk.Raw(base.Chunk())); err != nil {
		t.Fatal(err)
	}
	empty := history.Settled(base.Hash)
	offered, unknown := firstRun(1, "offered", empty), firstRun(2, "unknown", empty)
	onUnknown := firstRun(3, "offered, but on the unknown one", empty.With(unknown.LastTip()))
	host := settledHost{runs: []history.Info{offered, unknown, onUnknown}}
	f := &flight{Runner: &Runner{host: host, ancestry: history.NewAncestry(store, store, emptyLibrary{})}}

	runs, err := f.runsToHold(t.Context(), epoch.Plan{Base: base, Holding: &base}, []history.Part{offered.Whole(), onUnknown.Whole()})
	if err != nil || len(runs) != 2 || runs[0].Hash != unknown.Hash || runs[1].Hash != onUnknown.Hash {
		t.Errorf("it fetches %d runs: %v; want the unknown one, and the one that builds on it", len(runs), err)
	}
}
