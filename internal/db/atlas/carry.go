package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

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
	h, err := db.sealedHoldings(ctx)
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

// aboard returns the pending commits of h, and all its commits, with each run once.
func (db *DB) aboard(ctx context.Context, h Holdings, open *openRun) (pending, all []history.Part, err error) {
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
	slices.SortFunc(all, func(a, b history.Part) int {
		return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.First, b.First), a.Hash.Compare(b.Hash), cmp.Compare(b.To, a.To))
	})
	return pending, slices.CompactFunc(all, func(a, b history.Part) bool { return a.Hash == b.Hash }), nil
}

// carriedParts returns the commits aboard that lead to tip. Unless they follow on
// from the base, they start after those that were settled when it was written.
func (db *DB) carriedParts(ctx context.Context, base *history.Ledger, tip history.Tip, open *openRun) ([]history.Part, error) {
	if parts, ok, err := db.line(ctx, base, tip, open); ok || err != nil {
		return parts, err
	}
	runs, err := db.runsWith(tip.Writer, 1, open)
	parts := history.Tail(runs, 0, tip)
	for i, p := range slices.Backward(parts) {
		if p.Parent.Seq(p.Writer) == 0 {
			return parts[i:], err
		}
	}
	return parts, err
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
	pending, all, err := db.aboard(ctx, h, open)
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
	parcel := Parcel{Tips: ours.Tips()}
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
			if sent[h] || slices.Contains(theirs.Head.Bases, h) {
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
	if len(parcel.Runs) == 0 || !slices.Equal(ours.Head.Bases, theirs.Head.Bases) {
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

// SeaTimeout is how long a swap waits for anything that neither boat has.
const SeaTimeout = 500 * time.Millisecond

// TakeRuns shelves runs of a parcel, whose chunks are in the store.
func (db *DB) TakeRuns(ctx context.Context, runs []history.Info) error {
	return db.Shelve(Briefly(ctx), runs)
}

// Unpack takes a parcel whose chunks are in the store. Its commits join the
// head if they can be read over its base; the others are carried. A revoked member's are set aside, whoever sent them.
func (db *DB) Unpack(ctx context.Context, parcel Parcel) error {
	if err := db.TakeRuns(ctx, parcel.Runs); err != nil {
		return err
	}
	// keepMu holds the base and the store still. Commits go on meanwhile.
	ctx, err := db.keepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.keepMu.Unlock()
	was, err := db.sealedHoldings(ctx) // proof is read from the shelf
	if err != nil {
		return err
	}
	var b chunk.Batch
	pins, _, err := history.ReadMeta[[]chunk.Hash](db.store, pinsKey)
	if err != nil {
		return err
	}
	b.Set(pinsKey, history.Marshal(slices.Compact(slices.SortedFunc(slices.Values(append(pins, parcel.Pins...)), chunk.Hash.Compare))))
	if err := db.store.Apply(&b); err != nil {
		return err
	}

	search := Briefly(ctx)
	a := admission{db: db, head: was.Head, checked: map[chunk.Hash]error{}, unreadable: map[history.Tip]bool{}}
	lasts, err := a.candidates(search, was.Carried, parcel.Tips)
	if err != nil {
		return err
	}
	// They are safe aboard from here on, even if there is no time to find out which can be read.
	if err := db.takeOn(ctx, was.Head, was.Head, history.EndsOf(lasts)); err != nil {
		return err
	}
	if a.admit(search, history.PastFirst(a.withPastAboard(search, lasts))); a.head.Equal(was.Head) {
		return context.Cause(ctx)
	}
	if err := db.cfg.BeforeHeadMoves(search, a.head); err != nil {
		return err
	}
	return db.takeOn(ctx, was.Head, a.head, nil)
}

// takeOn carries more commits, and adds to the head those that joined has over was, an earlier head.
func (db *DB) takeOn(ctx context.Context, was, joined history.Version, carried []history.Tip) error {
	ctx, err := db.writeMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	if db.open != nil {
		if err := db.seal(); err != nil {
			return err
		}
	}
	next := db.state
	if next.Head.Equal(was) {
		next.Head = joined
	} else if !joined.Equal(was) && slices.Equal(next.Head.Bases, was.Bases) {
		next.Head, _ = db.join(Offline(ctx), next.Head, joined) // if that fails, they stay carried
	}
	next.Carried = db.outermost(next.Head, slices.Concat(next.Carried, carried))
	next, _ = db.sorted(ctx, next, nil, nil) // damage must not keep out the commits that may mend it
	var b chunk.Batch
	if err := db.noteJoined(Offline(ctx), &b, next.Head); err != nil {
		return err
	}
	return db.save(&b, next)
}

// An admission works out which of the commits aboard can join a sealed head.
type admission struct {
	db         *DB
	head       history.Version
	checked    map[chunk.Hash]error
	unreadable map[history.Tip]bool
	decided    int64
}

// candidates returns the last part that leads to each of the tips which the head lacks, and which are worth carrying.
func (a *admission) candidates(ctx context.Context, carried, offered []history.Tip) (lasts []history.Part, err error) {
	db := a.db
	base, err := db.Base(ctx, a.head)
	if err != nil {
		return nil, err
	}
	isCarried := map[history.Tip]bool{}
	for _, t := range carried {
		isCarried[t] = true
	}
	ledger := history.NewLedger(ctx, db.reader, base)
	for _, tip := range history.DistinctTips(db.mayLack(ctx, base, slices.Concat(carried, offered))) {
		if db.inHead(a.head, tip) {
			continue
		}
		parts, err := db.carriedParts(ctx, ledger, tip, nil)
		if err != nil {
			return nil, err
		}
		// A tip without its run is settled already, or was [DB.Missed], or could never be handed over.
		if len(parts) == 0 {
			continue
		}
		if last := parts[len(parts)-1]; isCarried[tip] || db.merger.CheckEnd(ctx, last) == nil && db.checkBases(ctx, parts, a.checked) == nil {
			lasts = append(lasts, last)
		}
	}
	return lasts, context.Cause(ctx)
}

// mayLack returns the tips that base is not proved to hold. A writer whose runs are out of reach casts no doubt on others.
func (db *DB) mayLack(ctx context.Context, base history.Root, tips []history.Tip) (left []history.Tip) {
	doubted, err := db.ancestry.Lacks(ctx, base, tips)
	if err == nil {
		return doubted
	}
	for _, ofWriter := range byWriter(doubted) {
		lacking, _ := db.ancestry.Lacks(Offline(ctx), base, ofWriter)
		left = append(left, lacking...)
	}
	return left
}

// withPastAboard leaves out the parts whose parents name a commit that this peer has not got, going by numbers.
// It also leaves out a revoked member's, which join a head only as the past of another's.
func (a *admission) withPastAboard(ctx context.Context, lasts []history.Part) []history.Part {
	aboard := history.NewPast(ctx, a.db.reader, a.head.With(history.EndsOf(lasts)...))
	return slices.DeleteFunc(slices.Clone(lasts), func(p history.Part) bool {
		return slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return aboard.Seq(t.Writer) < t.Seq }) ||
			a.db.IsRevoked(ctx, p.Info)
	})
}

// admit adds to the head those of the parts that can be read. A try costs as much
// as reading the whole head, so it tries all at once, and halves them only if that fails.
func (a *admission) admit(ctx context.Context, lasts []history.Part) {
	lasts = slices.DeleteFunc(slices.Clone(lasts), func(p history.Part) bool {
		return a.db.inHead(a.head, p.EndTip()) || slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return a.unreadable[t] })
	})
	if len(lasts) == 0 || ctx.Err() != nil {
		return
	}
	joined, ok := a.db.readableWith(ctx, a.head, lasts, a.checked)
	switch {
	case ok:
		a.head = joined
	case len(lasts) == 1:
		a.unreadable[lasts[0].EndTip()] = true
	default:
		a.admit(ctx, lasts[:len(lasts)/2])
		a.admit(ctx, lasts[len(lasts)/2:])
		return
	}
	a.decided += int64(len(lasts))
	op.Report(ctx, op.Progress{Stage: "reading swapped commits", Done: a.decided})
}

// Missed returns the writers of which an unpacked parcel names a commit that this peer has not got,
// since the sender took one of this peer's for its descendant. It is on another branch, and must be asked for.
func (db *DB) Missed(ctx context.Context, parcel Parcel) (writers []record.Writer, err error) {
	s, open := db.snapshot()
	ours := byWriter(Holdings{Head: s.Head, Carried: s.Carried}.Tips())
	var missed []history.Tip
	for _, t := range parcel.Tips {
		if slices.ContainsFunc(ours[t.Writer], func(o history.Tip) bool { return o.Seq > t.Seq }) &&
			!slices.ContainsFunc(ours[t.Writer], func(o history.Tip) bool { leads, _ := db.leadsTo(t, o, open); return leads }) {
			missed = append(missed, t)
		}
	}
	base, err := history.LoadRoot(ctx, db.reader, s.Head.Bases[0])
	if err != nil {
		return nil, err
	}
	missed, _ = db.ancestry.AtHand().Lacks(ctx, base, missed) // if in doubt, it is asked for
	for _, t := range missed {
		writers = append(writers, t.Writer)
	}
	return writers, nil
}

// inHead reports whether tip is one of a sealed head's pending commits.
func (db *DB) inHead(head history.Version, tip history.Tip) bool {
	leads, _ := db.leadsTo(tip, head.Tip(tip.Writer), nil)
	return leads
}

// outermost returns the carried tips without those that a sealed head or another of them implies.
func (db *DB) outermost(head history.Version, carried []history.Tip) []history.Tip {
	groups := byWriter(carried)
	return slices.DeleteFunc(history.DistinctTips(carried), func(t history.Tip) bool {
		return db.inHead(head, t) || slices.ContainsFunc(groups[t.Writer], func(later history.Tip) bool {
			leads, _ := db.leadsTo(t, later, nil)
			return leads && later != t
		})
	})
}

// readableWith returns head joined with other peers' commits, if that can be
// read offline and a station would take commits that build on it.
func (db *DB) readableWith(ctx context.Context, head history.Version, lasts []history.Part, checked map[chunk.Hash]error) (history.Version, bool) {
	pieces := []history.Version{{Tips: history.EndsOf(lasts)}}
	for _, p := range lasts {
		pieces = append(pieces, p.Parent)
	}
	theirs := history.Union(pieces...)
	joined, err := history.Join(ctx, db.reader, head, theirs)
	if err != nil || !slices.Equal(joined.Bases, head.Bases) ||
		slices.ContainsFunc(lasts, func(p history.Part) bool { return joined.Tip(p.Writer) != p.EndTip() }) {
		return head, false
	}
	added, err := db.proveJoin(ctx, head, theirs, joined)
	if err != nil || db.checkBases(ctx, added, checked) != nil {
		return head, false
	}
	return joined, db.FetchPriors(ctx, joined) == nil
}
