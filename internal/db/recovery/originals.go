package recovery

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// takeOriginals puts a journal's own commits in the place of their copies, if the shore has a lost one and the copies
// have never left. Were both to settle, an edit that had seen only one of the two would leave the other's values standing.
func takeOriginals(ctx context.Context, db *atlas.DB, g journalGap, newest func() (chunk.Hash, error)) error {
	_, parts, err := db.Commits.Outgoing(ctx)
	if err != nil || !g.copiesAreUnsent(db, parts) {
		return err
	}
	root, err := newest()
	if err != nil {
		return err
	}
	settled, err := g.settledIn(ctx, db, root)
	if err != nil || settled <= g.Seen.Seq {
		return err
	}
	originals, err := g.originals(ctx, db, settled)
	if err != nil || len(originals) == 0 {
		return err
	}
	s := substitution{db: db, gap: g, last: originals[len(originals)-1]}
	if err := db.Shelve(ctx, []history.Info{*s.last.Run}); err != nil {
		return err
	}
	if err := db.PrepareParent(ctx, s.last.Parent); err != nil {
		return err
	}
	if err := updateAndHold(ctx, db, s.substitute); err != nil || !s.done {
		return err
	}
	db.Store().NoteLoss(fmt.Sprintf("the journal's %s were found ashore on %s, as a copy of this folder had sent them; "+
		"they have their first roots again, and later commits have new ones",
		describe(history.StretchTo(g.Seen.Seq, s.last.Tip())), today(db)))
	return nil
}

// copiesAreUnsent reports whether some of the parts are the journal's copies, and no other peer can have those.
func (g journalGap) copiesAreUnsent(db *atlas.DB, parts []history.Part) bool {
	copies := slices.DeleteFunc(history.RunsOf(parts), func(run history.Info) bool { return !g.hasCopies(run) })
	return len(copies) > 0 && !slices.ContainsFunc(copies, func(run history.Info) bool { return !db.Commits.IsUnsent(run.Writer, run.First) })
}

// A substitution is the transaction that takes the copies out of the head, and replays what was built on them.
// Their runs stay listed, so that the roots which commands have printed can still be read here.
type substitution struct {
	db   *atlas.DB
	gap  journalGap
	last core.Logged // of the originals
	done bool
}

func (s *substitution) substitute(ctx context.Context, tx *head.Tx) ([]history.Info, error) {
	was, g := tx.Holdings(), s.gap
	parts, err := s.db.Commits.PartsOf(ctx, was)
	if s.done = g.copiesAreUnsent(s.db, parts); err != nil || !s.done { // another boat may have fetched them meanwhile
		return nil, err
	}
	split := g.strandCopies(parts)
	sound := history.Version{Bases: was.Head.Bases, Tips: split.soundTips(was.Head.Tips)}
	tx.SetHoldings(head.Holdings{Head: sound, Carried: split.soundTips(was.Carried)})
	if !history.NewPast(ctx, s.db.Reader(), sound).Has(s.last.Dot) { // a station's head follows the shore by itself
		if err := tx.Join(ctx, s.last.Version()); err != nil {
			return nil, err
		}
	}
	g.Seen = s.last.Tip()
	g.save(tx.Batch)
	return s.replay(ctx, tx, split.stranded, was)
}

// replay copies what the originals lack of some parts, so that it follows them.
func (s *substitution) replay(ctx context.Context, tx *head.Tx, parts []history.Part, was head.Holdings) ([]history.Info, error) {
	script := NewScript(s.db.Config().Space)
	defer script.Close()
	if err := script.addParts(ctx, s.db, parts, nil); err != nil {
		return nil, err
	}
	isLater := func(c scripted) bool {
		return c.Origin().Writer == s.last.Dot.Writer && c.Origin().Seq > s.last.Dot.Seq
	}
	if i := slices.IndexFunc(script.commits, isLater); i >= 0 {
		script.widenParent(i, s.last.Version())
	}
	return replayAboard(ctx, s.db, tx, script, was)
}

// strandCopies sorts parts as if the journal's copies were stranded, with all that builds on them.
func (g journalGap) strandCopies(parts []history.Part) *damageReport {
	r := &damageReport{sound: map[record.Writer]history.Tip{}}
	for _, p := range history.PastFirst(parts) {
		if !r.lacks(p.EndTip()) && (g.hasCopies(p.Info) || slices.ContainsFunc(p.Parent.Tips, r.lacks)) {
			r.sound[p.Writer] = p.PrevTip()
		}
		if r.lacks(p.EndTip()) {
			r.stranded = append(r.stranded, p)
		}
	}
	return r
}
