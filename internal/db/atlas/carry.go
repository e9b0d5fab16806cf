package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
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
func (db *DB) Holdings() Holdings {
	s, _ := db.snapshot()
	return Holdings{Head: s.Head, Carried: s.Carried}
}

// LogParts returns the start of the hash of each node above the leaves of the head's log: one for about 1,000 writers.
func (db *DB) LogParts(ctx context.Context) (parts []uint64) {
	base, _ := history.LoadRoot(ctx, db.store, db.Head().Bases[0]) // what can't be read is not listed
	enter := func(s prolly.Subtree) bool {
		if s.Level == 1 && db.store.Has(s.Hash) {
			parts = append(parts, logPart(s))
		}
		return s.Level != 1 && s.Kind != prolly.Leaf
	}
	_ = prolly.Walk(ctx, db.store, history.Tree(base.Log), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	slices.Sort(parts)
	return parts
}

func logPart(s prolly.Subtree) uint64 { return binary.BigEndian.Uint64(s.Hash[:]) }

// Outgoing returns this peer's holdings, sealed, and the runs that make them up.
func (db *DB) Outgoing(ctx context.Context) (Holdings, []history.Part, error) {
	h, err := db.sealToSend(ctx)
	if err != nil {
		return h, nil, err
	}
	_, parts, err := db.aboard(ctx, h, nil)
	return h, parts, err
}

// sealedHoldings returns this peer's holdings, all of whose commits are on the shelf.
func (db *DB) sealedHoldings(ctx context.Context) (Holdings, error) {
	if _, err := db.writeMu.Take(ctx); err != nil {
		return Holdings{}, err
	}
	defer db.writeMu.Unlock()
	if db.open == nil {
		return db.Holdings(), nil
	}
	return db.Holdings(), db.seal()
}

// CarriedRuns returns the runs of sealed holdings that have no pending commit.
func (db *DB) CarriedRuns(ctx context.Context, h Holdings) (runs []chunk.Hash, err error) {
	if len(h.Carried) == 0 {
		return nil, nil
	}
	pending, all, err := db.aboard(ctx, h, nil)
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
func (db *DB) aboardOverBase(ctx context.Context, h Holdings, open *openRun) (pending, all []history.Part, err error) {
	base, err := history.LoadRoot(ctx, db.reader, h.Head.Bases[0])
	if err != nil {
		return nil, nil, err
	}
	if pending, err = db.cover(ctx, base, h.Head.Tips, open); err != nil || len(h.Carried) == 0 {
		return pending, pending, err
	}
	all, ledger := slices.Clone(pending), history.NewLedger(ctx, db.reader, base)
	for _, tip := range h.Carried {
		parts, err := db.carriedParts(ctx, ledger, tip, open)
		if err != nil {
			return nil, nil, err
		}
		all = append(all, parts...)
	}
	return pending, distinctParts(all), nil
}

// distinctParts keeps the longest part of each run.
func distinctParts(all []history.Part) []history.Part {
	slices.SortFunc(all, func(a, b history.Part) int {
		return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.First, b.First), a.Hash.Compare(b.Hash), cmp.Compare(b.To, a.To))
	})
	return slices.CompactFunc(all, func(a, b history.Part) bool { return a.Hash == b.Hash })
}

// carriedParts returns the commits aboard that lead to tip. Unless they follow on
// from the base, they start after those that were settled when it was written.
func (db *DB) carriedParts(ctx context.Context, base *history.Ledger, tip history.Tip, open *openRun) ([]history.Part, error) {
	if parts, ok, err := db.line(ctx, base, tip, open); ok || err != nil {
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
func (db *DB) Backlog(ctx context.Context, h Holdings) (b Backlog, err error) {
	s, open := db.snapshot()
	pending, all, err := db.unsettled(ctx, h, open)
	for _, p := range pending {
		b.Pending, b.PendingEdits = b.Pending+int64(p.To-p.From+1), b.PendingEdits+int64(db.editsOf(ctx, p, open))
	}
	for _, p := range all {
		b.Carried += int64(p.To - p.From + 1)
	}
	b.Carried -= b.Pending
	aside, asideErr := db.asideParts(ctx, s)
	for _, p := range aside {
		b.Aside += int64(p.To - p.From + 1)
	}
	return b, cmp.Or(err, asideErr)
}

// unsettled is aboard for a count or a name. If the head has several bases, as after an old backup was copied over a
// journal, the commits that follow the first and aren't aboard have settled in another.
func (db *DB) unsettled(ctx context.Context, h Holdings, open *openRun) (pending, all []history.Part, err error) {
	if len(h.Head.Bases) == 1 {
		return db.aboard(ctx, h, open)
	}
	if pending, all, err = db.aboardOverBase(Offline(ctx), h, open); err == nil {
		return pending, all, nil
	}
	return db.aboardByParents(ctx, h, open)
}

// editsOf counts the edits of a part, or of its whole run if that can't be read.
func (db *DB) editsOf(ctx context.Context, p history.Part, open *openRun) (edits uint64) {
	var run *history.Run
	switch {
	case p.From == p.First && p.To == p.Last:
	case open != nil && p.Hash == open.info.Hash:
		run = &open.run
	default:
		run, _ = db.LoadRun(Offline(ctx), p.Info)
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
}

// Pack sends the chunks of the commits that theirs lacks, the logs of the roots
// that those build on, and if both peers stand on one base, the prior state of
// the records that they edit.
func (db *DB) Pack(ctx context.Context, theirs Holdings, send func(chunk.Chunk) error) (Parcel, error) {
	ours, parts, err := db.Outgoing(ctx)
	if err != nil {
		return Parcel{}, err
	}
	sent := map[chunk.Hash]bool{}
	once := func(c chunk.Chunk) error {
		if sent[c.Hash] {
			return nil
		}
		sent[c.Hash] = true
		return send(c)
	}
	node := func(_ prolly.Subtree, n *prolly.Node) error { return once(n.Chunk()) }
	lacked := func(s prolly.Subtree) bool { _, held := slices.BinarySearch(theirs.Log, logPart(s)); return !held }
	parcel, damaged := Parcel{Tips: ours.Tips()}, db.LacksBase(ctx, ours) // a station has the logs anyway
	held := db.alongOurs(theirs.Tips(), parcel.Tips)
	for _, p := range parts {
		if slices.ContainsFunc(held[p.Writer], func(t history.Tip) bool { return t.Seq >= p.To && !db.partWays(t, p.EndTip(), nil) }) {
			continue
		}
		parcel.Runs = append(parcel.Runs, p.Info)
		if err := db.EachRunChunk(ctx, p.Info, once); err != nil {
			return parcel, err
		}
		for _, h := range p.Parent.Bases {
			if sent[h] || damaged || slices.Contains(theirs.Head.Bases, h) {
				continue
			}
			base, err := history.LoadRoot(ctx, db.reader, h)
			if err == nil {
				err = errors.Join(once(base.Chunk()), prolly.Walk(ctx, db.reader, history.Tree(base.Log), nil, lacked, node))
			}
			if err != nil {
				return parcel, err
			}
		}
	}
	if len(parcel.Runs) == 0 || damaged || !slices.Equal(ours.Head.Bases, theirs.Head.Bases) {
		return parcel, nil
	}
	v, err := db.view(ctx, ours.Head)
	if err != nil {
		return parcel, err
	}
	defer v.close()
	err = v.eachPrior(op.WithTimeout(ctx, SeaTimeout), func(places prolly.Keys) error {
		list, err := db.putPins(places)
		parcel.Pins = append(parcel.Pins, list.Hash)
		return errors.Join(err, once(list), db.walkHeld(ctx, v.base, index.Selection{Keys: places}, node))
	})
	if errors.Is(err, op.ErrUnreachable) {
		return parcel, nil // the other boat can still carry what it can't read
	}
	return parcel, err
}

// alongOurs returns, by writer, those of another peer's tips that may be on one branch with one of ours.
func (db *DB) alongOurs(theirs, ours []history.Tip) map[record.Writer][]history.Tip {
	own, along := byWriter(ours), map[record.Writer][]history.Tip{}
	for _, t := range theirs {
		if slices.ContainsFunc(own[t.Writer], func(o history.Tip) bool { return !db.partWays(t, o, nil) }) {
			along[t.Writer] = append(along[t.Writer], t)
		}
	}
	return along
}

func byWriter(tips []history.Tip) map[record.Writer][]history.Tip {
	groups := map[record.Writer][]history.Tip{}
	for _, t := range tips {
		groups[t.Writer] = append(groups[t.Writer], t)
	}
	return groups
}

// EachRunChunk passes f a run's chunk, and then its blocks, to be sent to another peer.
func (db *DB) EachRunChunk(ctx context.Context, info history.Info, f func(chunk.Chunk) error) error {
	if db.noteLeaving(ctx, info); !db.cfg.Ashore && !db.holdsRun(ctx, info) {
		_, _ = db.restore(info) // or else another peer may have it
		db.noteLeaving(ctx, info)
	}
	return eachChunkOf(ctx, db.reader.Source(info.Key()), info, f)
}

func eachChunkOf(ctx context.Context, src chunk.Source, info history.Info, f func(chunk.Chunk) error) error {
	c, err := chunk.GetOne(ctx, src, info.Hash)
	if err != nil {
		return err
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return err
	}
	if err := f(c); err != nil {
		return err
	}
	for _, h := range run.Blocks {
		if c, err = chunk.GetOne(ctx, src, h); err != nil {
			return err
		}
		if err := f(c); err != nil {
			return err
		}
	}
	return nil
}
