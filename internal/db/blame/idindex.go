package blame

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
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

// An IDIndex lists commits by the records that they edit. It is a cache in scratch files, which lookups fill: the first
// for a shard reads all its commits, and a later one only those that are new. See journal/history-by-index.md.
type IDIndex struct {
	space *extsort.Space
	busy  func() bool
	seed  maphash.Seed
	moves atomic.Int64                // of the lookups, for those that wait their turn
	rows  atomic.Pointer[extsort.Set] // a hash of an id → a writer, and a commit's number

	turn    chan struct{}      // is held to use what follows
	covered [Shards]chunk.Hash // a root of which rows has all the commits in that shard, or zero
	read    map[runStripe]bool // what rows has, so that a lookup that was cut short is not begun again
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

// NewIDIndex returns an empty index, which clears the scratch folder as an extsort.Space does. It gives way while busy
// reports more urgent work. The caller must close it.
func NewIDIndex(scratch string, busy func() bool) *IDIndex {
	x := &IDIndex{space: extsort.NewSpace(scratch, indexMemory), busy: busy, seed: maphash.MakeSeed(),
		turn: make(chan struct{}, 1), read: map[runStripe]bool{}}
	x.rows.Store(x.space.NewSet())
	return x
}

// Close frees the index's files.
func (x *IDIndex) Close() { x.rows.Load().Close() }

// forgetAfter empties the index if err, which it returns, means that rows are lost.
func (x *IDIndex) forgetAfter(err error) error {
	if err != nil && !errors.Is(err, extsort.ErrClosed) {
		x.rows.Swap(x.space.NewSet()).Close()
		x.covered, x.read = [Shards]chunk.Hash{}, map[runStripe]bool{}
	}
	return err
}

// key returns 48 bits of an id's hash. Among 3 billion ids, one lookup in 100,000 so meets another's commit.
func (x *IDIndex) key(id []byte) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), maphash.Bytes(x.seed, id))[:6]
}

// Find returns the numbers of all the commits that a lookup asks for, and perhaps of others. It calls advanced
// whenever its work has moved, or the work that it waits for.
func (x *IDIndex) Find(ctx context.Context, db *atlas.DB, l Lookup, advanced func()) (found []history.Stretch, _ error) {
	if slices.ContainsFunc(l.Shards, func(s Shard) bool { return s >= Shards }) {
		return nil, op.BadInput("the index of ids has no such shard")
	}
	root, err := history.LoadRoot(ctx, db.Reader(), l.Root)
	if err != nil {
		return nil, err
	} else if err := x.takeTurn(ctx, advanced); err != nil {
		return nil, err
	}
	defer func() { <-x.turn }()
	moved := func() { x.moves.Add(1); advanced() }
	if err := x.cover(op.WithAdvances(ctx, moved), db, root, l.Shards, moved); err != nil {
		return nil, err
	}
	key := x.key([]byte(l.ID))
	rows := x.rows.Load().Read(key, append(slices.Clip(key), 0))
	defer rows.Close()
	for rows.Next() {
		w := record.Writer(rows.Value())
		seq, _ := binary.Uvarint(rows.Value()[len(w):])
		found = append(found, history.Stretch{Writer: w, From: seq, To: seq})
	}
	return found, x.forgetAfter(rows.Err())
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
		if from == root.Hash {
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
	rows := u.rows.Load().NewWriter()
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
	var value []byte
	_, err := u.db.ReadRun(ctx, run, func(d record.Dot, e record.Edit) error {
		if edits++; edits%stintEdits == 0 {
			if u.moved(); u.busy() {
				_ = op.Sleep(ctx, stintRest) // the read notices an end
			}
		}
		if e.Op == record.Seen || !slices.Contains(stripes, stripeOf(run, d.Seq)) {
			return nil
		}
		value = binary.AppendUvarint(append(value[:0], d.Writer[:]...), d.Seq)
		return rows.Add(u.key(e.ID), value)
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
