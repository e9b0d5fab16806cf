package head

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Another member's commits are shut out once this peer knows that their author is revoked, or a station has refused
// them. They may be nowhere else, so they are set aside: kept, but neither read, built on, nor passed on. A rescue can
// adopt them. Whatever a current member's commit builds on stays with that commit, pending or carried, as it could
// otherwise never settle. Each change to what is aboard sorts all of it anew, so the order of arrival doesn't matter.

// shutOut says of the writer of each part whether it is revoked, or among the refused.
func (db *Commits) shutOut(ctx context.Context, parts []history.Part, refused []record.Writer) map[record.Writer]bool {
	out := map[record.Writer]bool{}
	for _, w := range refused {
		out[w] = true
	}
	for _, p := range parts {
		if _, judged := out[p.Writer]; !judged {
			out[p.Writer] = db.IsRevoked(ctx, p.Info)
		}
	}
	return out
}

// sorted returns a state in which just those commits are aside that are shut out, and that no other builds on.
func (db *Commits) sorted(ctx context.Context, s State, open *core.OpenRun, refused []record.Writer) (State, error) {
	ctx = core.Offline(ctx)
	was := Holdings{Head: s.Head, Carried: s.Carried}
	pending, aboard, err := db.Aboard(ctx, was, open)
	if err != nil {
		return s, err
	}
	out := db.shutOut(ctx, aboard, refused)
	isOut := func(t history.Tip) bool { return out[t.Writer] }
	leaving := slices.DeleteFunc(was.Tips(), func(t history.Tip) bool { return !isOut(t) })
	if len(leaving)+len(s.Aside) == 0 {
		return s, nil
	}
	aside, err := db.AsideParts(ctx, s)
	if err != nil {
		return s, err
	}
	s.Head.Tips = slices.DeleteFunc(slices.Clone(s.Head.Tips), isOut)
	s.Head = s.Head.With(builtOn(pending, pending, out)...)
	carried := slices.DeleteFunc(slices.Clone(s.Carried), isOut)
	s.Carried = db.Outermost(s.Head, append(carried, builtOn(aboard, slices.Concat(aboard, aside), out)...))
	s.Aside = history.WithoutTips(db.Outermost(s.Head, slices.Concat(s.Carried, s.Aside, leaving)), s.Carried)
	return s, nil
}

// builtOn returns the commits of the held parts that some builder names as a parent, unless that is itself shut out.
func builtOn(builders, held []history.Part, out map[record.Writer]bool) (needed []history.Tip) {
	stays, others := map[history.Tip]bool{}, map[record.Writer][]history.Part{}
	for _, p := range builders {
		stays[p.EndTip()] = !out[p.Writer]
	}
	for _, p := range held {
		if !stays[p.EndTip()] {
			others[p.Writer] = append(others[p.Writer], p)
		}
	}
	seen := map[history.Tip]bool{}
	for _, builder := range builders {
		for _, t := range builder.Parent.Tips {
			if out[builder.Writer] || len(others[t.Writer]) == 0 || seen[t] {
				continue
			}
			has := func(p history.Part) bool { return p.From <= t.Seq && t.Seq <= p.To && p.Agrees(t) }
			if seen[t] = true; slices.ContainsFunc(others[t.Writer], has) {
				needed = append(needed, t)
			}
		}
	}
	return needed
}

// AsideParts returns the commits that are set aside, each once.
func (db *Commits) AsideParts(ctx context.Context, s State) (aside []history.Part, err error) {
	if len(s.Aside) == 0 {
		return nil, nil
	}
	base := db.Empty() // for want of its own: see aboard
	if !db.LacksBase(ctx, Holdings{Head: s.Head, Carried: s.Aside}) {
		if base, err = history.LoadRoot(ctx, db.reader, s.Head.Bases[0]); err != nil {
			return nil, err
		}
	}
	ledger, aboard := history.NewLedger(ctx, db.reader, base), ByWriter(slices.Concat(s.Head.Tips, s.Carried))
	listed := map[chunk.Hash]bool{}
	for _, tip := range s.Aside {
		parts, err := db.PartsOver(ctx, ledger, tip, nil)
		if err != nil {
			return nil, err
		}
		var held uint64
		for _, t := range aboard[tip.Writer] {
			if leads, _ := db.LeadsToWith(t, tip, nil); leads {
				held = max(held, t.Seq)
			}
		}
		for _, p := range parts {
			if p.From = max(p.From, held+1); p.From <= p.To && !listed[p.Hash] {
				aside, listed[p.Hash] = append(aside, p), true
			}
		}
	}
	return aside, nil
}

// SetAside sets aside the commits of writers that a station has refused, and of revoked members.
// It returns those of the writers that are this member's own, whose commits stay pending.
func (db *Commits) SetAside(ctx context.Context, refused ...record.Writer) (own []record.Writer, err error) {
	_, parts, err := db.Outgoing(ctx)
	if err != nil {
		return nil, err
	}
	runs := history.ByWriter(history.RunsOf(parts))
	var others []record.Writer
	for _, w := range refused {
		if len(runs[w]) > 0 && db.IsSelf(db.AuthorOf(ctx, runs[w][0])) {
			own = append(own, w)
		} else {
			others = append(others, w)
		}
	}
	return own, db.Update(ctx, func(ctx context.Context, tx *Tx) error { return tx.SetAside(ctx, others...) }, nil)
}

// SetAside is [Commits.SetAside] for other members' writers. It comes before the commits that the transaction writes.
func (tx *Tx) SetAside(ctx context.Context, refused ...record.Writer) (err error) {
	tx.Next, err = tx.db.sorted(ctx, tx.Next, nil, refused)
	return err
}

// IsAside reports whether all of a run is set aside.
func (db *Commits) IsAside(ctx context.Context, run history.Info) bool {
	s, _ := db.State()
	s.Aside = slices.DeleteFunc(slices.Clone(s.Aside), func(t history.Tip) bool { return t.Writer != run.Writer })
	parts, _ := db.AsideParts(ctx, s)
	return slices.ContainsFunc(parts, func(p history.Part) bool { return p.Hash == run.Hash && p.From == p.First })
}

// KeepAside sets aside commits that have left the head with its base.
func (tx *Tx) KeepAside(tips []history.Tip) {
	tx.Next.Aside = tx.db.Outermost(tx.Next.Head, slices.Concat(tx.Next.Aside, tips))
}

// HeadWithoutRevoked returns the head as SetAside would leave it.
func (db *Commits) HeadWithoutRevoked(ctx context.Context) (history.Version, error) {
	s, open := db.State()
	s, err := db.sorted(ctx, s, open, nil)
	return s.Head, err
}

// ForgetAside lets go of commits that were set aside, once a settled root holds all their edits.
func (db *Commits) ForgetAside(ctx context.Context, tips []history.Tip) error {
	return db.Update(ctx, func(_ context.Context, tx *Tx) error {
		tx.Next.Aside = history.WithoutTips(tx.Next.Aside, tips)
		return nil
	}, nil)
}

// CarryOnly is ForgetAside for the carried commits that are not left. It does nothing if those are no longer as they were.
func (db *Commits) CarryOnly(ctx context.Context, left, were []history.Tip) error {
	return db.Update(ctx, func(_ context.Context, tx *Tx) error {
		if slices.Equal(tx.Next.Carried, were) {
			tx.Next.Carried = left
		}
		return nil
	}, nil)
}
