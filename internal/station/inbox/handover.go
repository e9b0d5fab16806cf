package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// An Upload takes a boat's runs. Each block is stored, relayed to its run's
// custodians, checked and sorted while the next is on the wire, so that little
// is left to do when the last arrives. All checks happen here: applying a
// commit never refuses.
type Upload struct {
	ib     *Inbox
	stream *link.Stream
	lot    *settle.Lot
	bulk   bool
	*Progress

	isRefused   func() bool // by a check, while Take runs
	replication *replication
	securing    atomic.Bool
	holders     map[string][]member.ID // by the runs' keys
	sorter      member.ID              // on the other side; it gets all the runs
	relayedTo   []member.ID            // the holders of the run that is arriving
	runs        []*takenRun
}

// Progress is how far an upload has come.
type Progress struct {
	Moved    atomic.Bool  // since the boat was last told so
	Received atomic.Int64 // bytes
	Edits    atomic.Int64 // checked and sorted
	Steps    atomic.Int64 // pieces taken, a long one in parts, blocks checked, and news of the relay once only that is left
}

func (p *Progress) step(n int) {
	p.Steps.Add(int64(n))
	p.Moved.Store(true)
}

type takenRun struct {
	info   history.Info // complete once its blocks are checked
	author member.Member
	// credential is the author's.
	credential []byte
	edited     exchange.IDRange
}

// NewUpload returns an upload that adds its edits to a lot. It must be closed. A bulk one gives way to small ones.
func (ib *Inbox) NewUpload(stream *link.Stream, lot *settle.Lot, progress *Progress, bulk bool) *Upload {
	return &Upload{ib: ib, stream: stream, lot: lot, Progress: progress, bulk: bulk}
}

// Take reads the pieces of the listed runs, and checks those that aren't settled.
//
// A check that fails ends the reading. A link that breaks does not: the station may be behind it, and keeps all that has arrived.
func (u *Upload) Take(call context.Context, listed []exchange.Listed, settled []chunk.Hash) (err error) {
	defer func() { u.noteIfBroken(listed, err) }()
	g, ctx := errgroup.WithContext(call)
	u.isRefused = func() bool { return ctx.Err() != nil && call.Err() == nil }
	g.SetLimit(op.Workers())
	isSettled := map[chunk.Hash]bool{}
	for _, h := range settled {
		isSettled[h] = true
	}
	for _, l := range listed {
		if err = u.takeRun(ctx, g, l, isSettled[l.Hash]); err != nil {
			break
		}
	}
	return cmp.Or(g.Wait(), err)
}

// stepBytes of a piece are a step, as a slow link may take longer over a block than its boat's timeout.
const stepBytes = 1 << 10

// piece returns the next chunk of the upload, which must have hash h, and stores it.
func (u *Upload) piece(ctx context.Context, h chunk.Hash) (c chunk.Chunk, skipped bool, err error) {
	if u.isRefused() {
		return c, false, context.Cause(ctx)
	}
	var p exchange.Piece
	before, steps := u.stream.Arrived(), 0
	reach := func(bytes int) {
		if n := bytes / stepBytes; n > steps {
			u.step(n - steps)
			steps = n
		}
	}
	u.stream.Watch(0, func() {
		u.Received.Store(u.stream.Arrived())
		reach(int(u.stream.Arrived() - before))
	})
	if err := u.stream.Recv(&p); err != nil || p.Settled {
		return c, p.Settled, err
	}
	if p.Size > 0 {
		u.stream.Watch(0, func() { u.Received.Store(u.stream.Arrived()) })
		if p.Data, err = u.readLong(h, p, reach); err != nil {
			return c, false, err
		}
	}
	u.step(1)
	u.Received.Store(u.stream.Arrived())
	if len(p.Data) == 0 {
		c, err = chunk.GetOne(ctx, u.ib.store, h)
	} else if c = chunk.New(p.Data); c.Hash != h || len(c.Data) > chunk.MaxSize {
		err = op.BadInput("something else came in place of chunk %s", h.Short())
	}
	if err != nil {
		return c, false, err
	}
	reach(len(c.Data)) // also if it was held, or an attempt that resumes would seem to be behind the last
	return c, false, u.ib.store.PutFrame(chunk.Raw(c))
}

func (u *Upload) takeRun(ctx context.Context, checkers *errgroup.Group, l exchange.Listed, settled bool) error {
	c, skipped, err := u.piece(ctx, l.Hash)
	if err != nil || skipped && settled {
		return err
	} else if skipped {
		return op.BadInput("run %s is not settled", l.Hash.Short())
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return op.BadInput("%w", err)
	}
	author, err := exchange.Author(u.ib.x.Self.Atlas(), run)
	if err != nil {
		return err
	}
	if (history.Tip{Writer: run.Writer(), Seq: run.Last(), Hash: run.Tip}) != l.Tip {
		return op.BadInput("run %s is not what it was listed as", l.Hash.Short())
	}
	relay := func(chunk.Chunk) {}
	blocks := make(chan chunk.Hash, len(run.Blocks))
	defer close(blocks)
	if !settled {
		taken := &takenRun{author: author, credential: run.Credential}
		u.runs, relay = append(u.runs, taken), u.relayTo(run.Key())
		checkers.Go(func() error { return u.check(ctx, l.Hash, run, blocks, taken) })
	}
	relay(c)
	for _, h := range run.Blocks {
		block, skipped, err := u.piece(ctx, h)
		if err != nil {
			return err
		} else if skipped {
			return op.BadInput("run %s is cut short", l.Hash.Short())
		} else if len(block.Data) > 2*editblock.MaxRaw { // many are checked at once
			return op.BadInput("run %s has a block that is larger than any block of edits", l.Hash.Short())
		}
		relay(block)
		blocks <- h
	}
	return nil
}

// relayTo returns a function that passes a chunk on to the custodians of a key.
func (u *Upload) relayTo(key []byte) func(chunk.Chunk) {
	if u.replication == nil {
		u.replication, u.holders = u.ib.newReplication(relayMethod(u.bulk), u.relayed), map[string][]member.ID{}
		if u.bulk {
			u.sorter = u.ib.pickSorter(key)
		}
		if !u.sorter.IsZero() {
			u.replication.to(u.sorter).post(relayed{Sort: true}, 0)
		}
	}
	if _, ok := u.holders[string(key)]; !ok {
		holders := u.ib.copyHolders(key, nil, member.MinCopies)
		if u.bulk {
			holders = holders[:min(len(holders), exchange.RelayedTo)]
		}
		if !u.sorter.IsZero() && !slices.Contains(holders, u.sorter) {
			holders = append(holders, u.sorter)
		}
		u.holders[string(key)] = holders
	}
	u.relayedTo = u.holders[string(key)]
	return func(c chunk.Chunk) {
		for _, id := range u.holders[string(key)] {
			u.replication.to(id).post(relayed{Chunk: c.Data}, len(c.Data))
		}
	}
}

// relayed notes that more has reached a second station, if the call is waiting for that. The way there may be slower than the boat's.
func (u *Upload) relayed() {
	if u.securing.Load() {
		u.step(1)
	}
}

// check validates a run's edits and adds them to the lot, as its blocks reach the store.
func (u *Upload) check(ctx context.Context, h chunk.Hash, run *history.Run, blocks <-chan chunk.Hash, taken *takenRun) (err error) {
	w := u.ib.merger.NewLotWriter(u.lot)
	w.Start(h)
	defer func() { err = cmp.Or(err, w.Close()) }()
	var writeErr error
	add := func(dot record.Dot, e record.Edit) error {
		if err := e.Validate(); err != nil {
			return err
		}
		taken.edited.Add(e.ID)
		writeErr = w.Add(dot, e)
		return writeErr
	}
	replay, checked := history.NewReplay(run), 0
	for b := range blocks {
		n, err := u.readBlocks(ctx, b, blocks, func(edits []record.Edit) error {
			defer u.Edits.Add(int64(len(edits)))
			return settle.ReadEdits(replay, edits, add)
		})
		if bad, ok := errors.AsType[badEdits](err); ok {
			return cmp.Or(writeErr, op.BadInput("run %s: %w", h.Short(), bad.error))
		} else if err != nil {
			return err
		}
		u.step(n)
		checked += n
	}
	if checked < len(run.Blocks) {
		return nil // takeRun says why
	}
	commits, err := replay.Finish()
	if err != nil {
		return op.BadInput("%w", err)
	}
	taken.info = history.NewInfo(h, run, commits)
	u.ib.noteDigests(h, replay.Digests())
	return nil
}

// Sorter returns the station that has been asked to sort the runs too, if any has.
func (u *Upload) Sorter() member.ID { return u.sorter }

// Edited returns the range of the ids in the runs that Take has checked.
func (u *Upload) Edited() (all exchange.IDRange) {
	for _, r := range u.runs {
		all.Add(r.edited.Least)
		all.Add(r.edited.Greatest)
	}
	return all
}

// badEdits is an error that lies in what was uploaded.
type badEdits struct{ error }

// readBlocks passes f the edits of the first block, and of those that are waiting
// behind it, as all are when an upload is resumed here. It decodes them together, as far
// as the station's room for decoded blocks allows, and returns how many there were.
func (u *Upload) readBlocks(ctx context.Context, first chunk.Hash, waiting <-chan chunk.Hash, f func([]record.Edit) error) (int, error) {
	ib, hashes := u.ib, []chunk.Hash{first}
	if u.bulk {
		if err := ib.decoded.Acquire(ctx, 1); err != nil {
			return 0, context.Cause(ctx)
		}
		defer func() { ib.decoded.Release(int64(len(hashes))) }()
		for len(waiting) > 0 && ib.decoded.TryAcquire(1) {
			hashes = append(hashes, <-waiting)
		}
	}
	blocks, err := ib.store.Get(ctx, hashes)
	if err != nil {
		return 0, err
	}
	do := func(step func() error) error {
		return ib.scheduler.DoFirst(ctx, u.bulk, func() error {
			if err := step(); err != nil {
				return badEdits{err}
			}
			return nil
		})
	}
	edits := make([][]record.Edit, len(blocks))
	var decoders errgroup.Group
	for i, block := range blocks {
		buf := editblock.NewBuffer()
		defer buf.Release()
		decoders.Go(func() error {
			return do(func() (err error) { edits[i], err = settle.DecodeBlock(block, buf); return err })
		})
	}
	err = decoders.Wait()
	for i := 0; err == nil && i < len(edits); i++ {
		err = do(func() error { return f(edits[i]) })
	}
	return len(blocks), err
}

// Secure returns once the runs are on this station's disk and on one more.
func (u *Upload) Secure(ctx context.Context, runs []history.Info) error {
	if u.replication == nil {
		return nil
	}
	u.securing.Store(true)
	defer u.securing.Store(false)
	rep := u.replication
	u.replication = nil
	groups, caller := make([][]member.ID, len(runs)), new(u.stream.Peer())
	for i := range runs {
		groups[i] = u.holders[string(runs[i].Key())]
		for _, id := range groups[i] {
			u.ib.postRun(rep.to(id), relayed{Run: &runs[i], Caller: caller})
		}
	}
	// The runs enter the inbox last. A station that is cut off may have missed their author's
	// revocation, and must not have them settled later if no other would take them now.
	synced := make(chan error, 1)
	go func() { synced <- u.ib.store.Sync() }()
	err := rep.secure(ctx, groups, func(i int) []byte { return runs[i].Key() }, func(c *replicaStream, i int) error {
		c.post(relayed{Caller: caller}, 0)
		return u.ib.relayRun(ctx, c, runs[i])
	})
	if err = errors.Join(err, <-synced); err == nil {
		err = u.ib.admit(runs)
	}
	if err != nil {
		return fmt.Errorf("hand over: %w", err)
	}
	return nil
}

// Close stops relaying runs that were never secured.
func (u *Upload) Close() {
	if u.replication != nil {
		u.replication.cancel()
	}
}
