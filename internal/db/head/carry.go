package head

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Holdings is what a peer has that may not be ashore yet.
type Holdings struct {
	Head    history.Version
	Carried []history.Tip
	// Log may have the result of [DB.LogParts], so that another boat need not send those.
	Log []uint64 `cbor:",omitempty"`
}

// Tips returns the last commits, pending or carried.
func (h Holdings) Tips() []history.Tip { return history.DistinctTips(h.Head.Tips, h.Carried) }

// Holdings returns what this peer has pending and carries.
func (db *Commits) Holdings() Holdings {
	s, _ := db.State()
	return Holdings{Head: s.Head, Carried: s.Carried}
}

// LogParts returns the start of the hash of each node above the leaves of the head's log: one for about 1,000 writers.
func (db *Commits) LogParts(ctx context.Context) (parts []uint64) {
	base, _ := history.LoadRoot(ctx, db.store, db.Head().Bases[0]) // what can't be read is not listed
	enter := func(s prolly.Subtree) bool {
		if s.Level == 1 && db.store.Has(s.Hash) {
			parts = append(parts, LogPart(s))
		}
		return s.Level != 1 && s.Kind != prolly.Leaf
	}
	_ = prolly.Walk(ctx, db.store, history.Tree(base.Log), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	slices.Sort(parts)
	return parts
}

func LogPart(s prolly.Subtree) uint64 { return binary.BigEndian.Uint64(s.Hash[:]) }

// Outgoing returns this peer's holdings, sealed, and the runs that make them up.
func (db *Commits) Outgoing(ctx context.Context) (Holdings, []history.Part, error) {
	h, err := db.sealToRead(ctx)
	if err != nil {
		return h, nil, err
	}
	_, parts, err := db.Aboard(ctx, h, nil)
	return h, parts, err
}

// SealedHoldings returns this peer's holdings, all of whose commits are on the shelf.
func (db *Commits) SealedHoldings(ctx context.Context) (Holdings, error) {
	if _, err := db.WriteMu.Take(ctx); err != nil {
		return Holdings{}, err
	}
	defer db.WriteMu.Unlock()
	if db.open == nil {
		return db.Holdings(), nil
	}
	return db.Holdings(), db.SealLocked()
}

// CarriedRuns returns the runs of sealed holdings that have no pending commit.
func (db *Commits) CarriedRuns(ctx context.Context, h Holdings) (runs []chunk.Hash, err error) {
	if len(h.Carried) == 0 {
		return nil, nil
	}
	pending, all, err := db.Aboard(ctx, h, nil)
	isPending := map[chunk.Hash]bool{}
	for _, p := range pending {
		isPending[p.Hash] = true
	}
	for _, p := range all {
		if !isPending[p.Hash] {
			runs = append(runs, p.Hash)
		}
	}
	return runs, err
}

// aboardOverBase is aboard, by the base's log.
func (db *Commits) aboardOverBase(ctx context.Context, h Holdings, open *core.OpenRun) (pending, all []history.Part, err error) {
	base, err := history.LoadRoot(ctx, db.reader, h.Head.Bases[0])
	if err != nil {
		return nil, nil, err
	}
	if pending, err = db.Cover(ctx, base, h.Head.Tips, open); err != nil || len(h.Carried) == 0 {
		return pending, pending, err
	}
	all, ledger := slices.Clone(pending), history.NewLedger(ctx, db.reader, base)
	for _, tip := range h.Carried {
		parts, err := db.PartsOver(ctx, ledger, tip, open)
		if err != nil {
			return nil, nil, err
		}
		all = append(all, parts...)
	}
	return pending, DistinctParts(all), nil
}

// DistinctParts keeps the longest part of each run.
func DistinctParts(all []history.Part) []history.Part {
	slices.SortFunc(all, func(a, b history.Part) int {
		return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.First, b.First), a.Hash.Compare(b.Hash), cmp.Compare(b.To, a.To))
	})
	return slices.CompactFunc(all, func(a, b history.Part) bool { return a.Hash == b.Hash })
}

// PartsOver returns the commits aboard that lead to tip. Unless they follow on
// from the base, they start after those that were settled when it was written.
func (db *Commits) PartsOver(ctx context.Context, base *history.Ledger, tip history.Tip, open *core.OpenRun) ([]history.Part, error) {
	if parts, ok, err := db.Line(ctx, base, tip, open); ok || err != nil {
		return parts, err
	}
	return db.partsSinceSettled(tip, open)
}

// Without returns h as if it had nothing of some writers.
func (h Holdings) Without(writers []record.Writer) Holdings {
	theirs := func(t history.Tip) bool { return slices.Contains(writers, t.Writer) }
	h.Head.Tips, h.Carried = slices.DeleteFunc(slices.Clone(h.Head.Tips), theirs), slices.DeleteFunc(slices.Clone(h.Carried), theirs)
	return h
}

// A Backlog counts what is not settled.
type Backlog struct{ Pending, PendingEdits, Carried, Aside int64 }

// Backlog counts the commits in h, and those that are set aside.
func (db *Commits) Backlog(ctx context.Context, h Holdings) (b Backlog, err error) {
	s, open := db.State()
	pending, all, err := db.UnsettledParts(ctx, h, open)
	for _, p := range pending {
		b.Pending, b.PendingEdits = b.Pending+int64(p.To-p.From+1), b.PendingEdits+int64(db.editsOf(ctx, p, open))
	}
	for _, p := range all {
		b.Carried += int64(p.To - p.From + 1)
	}
	b.Carried -= b.Pending
	aside, asideErr := db.AsideParts(ctx, s)
	for _, p := range aside {
		b.Aside += int64(p.To - p.From + 1)
	}
	return b, cmp.Or(err, asideErr)
}

// UnsettledParts is aboard for a count or a name. If the head has several bases, as after an old backup was copied over a
// journal, the commits that follow the first and aren't aboard have settled in another.
func (db *Commits) UnsettledParts(ctx context.Context, h Holdings, open *core.OpenRun) (pending, all []history.Part, err error) {
	if len(h.Head.Bases) == 1 {
		return db.Aboard(ctx, h, open)
	}
	if pending, all, err = db.aboardOverBase(core.Offline(ctx), h, open); err == nil {
		return pending, all, nil
	}
	return db.aboardByParents(ctx, h, open)
}

// editsOf counts the edits of a part, or of its whole run if that can't be read.
func (db *Commits) editsOf(ctx context.Context, p history.Part, open *core.OpenRun) (edits uint64) {
	var run *history.Run
	switch {
	case p.From == p.First && p.To == p.Last:
	case open != nil && p.Hash == open.Info.Hash:
		run = &open.Run
	default:
		run, _ = db.LoadRun(core.Offline(ctx), p.Info)
	}
	if run == nil {
		return p.Edits
	}
	for i, c := range run.Commits {
		if seq := run.First + uint64(i); p.From <= seq && seq <= p.To {
			edits += c.Edits
		}
	}
	return edits
}

// A Parcel is commits for another boat. Its chunks travel beside it.
type Parcel struct {
	Runs []history.Info
	Tips []history.Tip
	Pins []chunk.Hash // lists of where the edited records lie in the sender's base
	// Credits are those of the records under the edits.
	Credits []credit.Hearsay `cbor:",omitempty"`
}

// AlongOurs returns, by writer, those of another peer's tips that may be on one branch with one of ours.
func (db *Commits) AlongOurs(theirs, ours []history.Tip) map[record.Writer][]history.Tip {
	own, along := ByWriter(ours), map[record.Writer][]history.Tip{}
	for _, t := range theirs {
		if slices.ContainsFunc(own[t.Writer], func(o history.Tip) bool { return !db.PartWays(t, o, nil) }) {
			along[t.Writer] = append(along[t.Writer], t)
		}
	}
	return along
}

func ByWriter(tips []history.Tip) map[record.Writer][]history.Tip {
	groups := map[record.Writer][]history.Tip{}
	for _, t := range tips {
		groups[t.Writer] = append(groups[t.Writer], t)
	}
	return groups
}

// EachRunChunk passes f a run's chunk, and then its blocks, to be sent to another peer.
func (db *Commits) EachRunChunk(ctx context.Context, info history.Info, f func(chunk.Chunk) error) error {
	if db.noteLeaving(ctx, info); !db.cfg.Ashore && !db.HoldsRun(ctx, info) {
		_, _ = db.RestoreSpare(info) // or else another peer may have it
		db.noteLeaving(ctx, info)
	}
	return core.EachChunkOf(ctx, db.reader.Source(info.Key()), info, f)
}

// CarriedParts returns the commits aboard that lead to a carried tip.
func (db *Commits) CarriedParts(ctx context.Context, base history.Root, tip history.Tip) ([]history.Part, error) {
	_, open := db.State()
	return db.PartsOver(ctx, history.NewLedger(ctx, db.reader, base), tip, open)
}

// PartsOf returns the pending and carried commits of sealed holdings, with each run once.
func (db *Commits) PartsOf(ctx context.Context, h Holdings) ([]history.Part, error) {
	_, parts, err := db.Aboard(ctx, h, nil)
	return parts, err
}

// TakeOn carries more commits, and adds to the head those that joined has over was, an earlier head.
func (db *Commits) TakeOn(ctx context.Context, was, joined history.Version, carried []history.Tip) error {
	ctx, err := db.WriteMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.WriteMu.Unlock()
	if db.open != nil {
		if err := db.SealLocked(); err != nil {
			return err
		}
	}
	next := db.state
	if next.Head.Equal(was) {
		next.Head = joined
	} else if !joined.Equal(was) && slices.Equal(next.Head.Bases, was.Bases) {
		next.Head, _ = db.Join(core.Offline(ctx), next.Head, joined) // if that fails, they stay carried
	}
	next.Carried = db.Outermost(next.Head, slices.Concat(next.Carried, carried))
	next, _ = db.sorted(ctx, next, nil, nil) // damage must not keep out the commits that may mend it
	var b chunk.Batch
	if err := db.noteJoined(core.Offline(ctx), &b, next.Head); err != nil {
		return err
	}
	return db.SaveLocked(&b, next)
}

// InHead reports whether tip is one of a sealed head's pending commits.
func (db *Commits) InHead(head history.Version, tip history.Tip) bool {
	leads, _ := db.LeadsToWith(tip, head.Tip(tip.Writer), nil)
	return leads
}

// Outermost returns the carried tips without those that a sealed head or another of them implies.
func (db *Commits) Outermost(head history.Version, carried []history.Tip) []history.Tip {
	groups := ByWriter(carried)
	return slices.DeleteFunc(history.DistinctTips(carried), func(t history.Tip) bool {
		return db.InHead(head, t) || slices.ContainsFunc(groups[t.Writer], func(later history.Tip) bool {
			leads, _ := db.LeadsToWith(t, later, nil)
			return leads && later != t
		})
	})
}
