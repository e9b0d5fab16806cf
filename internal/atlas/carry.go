package atlas

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
)

// Holdings is what a peer has that may not be ashore yet.
type Holdings struct {
	Head    history.Version
	Carried []history.Tip
}

// Tips returns each writer's last commit, pending or carried.
func (h Holdings) Tips() []history.Tip { return h.Head.With(h.Carried...).Tips }

// Holdings returns what this peer has pending and carries.
func (db *DB) Holdings() Holdings {
	s, _ := db.snapshot()
	return Holdings{Head: s.Head, Carried: s.Carried}
}

// Outgoing returns this peer's holdings, sealed, and the runs that make them up.
func (db *DB) Outgoing(ctx context.Context) (Holdings, []history.Part, error) {
	db.writeMu.Lock()
	h := db.Holdings()
	var err error
	if db.open != nil {
		err = db.seal()
	}
	db.writeMu.Unlock()
	if err != nil {
		return h, nil, err
	}
	parts, err := db.aboard(ctx, h, nil)
	return h, parts, err
}

// aboard returns the commits of h. Those before a carried commit may be
// lacking: they were settled in the base of the boat that it came from.
func (db *DB) aboard(ctx context.Context, h Holdings, open *openRun) ([]history.Part, error) {
	base, err := history.LoadRoot(ctx, db.reader, h.Head.Bases[0])
	if err != nil {
		return nil, err
	}
	parts, err := db.cover(ctx, base, h.Head.Tips, open)
	if err != nil || len(h.Carried) == 0 {
		return parts, err
	}
	parts, _, err = db.coverLocally(ctx, base, h.Tips(), open)
	return parts, err
}

// A Backlog counts what is not settled.
type Backlog struct{ Pending, PendingEdits, Carried int64 }

// Backlog counts the commits in h.
func (db *DB) Backlog(ctx context.Context, h Holdings) (b Backlog, err error) {
	_, open := db.snapshot()
	parts, err := db.aboard(ctx, h, open)
	for _, p := range parts {
		inHead := min(max(h.Head.Seq(p.Writer), p.From-1), p.To)
		b.Pending += int64(inHead - (p.From - 1))
		b.Carried += int64(p.To - inHead)
		if inHead == p.To {
			b.PendingEdits += int64(p.Edits)
		}
	}
	return b, err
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
	parcel := Parcel{Tips: ours.Tips()}
	held := history.Version{Tips: theirs.Tips()}
	for _, p := range parts {
		if held.Seq(p.Writer) >= p.To {
			continue
		}
		parcel.Runs = append(parcel.Runs, p.Info)
		if err := db.EachRunChunk(ctx, p.Info, once); err != nil {
			return parcel, err
		}
		for _, h := range p.Parent.Bases {
			if sent[h] || slices.Contains(theirs.Head.Bases, h) {
				continue
			}
			base, err := history.LoadRoot(ctx, db.reader, h)
			if err == nil {
				err = errors.Join(once(base.Chunk()), prolly.Walk(ctx, db.reader, history.Tree(base.Log), nil, nil, node))
			}
			if err != nil {
				return parcel, err
			}
		}
	}
	if len(parcel.Runs) == 0 || !slices.Equal(ours.Head.Bases, theirs.Head.Bases) {
		return parcel, nil
	}
	v, err := db.view(ctx, ours.Head)
	if err != nil {
		return parcel, err
	}
	defer v.close()
	err = v.eachPrior(op.WithTimeout(ctx, atSea), func(places prolly.Keys) error {
		list, err := db.putPins(places)
		parcel.Pins = append(parcel.Pins, list.Hash)
		return errors.Join(err, once(list), db.walkHeld(ctx, v.base, index.Selection{Keys: places}, node))
	})
	if errors.Is(err, op.ErrUnreachable) {
		return parcel, nil // the other boat can still carry what it can't read
	}
	return parcel, err
}

// EachRunChunk passes f a run's chunk, and then its blocks.
func (db *DB) EachRunChunk(ctx context.Context, info history.Info, f func(chunk.Chunk) error) error {
	src := db.reader.Source(info.Writer[:])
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

// atSea is how long a swap waits for anything that neither boat has.
const atSea = 500 * time.Millisecond

// Unpack takes a parcel whose chunks are in the store. Its commits join the
// head if they can be read over its base; the others are carried.
func (db *DB) Unpack(ctx context.Context, parcel Parcel) error {
	ctx = op.WithTimeout(ctx, atSea)
	if err := db.Shelve(ctx, parcel.Runs); err != nil {
		return err
	}
	db.keepMu.Lock()
	defer db.keepMu.Unlock()
	db.writeMu.Lock()
	defer db.writeMu.Unlock()
	next := db.state
	base, err := db.base(ctx, next.Head)
	if err != nil {
		return err
	}
	var b chunk.Batch
	pins, _, err := history.ReadNote[[]chunk.Hash](db.store, pinsKey)
	if err != nil {
		return err
	}
	b.Set(pinsKey, history.Marshal(slices.Compact(slices.SortedFunc(slices.Values(append(pins, parcel.Pins...)), chunk.Hash.Compare))))
	if err := db.store.Apply(&b); err != nil {
		return err
	}

	checked := map[chunk.Hash]error{}
	for _, tip := range slices.Concat(next.Carried, parcel.Tips) {
		parts, _, err := db.coverLocally(ctx, base, []history.Tip{tip}, db.open)
		if err != nil {
			return err
		}
		// A tip without its run is settled already, or could never be handed over.
		if len(parts) == 0 || next.Head.Seq(tip.Writer) >= tip.Seq {
			continue
		}
		if !slices.Contains(next.Carried, tip) && (db.checkTip(ctx, parts[len(parts)-1], tip) != nil || db.checkBases(ctx, parts, checked) != nil) {
			continue
		}
		if head, ok := db.readableWith(ctx, next.Head, parts[len(parts)-1].Parent.With(tip), checked); ok {
			next.Head = head
		} else {
			next.Carried = append(slices.Clip(next.Carried), tip)
		}
	}
	next.Carried = slices.DeleteFunc(history.Version{Tips: next.Carried}.With().Tips, func(t history.Tip) bool { return next.Head.Seq(t.Writer) >= t.Seq })
	return db.save(new(chunk.Batch), next)
}

// readableWith returns head joined with another peer's version, if that can be
// read offline and a station would take commits that build on it.
func (db *DB) readableWith(ctx context.Context, head, theirs history.Version, checked map[chunk.Hash]error) (history.Version, bool) {
	joined, err := history.Join(ctx, db.reader, head, theirs)
	if err != nil || !slices.Equal(joined.Bases, head.Bases) {
		return head, false
	}
	base, err := db.base(ctx, joined)
	if err != nil {
		return head, false
	}
	for _, tip := range joined.Tips {
		if slices.Contains(head.Tips, tip) {
			continue
		}
		parts, err := db.cover(ctx, base, []history.Tip{tip}, db.open)
		if err != nil || len(parts) > 0 && db.checkTip(ctx, parts[len(parts)-1], tip) != nil || db.checkBases(ctx, parts, checked) != nil {
			return head, false
		}
	}
	return joined, db.fetchPriors(ctx, joined) == nil
}

// checkTip fails unless a part ends in tip. Finding the part has compared only the start of its hash.
func (db *DB) checkTip(ctx context.Context, p history.Part, tip history.Tip) error {
	last, err := db.shop.TipOf(ctx, p)
	if err == nil && last != tip {
		err = op.BadInput("writer %s made no commit %s", tip.Writer, tip.Hash.Short())
	}
	return err
}

// SetAside takes other peers' writers out of the head, and carries their commits instead.
func (db *DB) SetAside(writers []record.Writer) error {
	if len(writers) == 0 {
		return nil
	}
	db.writeMu.Lock()
	defer db.writeMu.Unlock()
	next := db.state
	aside := func(t history.Tip) bool { return slices.Contains(writers, t.Writer) }
	next.Head.Tips = slices.DeleteFunc(slices.Clone(next.Head.Tips), aside)
	next.Carried = slices.DeleteFunc(Holdings{Head: db.state.Head, Carried: next.Carried}.Tips(), func(t history.Tip) bool { return next.Head.Seq(t.Writer) >= t.Seq })
	return db.save(new(chunk.Batch), next)
}

// Disown gives up the pending and carried commits of another peer's writer,
// which stations refuse. It reports false, and keeps them, if this peer wrote them.
func (db *DB) Disown(ctx context.Context, w record.Writer) (bool, error) {
	_, parts, err := db.Outgoing(ctx)
	if err != nil {
		return false, err
	}
	for _, p := range parts {
		if p.Writer != w {
			continue
		}
		if run, err := db.loadRun(ctx, p.Info); err != nil || run.Author == db.cfg.Signer.PublicKey() {
			return false, err
		}
	}
	db.writeMu.Lock()
	defer db.writeMu.Unlock()
	next, theirs := db.state, func(t history.Tip) bool { return t.Writer == w }
	next.Head.Tips = slices.DeleteFunc(slices.Clone(next.Head.Tips), theirs)
	next.Carried = slices.DeleteFunc(slices.Clone(next.Carried), theirs)
	return true, db.save(new(chunk.Batch), next)
}

func (db *DB) loadRun(ctx context.Context, info history.Info) (*history.Run, error) {
	c, err := chunk.GetOne(ctx, db.reader.Source(info.Writer[:]), info.Hash)
	if err != nil {
		return nil, err
	}
	return history.DecodeRun(c)
}
