package importer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

// found is what is known of a row's record.
type found struct {
	oldFinds  *oldFinds     // if its id's history rests on an old import
	withdraws *record.Dot   // the pending import that is all there is aboard of a surplus copy out of reach
	unchecked bool          // it is out of reach
	unfilled  []record.Name // of the values that the row would replace, those that no row has
	replaced  sketch        // of all those values; nil unless they were read
	live      bool
	same      bool // it shows the row
	pending   bool // and that may be the work of commits that are yet to settle
	agreed    bool // or of other commits than this member's imports, which may be undone
	contested bool // it has values that the row's import would not replace
	others    bool // some are another member's, and this one has never imported the id
}

// records reads the head's records for one import, as far as they are in reach. It is safe for concurrent use.
type records struct {
	copied, targets sync.Map // by writer, and by dot: see oldreverts.go

	db          *atlas.DB
	head        history.Version
	inHead      *history.Past
	input       *inputFields
	snapshot    func() (*view.Snapshot, error)
	opened      *view.Snapshot
	blind       atomic.Bool // peers have been waited for in vain
	authors     *atlas.Authors
	credit      credit.Credit // of the import
	outline     string        // likewise
	credits     sync.Map      // dot → func() bool, which says whether its commit has those
	oldPuts     sync.Map      // dot → func() map[putRow]bool
	fromFolder0 bool
	imports     sync.Map // dot → func() bool, which says whether its commit is an old import
}

func openRecords(ctx context.Context, db *atlas.DB, head history.Version, message string) *records {
	rs := &records{db: db, head: head, inHead: history.NewPast(core.Offline(ctx), db.Reader(), head), authors: atlas.NewAuthors(db)}
	_, rs.fromFolder0, _ = db.Store().Meta(folder0Key)
	rs.credit, _ = credit.Parse(message)
	rs.snapshot = sync.OnceValues(func() (_ *view.Snapshot, err error) {
		rs.opened, err = db.Views.Snapshot(ctx, head, view.SnapshotOptions{Conflicts: true})
		return rs.opened, err
	})
	return rs
}

func (rs *records) close() {
	if rs.opened != nil {
		rs.opened.Close()
	}
}

// within returns ctx, or one that asks no peer if they have been waited for already.
func (rs *records) within(ctx context.Context) context.Context {
	if rs.blind.Load() {
		return core.Offline(ctx)
	}
	return ctx
}

// states looks up records, and says which it could reach. Once peers have failed it, it makes do with what is aboard.
func (rs *records) states(ctx context.Context, keys prolly.Keys) ([]record.State, []bool, error) {
	return rs.read(ctx, keys, true)
}

// heldStates looks up the records that are aboard.
func (rs *records) heldStates(ctx context.Context, keys prolly.Keys) ([]record.State, []bool, error) {
	return rs.read(ctx, keys, false)
}

func (rs *records) read(ctx context.Context, keys prolly.Keys, fetches bool) (states []record.State, reached []bool, err error) {
	reached = slices.Repeat([]bool{true}, len(keys))
	if len(keys) == 0 || rs.head.Equal(history.Settled(rs.db.Empty().Hash)) {
		return make([]record.State, len(keys)), reached, nil
	}
	s, err := rs.snapshot()
	if err == nil && fetches && !rs.blind.Load() {
		if states, err = s.States(ctx, keys); !errors.Is(err, op.ErrUnreachable) {
			return states, reached, err
		}
		rs.blind.Store(true)
	}
	if s != nil {
		states, reached, err = s.HeldStates(ctx, keys)
	}
	if errors.Is(err, op.ErrUnreachable) {
		return make([]record.State, len(keys)), make([]bool, len(keys)), nil
	}
	return states, reached, err
}

// lookUp notes in each row what its record has. It sorts rows.
func (rs *records) lookUp(ctx context.Context, rows []*row, replace bool) error {
	slices.SortFunc(rows, func(a, b *row) int { return bytes.Compare(a.key, b.key) })
	keys := make(prolly.Keys, len(rows))
	for i, r := range rows {
		if keys[i] = r.key; i > 0 && bytes.Equal(keys[i-1], r.key) {
			return errTwoRows(r.id())
		}
	}
	states, reached, err := rs.states(ctx, keys)
	if err != nil {
		return err
	}
	var same []*row
	var buf []byte
	for i, r := range rows {
		state := states[i]
		r.found = found{unchecked: !reached[i], live: state.Live()}
		var shown uint64
		if r.live {
			buf = state.AppendShown(buf[:0])
			if shown = xxh3.Hash(buf); !replace && r.isUnnamed(shown) {
				r.shown, r.print = bytes.Clone(buf), appendFingerprint(nil, r.id(), buf)
			}
		}
		r.same = r.live && !r.surplus && shown == r.print.digest() && !(replace && (state.HasConflict() || rs.lacksCredit(ctx, state)))
		if r.same {
			same, r.agreed = append(same, r), !rs.isOwnImport(ctx, r, state)
		} else if reached[i] && !replace {
			rs.compare(ctx, r, state, shown)
		}
	}
	if err := rs.readPendingRows(ctx, rows); err != nil {
		return err
	}
	return rs.notePending(same)
}

// isOwnImport reports whether a record has nothing but what this member's imports wrote.
func (rs *records) isOwnImport(ctx context.Context, r *row, state record.State) bool {
	shares, err := state.ActiveShares()
	return err == nil && !slices.ContainsFunc(shares, func(s record.Share) bool {
		return !r.past.replaces(s.Source) && !rs.isOwnOldImport(ctx, s.Source)
	})
}

// readPendingRows finds the records out of reach that have a pending import of this member's. What is left of that is
// what a row would replace. If it lists no writer it removed nothing, so to withdraw an unedited surplus copy hides
// nobody's work.
func (rs *records) readPendingRows(ctx context.Context, rows []*row) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return !r.unchecked || !r.past.known })
	if len(rows) == 0 || rs.opened == nil {
		return nil
	}
	states, _, err := rs.opened.With(view.SnapshotOptions{}).HeldStates(ctx, keysOf(rows))
	for i, state := range states {
		r := rows[i]
		shares, _ := state.ActiveShares()
		if !slices.ContainsFunc(shares, func(s record.Share) bool { return s.Stamp == record.Import && r.past.replaces(s.Source) }) {
			continue
		}
		rs.noteReplaced(r, shares)
		if r.contested = len(shares) > 1; !r.contested && r.surplus && r.past.lone {
			r.withdraws = &shares[0].Origin
		}
	}
	if errors.Is(err, op.ErrUnreachable) {
		return nil
	}
	return err
}

func keysOf(rows []*row) prolly.Keys {
	keys := make(prolly.Keys, len(rows))
	for i, r := range rows {
		keys[i] = r.key
	}
	return keys
}

// notePending notes which of the rows' records have pending edits. If a repair gives those up, they show the rows no longer.
func (rs *records) notePending(rows []*row) error {
	if len(rows) == 0 || len(rs.head.Tips) == 0 {
		return nil
	}
	edited, err := rs.opened.Edited(keysOf(rows))
	for i := range edited {
		rows[i].pending = edited[i]
	}
	return err
}

// compare notes what would be left of a record under a row. shown is the digest of what it shows.
func (rs *records) compare(ctx context.Context, r *row, state record.State, shown uint64) {
	if state == nil {
		r.replaced = sketch{}
		return
	}
	if rs.mayBeUndone(ctx, r) {
		rs.noteUnmarkedReverts(ctx, r, state)
	}
	shares, err := state.ActiveShares()
	if err != nil { // it is crowded
		err = rs.opened.EachShare(rs.within(ctx), r.key, func(s record.Share) error { rs.noteShare(ctx, r, s); return nil })
		r.unchecked = r.unchecked || err != nil
		return
	}
	mayLack := !r.surplus && (len(r.past.writers) == 0 || r.past.mayBeBehind) // another row is no copy
	if mayLack && len(shares) == 1 && r.live && rs.isOwnOldImport(ctx, shares[0].Source) {
		r.past.adopt(shares[0].Dot.Writer, shown)
	} else if mayLack {
		rs.noteUnloggedImports(ctx, r, shares)
	}
	if r.past.restsOnOld {
		r.noteOldFinds(state, shares, shown)
	}
	if !r.live {
		shares, _ = state.SharesBesideRow(r.past.replaces) // it has just been decoded
	}
	rs.noteReplaced(r, shares)
	for _, s := range shares {
		rs.noteShare(ctx, r, s)
	}
}

// noteReplaced notes the values that a row would take out of sight.
func (rs *records) noteReplaced(r *row, shares []record.Share) {
	var fields []byte
	for _, s := range shares {
		if r.past.replaces(s.Source) || !r.past.known {
			fields = append(fields, s.Fields...)
		}
	}
	r.unfilled, r.replaced = rs.input.appendUnfilled(nil, fields), appendSketch(sketch{}, r.id(), fields)
}

// noteShare notes whether a share would be left under a row, and whose it is.
func (rs *records) noteShare(ctx context.Context, r *row, s record.Share) {
	if r.past.replaces(s.Source) || s.Mark == record.MarkWithdrawn {
		return
	}
	r.contested = r.contested || len(s.Fields) > 0 || s.Stamp != 0 || s.Mark == record.MarkDeleted
	if !r.past.known && !r.others {
		others, known := rs.isOthers(rs.within(ctx), s.Source)
		r.others, r.unchecked = others, r.unchecked || !known
	}
}

// isOthers reports whether another member wrote a source's values, or restored them.
// The original of a copy may be on no peer, so it asks only about one that the head holds.
func (rs *records) isOthers(ctx context.Context, s record.Source) (others, known bool) {
	isOther := func(id member.ID) bool {
		self := rs.db.Config().Signer
		return id != member.ID{} && (self == nil || id != self.PublicKey())
	}
	writer := rs.authors.Of(ctx, s.Dot).ID
	if isOther(writer) || writer == (member.ID{}) || s.Origin.Writer == s.Dot.Writer || !rs.inHead.Has(s.Origin) {
		return isOther(writer), writer != member.ID{}
	}
	return isOther(rs.authors.Of(ctx, s.Origin).ID), true
}

// lacksCredit reports whether a record is known not to have the import's credit and outline, which only writing it again
// can give it.
func (rs *records) lacksCredit(ctx context.Context, state record.State) bool {
	has := rs.credit == credit.Credit{} && rs.outline == ""
	state.Credits(func(d record.Dot) {
		has = has || askOnce(&rs.credits, d, func() bool { return rs.mayHaveCredit(ctx, d) })
	})
	return !has
}

// askOnce returns what ask says of a commit, and remembers that in answers.
func askOnce[T any](answers *sync.Map, d record.Dot, ask func() T) T {
	answer, ok := answers.Load(d)
	if !ok {
		answer, _ = answers.LoadOrStore(d, sync.OnceValue(ask))
	}
	return answer.(func() T)()
}

func (rs *records) mayHaveCredit(ctx context.Context, d record.Dot) bool {
	finder := credit.Finder{Reader: rs.db.Reader(), FindRuns: rs.db.Commits.FindRuns, Outlines: rs.outline != ""}
	c, err := finder.Find(rs.within(ctx), credit.Tally{d.Writer: {{Seq: d.Seq}: 1}})
	if err != nil || c.Incomplete || c.LacksOutlines {
		rs.blind.Store(true)
		return true
	}
	isOwn := func(outline []byte) bool { return string(outline) == rs.outline }
	return (rs.credit == credit.Credit{} || c.Joined() == rs.credit) && (rs.outline == "" || slices.ContainsFunc(c.Outlines, isOwn))
}
