package atlas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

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
	if err := db.RefuseIfRetired(); err != nil && len(parcel.Runs) > 0 {
		return err
	}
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
		return cmp.Or(context.Cause(ctx), a.unchecked)
	}
	if err := db.cfg.BeforeHeadMoves(search, a.head); err != nil {
		return err
	}
	return cmp.Or(db.takeOn(ctx, was.Head, a.head, nil), a.unchecked)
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
	unchecked  error // why some offered commits were left out, although they may be sound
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
		if isCarried[tip] || a.isSound(ctx, parts) {
			lasts = append(lasts, parts[len(parts)-1])
		}
	}
	return lasts, context.Cause(ctx)
}

// isSound reports whether offered parts could be handed over. If that can't be told, it also notes why.
func (a *admission) isSound(ctx context.Context, parts []history.Part) bool {
	last := parts[len(parts)-1]
	err := cmp.Or(a.db.merger.CheckEnd(ctx, last), a.db.checkBases(ctx, parts, a.checked))
	if err != nil && !errors.Is(err, op.ErrBadInput) && !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, prolly.ErrMalformed) {
		a.unchecked = fmt.Errorf("the commits of writer %s could not be checked, and were not taken in; try again: %w", last.Writer, err)
	}
	return err == nil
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
// read offline, the kept searches too, and a station would take commits that build on it.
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
	return joined, db.FetchPriors(ctx, joined) == nil && (!db.endsKeptSearch(ctx, joined) || db.endsKeptSearch(ctx, head))
}
