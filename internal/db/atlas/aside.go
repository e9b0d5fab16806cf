package atlas

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Another member's commits are shut out once this peer knows that their author is revoked, or a station has refused
// them. They may be nowhere else, so they are set aside: kept, but neither read, built on, nor passed on. A rescue can
// adopt them. Whatever a current member's commit builds on stays with that commit, pending or carried, as it could
// otherwise never settle. Each change to what is aboard sorts all of it anew, so the order of arrival doesn't matter.

// authorOf returns the member who signed a run in the store, or the zero Member if that can't be read.
func (db *DB) authorOf(ctx context.Context, info history.Info) member.Member {
	c, err := chunk.GetOne(ctx, db.store, info.Hash)
	if err != nil {
		return member.Member{}
	}
	run, err := history.ParseRun(c)
	if err != nil {
		return member.Member{}
	}
	return member.Claimed(run.Credential)
}

func (db *DB) isSelf(m member.Member) bool {
	return db.cfg.Signer != nil && m.ID == db.cfg.Signer.PublicKey()
}

// IsRevoked reports whether a run aboard is that of another member, whom this peer knows to be revoked.
func (db *DB) IsRevoked(ctx context.Context, run history.Info) bool {
	if db.cfg.Revoked == nil {
		return false
	}
	author := db.authorOf(ctx, run)
	return !author.ID.IsZero() && !db.isSelf(author) && db.cfg.Revoked(author)
}

// shutOut says of the writer of each part whether it is revoked, or among the refused.
func (db *DB) shutOut(ctx context.Context, parts []history.Part, refused []record.Writer) map[record.Writer]bool {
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
func (db *DB) sorted(ctx context.Context, s state, open *openRun, refused []record.Writer) (state, error) {
	ctx = Offline(ctx)
	was := Holdings{Head: s.Head, Carried: s.Carried}
	pending, aboard, err := db.aboard(ctx, was, open)
	if err != nil {
		return s, err
	}
	out := db.shutOut(ctx, aboard, refused)
	isOut := func(t history.Tip) bool { return out[t.Writer] }
	leaving := slices.DeleteFunc(was.Tips(), func(t history.Tip) bool { return !isOut(t) })
	if len(leaving)+len(s.Aside) == 0 {
		return s, nil
	}
	aside, err := db.asideParts(ctx, s)
	if err != nil {
		return s, err
	}
	s.Head.Tips = slices.DeleteFunc(slices.Clone(s.Head.Tips), isOut)
	s.Head = s.Head.With(builtOn(pending, pending, out)...)
	carried := slices.DeleteFunc(slices.Clone(s.Carried), isOut)
	s.Carried = db.outermost(s.Head, append(carried, builtOn(aboard, slices.Concat(aboard, aside), out)...))
	s.Aside = history.WithoutTips(db.outermost(s.Head, slices.Concat(s.Carried, s.Aside, leaving)), s.Carried)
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

// asideParts returns the commits that are set aside, each once.
func (db *DB) asideParts(ctx context.Context, s state) (aside []history.Part, err error) {
	if len(s.Aside) == 0 {
		return nil, nil
	}
	base := db.Empty() // for want of its own: see aboard
	if !db.LacksBase(ctx, Holdings{Head: s.Head, Carried: s.Aside}) {
		if base, err = history.LoadRoot(ctx, db.reader, s.Head.Bases[0]); err != nil {
			return nil, err
		}
	}
	ledger, aboard := history.NewLedger(ctx, db.reader, base), byWriter(slices.Concat(s.Head.Tips, s.Carried))
	listed := map[chunk.Hash]bool{}
	for _, tip := range s.Aside {
		parts, err := db.carriedParts(ctx, ledger, tip, nil)
		if err != nil {
			return nil, err
		}
		var held uint64
		for _, t := range aboard[tip.Writer] {
			if leads, _ := db.leadsTo(t, tip, nil); leads {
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
func (db *DB) SetAside(ctx context.Context, refused ...record.Writer) (own []record.Writer, err error) {
	_, parts, err := db.Outgoing(ctx)
	if err != nil {
		return nil, err
	}
	runs := history.ByWriter(history.RunsOf(parts))
	var others []record.Writer
	for _, w := range refused {
		if len(runs[w]) > 0 && db.isSelf(db.authorOf(ctx, runs[w][0])) {
			own = append(own, w)
		} else {
			others = append(others, w)
		}
	}
	return own, db.Update(ctx, func(ctx context.Context, tx *Tx) error { return tx.SetAside(ctx, others...) }, nil)
}

// SetAside is [DB.SetAside] for other members' writers. It comes before the commits that the transaction writes.
func (tx *Tx) SetAside(ctx context.Context, refused ...record.Writer) (err error) {
	tx.next, err = tx.db.sorted(ctx, tx.next, nil, refused)
	return err
}

// IsAside reports whether all of a run is set aside.
func (db *DB) IsAside(ctx context.Context, run history.Info) bool {
	s, _ := db.snapshot()
	s.Aside = slices.DeleteFunc(slices.Clone(s.Aside), func(t history.Tip) bool { return t.Writer != run.Writer })
	parts, _ := db.asideParts(ctx, s)
	return slices.ContainsFunc(parts, func(p history.Part) bool { return p.Hash == run.Hash && p.From == p.First })
}

// KeepAside sets aside commits that have left the head with its base.
func (tx *Tx) KeepAside(tips []history.Tip) {
	tx.next.Aside = tx.db.outermost(tx.next.Head, slices.Concat(tx.next.Aside, tips))
}

// HeadWithoutRevoked returns the head as SetAside would leave it.
func (db *DB) HeadWithoutRevoked(ctx context.Context) (history.Version, error) {
	s, open := db.snapshot()
	s, err := db.sorted(ctx, s, open, nil)
	return s.Head, err
}

// ForgetAside lets go of commits that were set aside, once a settled root holds all their edits.
func (db *DB) ForgetAside(ctx context.Context, tips []history.Tip) error {
	return db.Update(ctx, func(_ context.Context, tx *Tx) error {
		tx.next.Aside = history.WithoutTips(tx.next.Aside, tips)
		return nil
	}, nil)
}

// CarryOnly is ForgetAside for the carried commits that are not left. It does nothing if those are no longer as they were.
func (db *DB) CarryOnly(ctx context.Context, left, were []history.Tip) error {
	return db.Update(ctx, func(_ context.Context, tx *Tx) error {
		if slices.Equal(tx.next.Carried, were) {
			tx.next.Carried = left
		}
		return nil
	}, nil)
}
