package atlas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// TakeRuns shelves runs of a parcel, whose chunks are in the store.
func (db *DB) TakeRuns(ctx context.Context, runs []history.Info) error {
	return db.Shelve(core.Briefly(ctx), runs)
}

// Unpack takes a parcel whose chunks are in the store. Its commits join the
// head if they can be read over its base; the others are carried. A revoked member's are set aside, whoever sent them.
func (db *DB) Unpack(ctx context.Context, parcel head.Parcel) error {
	return db.unpack(ctx, parcel, true)
}

// UnpackAboard is Unpack for a boat that fetches nothing unasked. It carries what it can't read from what is aboard.
func (db *DB) UnpackAboard(ctx context.Context, parcel head.Parcel) error {
	return db.unpack(ctx, parcel, false)
}

func (db *DB) unpack(ctx context.Context, parcel head.Parcel, mayFetch bool) error {
	if err := db.TakeRuns(ctx, parcel.Runs); err != nil {
		return err
	}
	// KeepMu holds the base and the store still. Commits go on meanwhile.
	ctx, err := db.Keeper.KeepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.Keeper.KeepMu.Unlock()
	if err := db.RefuseIfRetired(); err != nil && len(parcel.Runs) > 0 {
		return err
	}
	was, err := db.Commits.SealedHoldings(ctx) // proof is read from the shelf
	if err != nil {
		return err
	}
	var b chunk.Batch
	pins, _, err := history.ReadMeta[[]chunk.Hash](db.store, head.PinsKey)
	if err != nil {
		return err
	}
	b.Set(head.PinsKey, history.Marshal(slices.Compact(slices.SortedFunc(slices.Values(append(pins, parcel.Pins...)), chunk.Hash.Compare))))
	credit.TakeHearsay(&b, parcel.Credits)
	if err := db.store.Apply(&b); err != nil {
		return err
	}

	search := core.Briefly(ctx)
	a := admission{db: db, head: was.Head, checked: map[chunk.Hash]error{}, unreadable: map[history.Tip]bool{}}
	lasts, err := a.candidates(search, was.Carried, parcel.Tips)
	if err != nil {
		return err
	}
	// They are safe aboard from here on, even if there is no time to find out which can be read.
	if err := db.Commits.TakeOn(ctx, was.Head, was.Head, history.EndsOf(lasts)); err != nil {
		return err
	}
	if !mayFetch {
		search = core.Offline(search)
	}
	if a.admit(search, history.PastFirst(a.withPastAboard(search, lasts))); a.head.Equal(was.Head) {
		return cmp.Or(context.Cause(ctx), a.unchecked)
	}
	if err := db.cfg.BeforeHeadMoves(search, a.head); err != nil {
		return err
	}
	return cmp.Or(db.Commits.TakeOn(ctx, was.Head, a.head, nil), a.unchecked)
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
		if db.Commits.InHead(a.head, tip) {
			continue
		}
		parts, err := db.Commits.PartsOver(ctx, ledger, tip, nil)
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
	err := cmp.Or(a.db.Merger().CheckEnd(ctx, last), a.db.Roots.CheckBases(ctx, parts, a.checked))
	if err != nil && !errors.Is(err, op.ErrBadInput) && !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, prolly.ErrMalformed) {
		a.unchecked = fmt.Errorf("the commits of writer %s could not be checked, and were not taken in; try again: %w", last.Writer, err)
	}
	return err == nil
}

// mayLack returns the tips that base is not proved to hold. A writer whose runs are out of reach casts no doubt on others.
func (db *DB) mayLack(ctx context.Context, base history.Root, tips []history.Tip) (left []history.Tip) {
	doubted, err := db.Ancestry().Lacks(ctx, base, tips)
	if err == nil {
		return doubted
	}
	for _, ofWriter := range head.ByWriter(doubted) {
		lacking, _ := db.Ancestry().Lacks(core.Offline(ctx), base, ofWriter)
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
		return a.db.Commits.InHead(a.head, p.EndTip()) || slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return a.unreadable[t] })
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
func (db *DB) Missed(ctx context.Context, parcel head.Parcel) (writers []record.Writer, err error) {
	s, open := db.Commits.State()
	ours := head.ByWriter(head.Holdings{Head: s.Head, Carried: s.Carried}.Tips())
	var missed []history.Tip
	for _, t := range parcel.Tips {
		if slices.ContainsFunc(ours[t.Writer], func(o history.Tip) bool { return o.Seq > t.Seq }) &&
			!slices.ContainsFunc(ours[t.Writer], func(o history.Tip) bool { leads, _ := db.LeadsToWith(t, o, open); return leads }) {
			missed = append(missed, t)
		}
	}
	base, err := history.LoadRoot(ctx, db.reader, s.Head.Bases[0])
	if err != nil {
		return nil, err
	}
	missed, _ = db.Ancestry().AtHand().Lacks(ctx, base, missed) // if in doubt, it is asked for
	for _, t := range missed {
		writers = append(writers, t.Writer)
	}
	return writers, nil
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
	added, err := db.Commits.ProveJoin(ctx, head, theirs, joined)
	if err != nil || db.Roots.CheckBases(ctx, added, checked) != nil {
		return head, false
	}
	if !db.cfg.Ashore && !core.IsOffline(ctx) && db.Views.CheckPriorsAreCheap(ctx, joined) != nil {
		return head, false
	}
	return joined, db.Views.FetchPriors(ctx, joined) == nil && (!db.Views.EndsKeptSearch(ctx, joined) || db.Views.EndsKeptSearch(ctx, head))
}
