package blame

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A Shard is a part of all the commits that there can be. Stations share out the index of ids by shards.
type Shard uint16

// Shards is their number, which gives each of 250 stations a few.
const Shards = 512

// stripeCommits is how many commits of a writer in a row have one shard. Most runs so lie in one stripe,
// and yet a member that imports everything is spread over the stations.
const stripeCommits = 256

func shardOf(w record.Writer, stripe uint64) Shard {
	return Shard(xxh3.Hash(binary.BigEndian.AppendUint64(w[:], stripe)) % Shards)
}

// A Lookup asks which of a settled root's commits in some shards edit a record.
type Lookup struct {
	Root   chunk.Hash
	ID     string
	Shards []Shard
}

// An IDIndex lists commits by the records that they edit. It is a cache in the scratch folder, which lookups and Update
// fill: the first for a shard reads all its commits, and a later one only those that are new. See journal/history-by-index.md.
type IDIndex struct {
	space  *extsort.Space
	busy   func() bool
	closed atomic.Bool
	moves  atomic.Int64 // of the lookups, for those that wait their turn

	turn    chan struct{} // is held to use what follows
	saved   idFiles
	rows    *extsort.Set       // has as keys the idRows that are not saved; nil until the first turn
	covered [Shards]chunk.Hash // a root of which those two have all the commits in that shard, or zero
	read    map[runStripe]bool // what has been added since the start, so that a lookup that was cut short is not begun again
}

// A runStripe is the commits of one run in one stripe.
type runStripe struct {
	run    [16]byte
	stripe uint32
}

func stripeOf(run history.Info, seq uint64) runStripe {
	return runStripe{[16]byte(run.Hash[:]), uint32(seq / stripeCommits)}
}

// indexMemory bounds the rows in memory. They have a budget of their own, as they stay for good.
const indexMemory = 8 << 20

// unsavedRows is how many rows a lookup may leave unsaved. To find them again takes a fraction of a second.
const unsavedRows = 1 << 16

// NewIDIndex returns the index in a scratch folder, which it otherwise clears as an extsort.Space does. It gives way
// while busy reports more urgent work. The caller must close it.
func NewIDIndex(scratch string, busy func() bool) *IDIndex {
	return &IDIndex{space: extsort.NewSpace(scratch, indexMemory), busy: busy, saved: idFiles{dir: scratch},
		turn: make(chan struct{}, 1), read: map[runStripe]bool{}}
}

// Close saves the index, unless that would take long. If a call is under way, it leaves that to the call.
func (x *IDIndex) Close() {
	x.closed.Store(true)
	select {
	case x.turn <- struct{}{}:
		x.endTurn()
	default:
	}
}

func (x *IDIndex) endTurn() {
	if x.closed.Load() && x.rows != nil {
		if x.rows.Rows() <= unsavedRows {
			x.save(context.Background(), 0, func() {})
		}
		x.rows.Close()
		x.rows = nil
	}
	<-x.turn
}

// forgetAfter empties the index if err, which it returns, means that rows are lost.
func (x *IDIndex) forgetAfter(err error) error {
	if err != nil && !errors.Is(err, extsort.ErrClosed) {
		x.saved.clear()
		x.startRows()
		x.covered, x.read = [Shards]chunk.Hash{}, map[runStripe]bool{}
	}
	return err
}

func (x *IDIndex) startRows() {
	if x.rows != nil {
		x.rows.Close()
	}
	x.rows = x.space.NewSet()
}

// save writes the unsaved rows in the place of the last layers, whose rows must be among them.
// If that fails they stay where they are, and the next start finds them again.
func (x *IDIndex) save(ctx context.Context, replaced int, moved func()) {
	if x.rows.Rows() == 0 && slices.Equal(x.covered[:], x.saved.Covered) {
		return
	}
	if x.saved.save(ctx, x.rows, replaced, x.covered[:], moved) == nil {
		x.startRows()
	}
}

func (x *IDIndex) rowOf(id []byte, d record.Dot) idRow {
	return newIDRow(xxh3.HashSeed(id, x.saved.Seed), d)
}

// Find returns the numbers of all the commits that a lookup asks for, and perhaps of others. It calls advanced
// whenever its work has moved, or the work that it waits for.
func (x *IDIndex) Find(ctx context.Context, db *atlas.DB, l Lookup, advanced func()) (found []history.Stretch, _ error) {
	err := x.withCovered(ctx, db, l, advanced, func(moved func()) error {
		if x.rows.Rows() > unsavedRows {
			x.save(ctx, 0, moved)
		}
		return x.forgetAfter(x.eachRowOf(l.ID, func(row idRow) error {
			w, seq := row.commit()
			found = append(found, history.Stretch{Writer: w, From: seq, To: seq})
			return nil
		}))
	})
	return found, err
}

func (x *IDIndex) eachRowOf(id string, visit func(idRow) error) error {
	least := x.rowOf([]byte(id), record.Dot{})
	prefix := least[:idHashBytes:idHashBytes]
	rows := x.rows.Read(prefix, append(prefix, bytes.Repeat([]byte{0xff}, len(least))...))
	defer rows.Close()
	for rows.Next() {
		if err := visit(idRow(rows.Key())); err != nil {
			return err
		}
	}
	return cmp.Or(rows.Err(), x.saved.each(x.saved.Layers, prefix, visit))
}

// Update adds a root's commits in some shards before anybody asks, and saves them with the smaller layers.
func (x *IDIndex) Update(ctx context.Context, db *atlas.DB, root chunk.Hash, shards []Shard) error {
	return x.withCovered(ctx, db, Lookup{Root: root, Shards: shards}, func() {}, func(moved func()) error {
		layers, merged, rows := x.saved.Layers, x.saved.worthMerging(x.rows.Rows()), x.rows.NewWriter()
		added := 0
		err := x.saved.each(layers[len(layers)-merged:], nil, func(row idRow) error {
			if added++; added%stintEdits == 0 {
				moved()
			}
			return cmp.Or(ctx.Err(), rows.Add(row[:], nil))
		})
		if closeErr := rows.Close(); closeErr == nil && ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err = x.forgetAfter(cmp.Or(closeErr, err)); err == nil {
			x.save(ctx, merged, moved)
		}
		return err
	})
}

// withCovered calls f in the caller's turn, once the index has the commits that a lookup is about.
func (x *IDIndex) withCovered(ctx context.Context, db *atlas.DB, l Lookup, advanced func(), f func(moved func()) error) error {
	if slices.ContainsFunc(l.Shards, func(s Shard) bool { return s >= Shards }) {
		return op.BadInput("the index of ids has no such shard")
	}
	root, err := history.LoadRoot(ctx, db.Reader(), l.Root)
	if err != nil {
		return err
	} else if err := x.takeTurn(ctx, advanced); err != nil {
		return err
	}
	defer x.endTurn()
	if x.closed.Load() {
		return extsort.ErrClosed
	} else if x.rows == nil {
		x.saved.load()
		x.startRows()
		x.covered = [Shards]chunk.Hash(x.saved.Covered)
	}
	moved := func() { x.moves.Add(1); advanced() }
	if err := x.cover(op.WithAdvances(ctx, moved), db, root, l.Shards, moved); err != nil {
		return err
	}
	return f(moved)
}

func (x *IDIndex) takeTurn(ctx context.Context, advanced func()) error {
	for seen := x.moves.Load(); ; {
		select {
		case x.turn <- struct{}{}:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(100 * time.Millisecond):
			if moves := x.moves.Load(); moves != seen {
				seen = moves
				advanced()
			}
		}
	}
}

// cover adds the commits of a root in some shards.
func (x *IDIndex) cover(ctx context.Context, db *atlas.DB, root history.Root, shards []Shard, moved func()) error {
	for _, first := range shards {
		from := x.covered[first]
		if !from.IsZero() && db.Ancestry().Summaries.Prove(from, root.Hash) { // a boat may ask about an older root
			continue
		}
		u := &indexUpdate{IDIndex: x, db: db, moved: moved}
		for _, s := range shards {
			u.wanted[s] = x.covered[s] == from
		}
		if err := u.addDifference(ctx, from, root); err != nil {
			return err
		}
	}
	return nil
}

// An indexUpdate adds commits to some shards of an index.
type indexUpdate struct {
	*IDIndex
	db     *atlas.DB
	wanted [Shards]bool
	moved  func()
}

// A growth is the end of a writer's branch, and the last commit of that writer that the index is known to have.
type growth struct{ had, end history.Tip }

// addDifference adds what a root has beyond the root from, which may be zero.
func (u *indexUpdate) addDifference(ctx context.Context, from chunk.Hash, root history.Root) (err error) {
	var page []growth
	var writers int
	var addErr error
	add := func(was, now history.Chain) error {
		if page, writers = u.appendGrowths(page, was, now), writers+1; writers%pageWriters == 0 {
			u.moved()
		}
		if len(page) >= pageWriters {
			addErr, page = u.addGrowths(ctx, page), nil
		}
		return addErr
	}
	var old history.Root
	if !from.IsZero() {
		old, err = history.LoadRoot(ctx, u.db.Reader(), from)
	}
	if err == nil {
		err = history.DiffChains(ctx, u.db.Reader(), old, root, add)
	}
	if err == nil {
		err = u.addGrowths(ctx, page)
	} else if addErr == nil {
		u.noteCovered(chunk.Hash{}) // the old log may be gone for good, so the next update does without it
	}
	if err == nil {
		u.noteCovered(root.Hash)
	}
	return err
}

func (u *indexUpdate) noteCovered(root chunk.Hash) {
	for s, wanted := range u.wanted {
		if wanted {
			u.covered[s] = root
		}
	}
}

// appendGrowths lists a writer's branches, unless none of their commits is wanted.
func (u *indexUpdate) appendGrowths(list []growth, was, now history.Chain) []growth {
	for _, end := range now.Ends() {
		g := growth{end: end}
		if was.Trunk.Seq < end.Seq {
			g.had = was.Trunk
		}
		if len(u.wantedStripes(end.Writer, 1, end.Seq)) > 0 {
			list = append(list, g)
		}
	}
	return list
}

// wantedStripes returns a number in each stripe that has some of a writer's commits, and is in a wanted shard.
func (u *indexUpdate) wantedStripes(w record.Writer, from, to uint64) (numbers []uint64) {
	for stripe := from / stripeCommits; stripe <= to/stripeCommits; stripe++ {
		if u.wanted[shardOf(w, stripe)] {
			numbers = append(numbers, stripe*stripeCommits)
		}
	}
	return numbers
}

// addGrowths adds the commits that lead to each end. It stops at the one that the index has only if a run follows that very
// commit, as a root of another part of the shore may have had another with its number.
func (u *indexUpdate) addGrowths(ctx context.Context, growths []growth) error {
	var want []history.Stretch
	var earlier []growth
	had, lacking := map[record.Writer]history.Tip{}, uint64(0)
	for _, g := range growths {
		want, lacking = append(want, history.StretchTo(g.had.Seq, g.end)), lacking+g.end.Seq-g.had.Seq
		if g.had.Seq > 0 {
			had[g.end.Writer] = g.had
		}
	}
	err := eachPageOrLess(ctx, u.db, want, func(parts []history.Part, failed bool) error {
		if failed {
			return nil // to read those runs would earn the lookup another timeout
		}
		for _, p := range parts {
			if last := had[p.Writer]; p.From == last.Seq+1 && p.First > 1 && p.PrevTip() != last {
				earlier = append(earlier, growth{end: p.PrevTip()})
			}
			lacking -= p.To + 1 - p.From
		}
		u.moved()
		return u.addRuns(ctx, parts)
	})
	if err == nil && lacking != 0 {
		return op.Unreachable("no peer in reach has %d of the commits", lacking)
	} else if err != nil || len(earlier) == 0 {
		return err
	}
	return u.addGrowths(ctx, earlier)
}

// unread returns the wanted stripes of a run that the index lacks.
func (u *indexUpdate) unread(run history.Info) (stripes []runStripe) {
	for _, seq := range u.wantedStripes(run.Writer, run.First, run.Last) {
		if !u.read[stripeOf(run, seq)] {
			stripes = append(stripes, stripeOf(run, seq))
		}
	}
	return stripes
}

// addRuns adds the runs of some parts, also beyond those parts.
func (u *indexUpdate) addRuns(ctx context.Context, parts []history.Part) (err error) {
	parts = slices.DeleteFunc(parts, func(p history.Part) bool { return len(u.unread(p.Info)) == 0 })
	rows := u.rows.NewWriter()
	defer func() { err = cmp.Or(err, u.forgetAfter(rows.Close())) }()
	var mu sync.Mutex
	for some := range slices.Chunk(parts, logFetches) {
		if err := u.forgetAfter(u.db.Store().Room()); err != nil { // commits need the room more
			return err
		}
		err := skimEach(ctx, u.db, some, func(ctx context.Context, p *history.Part) error {
			mu.Lock()
			defer mu.Unlock()
			return u.addRun(ctx, p.Info, rows)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// While there is more urgent work, an update rests after each stintEdits, for about four times as long as those take.
const (
	stintEdits = 4096
	stintRest  = 20 * time.Millisecond
)

func (u *indexUpdate) addRun(ctx context.Context, run history.Info, rows *extsort.Writer) error {
	stripes, edits := u.unread(run), 0
	_, err := u.db.SkimRun(ctx, run, func(d record.Dot, e record.Edit) error {
		if edits++; edits%stintEdits == 0 {
			if u.moved(); u.busy() {
				_ = op.Sleep(ctx, stintRest) // the read notices an end
			}
		}
		if e.Op == record.Seen || !slices.Contains(stripes, stripeOf(run, d.Seq)) {
			return nil
		}
		row := u.rowOf(e.ID, d)
		return rows.Add(row[:], nil)
	})
	if err != nil {
		return err
	}
	for _, s := range stripes {
		u.read[s] = true
	}
	u.moved()
	return nil
}
