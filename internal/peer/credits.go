package peer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/keep"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// creditTimeout is how long an answer at sea waits for its credits before it says that they are incomplete.
const creditTimeout = 3 * time.Second

// briefTry is how long a step that a command can do without waits to get anywhere. It outlasts a silent station.
const briefTry = 10 * time.Second

// BriefAtSea shortens the wait for credits of a command that can do without them, unless it was given a timeout.
func (p *Peer) BriefAtSea(ctx context.Context) context.Context {
	if !p.Online() && op.Timeout(ctx) == 0 {
		return op.Within(ctx, creditTimeout)
	}
	return ctx
}

// CreditFinder returns what finds the credits of a version's records, and the context to do that under.
func (p *Peer) CreditFinder(ctx context.Context, v history.Version) (context.Context, credit.Finder) {
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	reader := p.DB.Merger().Reader
	return ctx, credit.Finder{Reader: reader, FindRuns: p.DB.Commits.FindRuns, Past: history.NewPast(ctx, reader, v)}
}

// NoteKeptCredits is fetchKeptCredits for a write that has moved the head's base, and is saved whatever comes of that.
func (p *Peer) NoteKeptCredits(ctx context.Context) {
	if err := p.fetchKeptCredits(op.Within(p.BriefAtSea(ctx), briefTry)); err != nil && ctx.Err() == nil {
		p.Log.Warn("kept records can't be exported to a file at sea; sync again before you sail", "error", err)
	}
}

// fetchKeptCredits does for the head what Keep does. It reads only what is aboard and has changed since it last had all
// the credits, and fetches only those that are new. It leaves their authors for atlas.Authors.Learn.
func (p *Peer) fetchKeptCredits(ctx context.Context) error {
	kept, _ := p.DB.Views.Kept()
	if len(kept) == 0 || p.IsStation() {
		return nil
	}
	head, release, err := p.DB.Roots.ResolveToRead(ctx, "")
	defer release()
	if err != nil {
		return err
	}
	if !head.Version.IsSettled() {
		_ = p.DB.Views.PlacePendingNames(ctx) // or a search by taxon says at sea that it needs them
	}
	tally := credit.Tally{}
	since, _, _ := history.ReadMeta[keep.KeptMark](p.Store, keep.MarkKey)
	var lacking error
	if !since.IsOf(kept) { // as after an upgrade, when the root may have stayed the same
		lacking = p.DB.Keeper.CompleteKept(ctx)
	}
	mark, unread := p.DB.Keeper.EachKeptSince(ctx, since, head.Version, tally.Add)
	// Another copy of the folder may have brought pending edits without the records under them.
	if errors.Is(unread, op.ErrUnreachable) && p.DB.Views.CheckPriorsAreCheap(ctx, head.Version) == nil &&
		p.DB.Views.FetchPriors(ctx, head.Version) == nil {
		mark, unread = p.DB.Keeper.EachKeptSince(ctx, since, head.Version, tally.Add)
	}
	ctx, finder := p.CreditFinder(ctx, head.Version)
	finder.Piecemeal = p.Node.Limited() || p.Node.Lag() > 0
	var b chunk.Batch
	p.wantAuthors(&b, tally)
	if err = cmp.Or(lacking, unread, finder.Note(ctx, tally)); err == nil && mark != since {
		b.Set(keep.MarkKey, history.Marshal(mark))
	}
	_ = p.Store.Apply(&b) // without the mark, the records are read again
	return err
}

func (p *Peer) wantAuthors(b *chunk.Batch, tally credit.Tally) {
	authors := atlas.NewAuthors(p.DB)
	for w, commits := range tally {
		last := record.Dot{Writer: w}
		for c := range commits {
			last.Seq = max(last.Seq, c.Seq)
		}
		authors.Want(b, last)
	}
}

// LearnKeptAuthors finds out who wrote some records that have just been kept, as the boat may sail without another sync.
// It does without those that are out of reach.
func (p *Peer) LearnKeptAuthors(ctx context.Context, tally credit.Tally) {
	if p.IsStation() || !p.Directory.HasNames() {
		return
	}
	var b chunk.Batch
	if p.wantAuthors(&b, tally); p.Store.Apply(&b) != nil || !p.Online() {
		return
	}
	for authors := atlas.NewAuthors(p.DB); authors.Learn(ctx); {
	}
	p.Directory.FetchWanted(ctx)
}
