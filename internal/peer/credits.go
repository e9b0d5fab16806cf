package peer

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// creditTimeout is how long an answer at sea waits for its credits before it says that they are incomplete.
const creditTimeout = 3 * time.Second

// keptCreditsTimeout is how long a sync waits for the credits of what is kept. It outlasts a silent station.
const keptCreditsTimeout = 10 * time.Second

// CreditFinder returns what finds the credits of a version's records, and the context to do that under.
func (p *Peer) CreditFinder(ctx context.Context, v history.Version) (context.Context, credit.Finder) {
	if !p.Online() {
		ctx = op.Within(ctx, creditTimeout)
	}
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	reader := p.DB.Merger().Reader
	return ctx, credit.Finder{Reader: reader, FindRuns: p.DB.FindRuns, Past: history.NewPast(ctx, reader, v)}
}

// NoteKeptCredits does for the head what Keep does. It reads only what is aboard, and fetches only credits that are new.
// After an automatic sync it does nothing if it has had them all at that settled root.
func (p *Peer) NoteKeptCredits(ctx context.Context, automatic bool) {
	kept, _ := p.DB.Kept()
	if len(kept) == 0 || p.IsStation() {
		return
	}
	head, release, err := p.DB.ResolveToRead(ctx, "")
	defer release()
	if done := p.Syncer.Credited.Load(); err != nil || automatic && done != nil && slices.Equal(*done, head.Version.Bases) {
		return
	}
	tally := credit.Tally{}
	for _, k := range kept {
		_, _ = p.DB.Query(atlas.Offline(ctx), head.Version, atlas.Query{Filter: k.Filter}, func(_ []byte, s record.State) error { tally.Add(s); return nil })
	}
	ctx, finder := p.CreditFinder(op.Within(ctx, keptCreditsTimeout), head.Version)
	if err := finder.Note(ctx, tally); err == nil {
		p.Syncer.Credited.Store(&head.Version.Bases)
	} else if !automatic {
		p.Log.Warn("kept records can't be exported to a file at sea; sync again before you sail", "error", err)
	}
}
