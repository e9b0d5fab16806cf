package exchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A walk is one request for many nodes. The sender goes through the selected
// nodes depth first, and sends each, or a mark that it lacks it. The receiver
// repeats the walk, so it knows which hash each node must have, and when the
// answer is complete. Nothing else is sent, and nothing is taken on trust.

const maxWalkRequest = 64 << 20

var (
	walkMethod     = link.Method{Name: "walk", Least: member.Reader, MaxBytes: maxWalkRequest}
	bulkWalkMethod = link.Method{Name: "walk.bulk", Least: member.Reader, MaxBytes: maxWalkRequest, Bulk: true}
)

// bulkEntries is the size from which a walk keeps out of the way of small requests.
const bulkEntries = 4096

type walkRequest struct {
	From   []prolly.Subtree `cbor:"1,keyasint,omitempty"`
	Chunks []chunkList      `cbor:"2,keyasint,omitempty"` // in place of From, for fetch.Single
	Select index.Selection  `cbor:"3,keyasint,omitzero"`
	Depth  fetch.Depth      `cbor:"4,keyasint,omitempty"`
	// Gather is how long a station may wait for other peers to supply what it
	// lacks. If it is zero, the sender sends only what it holds.
	Gather time.Duration `cbor:"5,keyasint,omitempty"`
	// Batched asks for nodes compressed together, not framed as they are stored.
	Batched bool `cbor:"6,keyasint,omitempty"`
	// BoatsWord passes on fetch.OnABoatsWord to a station that gathers.
	BoatsWord bool `cbor:"7,keyasint,omitempty"`
	// BestEffort passes on fetch.BestEffort likewise.
	BestEffort bool `cbor:"8,keyasint,omitempty"`
	// Patience is that of the boat's command.
	Patience op.Patience `cbor:"9,keyasint,omitzero"`
	// Starts are those of frames that the boat has from broken answers, and Fine asks for small batches. See resume.go.
	Starts []partial.Prefix `cbor:"10,keyasint,omitempty"`
	Fine   bool             `cbor:"11,keyasint,omitempty"`
	// Upkeep passes on that of a fetch.Want.
	Upkeep bool `cbor:"20,keyasint,omitempty"`
	// Age is that of the work which a station's walk is for.
	Age time.Duration `cbor:"21,keyasint,omitempty"`

	inTurn *turns // at the source, where it has a place; may be nil
}

// A chunkList is chunks with the same custodians.
type chunkList struct {
	_      struct{} `cbor:",toarray"`
	Anchor []byte
	Hashes []byte
}

func newWalkRequest(s index.Selection, from []prolly.Subtree, depth fetch.Depth) walkRequest {
	req := walkRequest{Depth: depth}
	if depth != fetch.Single {
		req.From, req.Select = from, s
		spans := make(prolly.Spans, len(from))
		for i := range from {
			spans[i] = from[i].Span
		}
		if s.Keys != nil {
			req.Select.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(key []byte) bool { return !spans.Overlaps(key, append(slices.Clip(key), 0)) })
		} else if len(s.Spans) > 1 && disjoint(from) { // a job has hundreds, and each source's nodes lie in a few
			if near := slices.DeleteFunc(slices.Clone(s.Spans), func(span prolly.Span) bool { return !spans.Overlaps(span.Lo, span.Hi) }); len(near) > 0 {
				req.Select.Spans = near
			}
		}
		return req
	}
	for i, s := range from {
		if i == 0 || !bytes.Equal(s.Anchor, from[i-1].Anchor) {
			req.Chunks = append(req.Chunks, chunkList{Anchor: s.Anchor})
		}
		list := &req.Chunks[len(req.Chunks)-1]
		list.Hashes = append(list.Hashes, s.Hash[:]...)
	}
	return req
}

func (r walkRequest) want() (fetch.Want, error) {
	w := fetch.Want{From: r.From, Select: r.Select, Depth: r.Depth, Upkeep: r.Upkeep}
	if r.Depth > fetch.Single {
		return w, op.BadInput("unknown depth of walk")
	}
	for _, list := range r.Chunks {
		for h := range slices.Chunk(list.Hashes, len(chunk.Hash{})) {
			if len(h) != len(chunk.Hash{}) {
				return w, op.BadInput("a list of hashes is cut short")
			}
			w.From = append(w.From, prolly.Subtree{Hash: chunk.Hash(h), Anchor: list.Anchor})
		}
	}
	return w, nil
}

// walkPiece is how many chunks of a list are served at a time. Looking for one takes forty times the room of its hash.
const walkPiece = 1 << 15

// pieces splits a request for many chunks into some whose answers, one after another, are its answer.
func (r walkRequest) pieces() iter.Seq[walkRequest] {
	return func(yield func(walkRequest) bool) {
		piece, room := r, walkPiece*len(chunk.Hash{})
		piece.Chunks = nil
		for _, list := range r.Chunks {
			for rest := list.Hashes; len(rest) > 0; {
				if room == 0 {
					if !yield(piece) {
						return
					}
					piece.From, piece.Chunks, room = nil, nil, walkPiece*len(chunk.Hash{})
				}
				n := min(len(rest), room)
				piece.Chunks = append(piece.Chunks, chunkList{Anchor: list.Anchor, Hashes: rest[:n]})
				rest, room = rest[n:], room-n
			}
		}
		yield(piece)
	}
}

// traverse goes through a walk as both its ends do. next supplies each node in
// turn, or reports that it is lacking. traverse returns the subtrees that were
// lacking or, after an error, not reached.
func traverse(from []prolly.Subtree, sel prolly.Selector, depth fetch.Depth,
	next func(prolly.Subtree) (c chunk.Chunk, held bool, err error)) (left []prolly.Subtree, err error) {
	var stack []prolly.Subtree
	push := func(subtrees []prolly.Subtree) {
		for _, s := range slices.Backward(subtrees) {
			if depth == fetch.Single || depth.Reaches(s) && (sel == nil || sel.Overlaps(s.Span.Lo, s.Span.Hi)) {
				stack = append(stack, s)
			}
		}
	}
	for push(from); len(stack) > 0; {
		s := stack[len(stack)-1]
		c, held, err := next(s)
		var children []prolly.Subtree
		if err == nil && held && depth != fetch.Single && s.Kind != prolly.Leaf {
			var n *prolly.Node
			if n, err = s.Open(c); err == nil && n.Kind() != prolly.Leaf {
				children = n.Children(s)
			}
		}
		if err != nil {
			slices.Reverse(stack)
			return append(left, stack...), err
		}
		if stack = stack[:len(stack)-1]; !held {
			left = append(left, s)
		}
		push(children)
	}
	return left, nil
}

const (
	// gatherTimeout is the longest that a station keeps a boat waiting for a parcel before it admits defeat.
	gatherTimeout = 20 * time.Second
	// maxGather is the same for a walk, during which the boat asks other stations too.
	maxGather = 2 * time.Minute
)

var (
	errStalled = op.Unreachable("it stopped sending")
	errDenied  = op.Unreachable("no peer in reach has the rest")
)

// isDenial reports whether a station has failed a best-effort read because nobody has the rest, and not because a holder is late.
func isDenial(err error) bool {
	said, ok := errors.AsType[*link.RemoteError](err)
	return ok && strings.Contains(said.Message, errDenied.Error())
}

// walk makes one request, keeps what it brings, and returns what it did not. It signals
// when the source has sent nothing for the time stall, and gives up at a node that is overtaken.
func (j *job) walk(ctx context.Context, to link.Target, from []prolly.Subtree, depth fetch.Depth, gather bool,
	stall time.Duration, signal chan<- struct{}, overtaken func(chunk.Hash) bool) ([]prolly.Subtree, error) {
	req := newWalkRequest(j.want.Select, from, depth)
	req.Batched, req.Upkeep = !j.x.isStation(), j.want.Upkeep
	if q := j.requests.queue; q != nil {
		req.Age = min(time.Since(q.since), oldest)
	}
	if gather {
		req.Gather, req.Patience = beforeTheBoat(cmp.Or(op.Timeout(ctx), op.FirstContactTimeout)), stationsPatience(ctx)
		req.BoatsWord = fetch.IsOnABoatsWord(ctx)
		req.BestEffort = fetch.BestEffort(ctx) != nil
	}
	var next arrival
	var resumed *resumer
	if req.Batched {
		resumed, req.Starts = j.x.newResumer(from, &next.node)
		req.Fine = j.fine
	}
	var keeping atomic.Bool // what has come, so that the delay is this peer's own
	var stalled *stallTimer
	made, tell := make(chan struct{}), sync.OnceFunc(func() { close(signal) })
	stalled = j.x.newStallTimer(to.ID, stall, func() {
		if <-made; keeping.Load() && j.x.Health.handicap(to.ID) < OutOfReach {
			stalled.Reset(stall)
		} else {
			tell()
		}
	})
	close(made)
	defer stalled.Stop()
	hedge := func() { stalled.Reset(stall / benchedHaste) }
	defer j.x.Health.AfterBenching(to.ID, hedge)()
	if j.x.Health.handicap(to.ID) >= OutOfReach {
		hedge()
	}
	renew := func() {
		if j.x.Health.handicap(to.ID) < OutOfReach {
			stalled.Reset(stall)
		}
	}
	s, err := j.x.Node.Open(ctx, to, methodFor(from))
	if err != nil {
		return from, err
	}
	defer s.Close()
	if err := errors.Join(s.Queue(req), s.CloseSend()); err != nil {
		return from, err
	}
	renew()
	in := &watchedReader{Stream: s, moved: func() {
		if renew(); gather { // any member could keep a fetch going with noise, so only a boat's station does
			j.x.arrivals.Add(1)
			next.moved(ctx)
		}
	}}
	receive := frameReceiver(in)
	if req.Batched {
		resumed.byteStream = in
		receive = batchReceiver(resumed)
	} else if j.x.bundles(s) {
		asked := time.Now()
		receive = bundleReceiver(in, func() {
			if left := j.waitsInTurn(ctx) - time.Since(asked); left > 0 && j.x.Health.handicap(to.ID) < OutOfReach {
				stalled.Reset(max(stall, min(wordLife, left)))
				j.movedUp()
			}
		})
	}

	k, pause := j.newKeeper(), j.x.pacerFor(ctx, j.want)
	left, err := traverse(from, j.sel, depth, func(sub prolly.Subtree) (chunk.Chunk, bool, error) {
		next = arrival{node: sub.Hash}
		frame, c, held, err := receive(sub.Hash)
		if !held || err != nil {
			return c, false, err
		}
		if overtaken(sub.Hash) {
			return c, false, errOvertaken
		}
		keeping.Store(true)
		defer keeping.Store(false)
		j.advanced()
		pause()
		renew()
		return c, true, k.keep(frame, c)
	})
	if keepErr := k.wait(); keepErr != nil {
		return from, keepErr
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("its answer ended early")
	} else if err == nil && gather && len(left) > 0 {
		_, err = io.Copy(io.Discard, io.LimitReader(s, 1<<10)) // the station says why it lacks them
	}
	return left, err
}

// waitsInTurn is how long a source's word that it is busy keeps the next from being asked. That must still have time to answer.
func (j *job) waitsInTurn(ctx context.Context) time.Duration {
	if timeout := op.Timeout(ctx); timeout > 0 && j.requests.queue == nil {
		return min(timeout/4, maxStall)
	}
	return maxStall
}

// movedUp takes that word as progress, if the fetch is a Queue's.
func (j *job) movedUp() {
	if q := j.requests.queue; q != nil {
		j.advanced()
		q.advanced()
	}
}

func (x *Exchange) pacerFor(ctx context.Context, w fetch.Want) (pause func()) {
	if pacer := x.Pacer.Load(); pacer != nil && w.Upkeep {
		return (*pacer)(ctx)
	}
	return func() {}
}

// bundles reports whether the frames of a walk on s go in bundles.
func (x *Exchange) bundles(s *link.Stream) bool {
	return x.isStation() && s.Peer().Role == member.Station
}

// A keeper stores the nodes of one answer.
type keeper struct {
	j       *job
	plain   chan chunk.Chunk // to be compressed; nil until one has come
	packing errgroup.Group
}

// Nodes come in batches, so the packer takes up to plainAhead in a row. Waking it for each would cost a twentieth of a query.
const plainAhead = 64

func (j *job) newKeeper() *keeper { return &keeper{j: j} }

// keep stores c, as frame unless that is empty. Compressing takes half as long as decoding, so it gets another core.
func (k *keeper) keep(frame chunk.Frame, c chunk.Chunk) error {
	k.j.x.arrivals.Add(1)
	switch {
	case frame.Body != nil:
	case runtime.GOMAXPROCS(0) == 1 || len(c.Data) >= aloneBytes:
		frame = chunk.Pack(c, chunk.Chunk{})
	default:
		if k.plain == nil {
			k.plain = make(chan chunk.Chunk, plainAhead)
			k.packing.Go(k.packAll)
		}
		k.plain <- c
		return nil
	}
	return k.put(frame, c)
}

func (k *keeper) packAll() (err error) {
	for c := range k.plain {
		err = cmp.Or(err, k.put(chunk.Pack(c, chunk.Chunk{}), c))
	}
	return err
}

func (k *keeper) put(frame chunk.Frame, c chunk.Chunk) error {
	if !k.j.want.Unkept {
		if err := k.j.x.Store.PutFrame(frame); err != nil && !(k.j.want.Borrow && errors.Is(err, chunk.ErrDiskFull)) {
			return storeError{err}
		}
	}
	if k.j.requests.isNews(c.Hash) {
		k.j.got(c)
	}
	return nil
}

func (k *keeper) wait() error {
	if k.plain != nil {
		close(k.plain)
	}
	return k.packing.Wait()
}

func methodFor(from []prolly.Subtree) link.Method {
	if entriesIn(from) >= bulkEntries {
		return bulkWalkMethod
	}
	return walkMethod
}

// A watchedReader tells when its stream is moving. A trickle doesn't count.
type watchedReader struct {
	*link.Stream
	moved func()
	since int
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Stream.Read(p)
	if r.since += n; r.since >= r.Step() {
		r.since %= r.Step()
		r.moved()
	}
	return n, err
}

// An arrival is how often a watchedReader has moved while a node was awaited. That may be large, or come with many others.
type arrival struct {
	node  chunk.Hash
	moves int64
}

// moved reports whether one more move is progress.
func (a *arrival) moved(ctx context.Context) bool {
	a.moves++
	return op.Arriving(ctx, a.node, a.moves)
}

func wrongChunk(want chunk.Hash) error {
	return fmt.Errorf("it sent something else in place of chunk %s", want.Short())
}

func (x *server) serveWalk(ctx context.Context, s *link.Stream) error {
	var req walkRequest
	if err := s.Recv(&req); err != nil {
		return err
	}
	return x.answerWalk(ctx, s, req)
}

// serveBulkWalk has stations' walks take turns. One that will bring nothing is not kept waiting for that.
func (x *server) serveBulkWalk(ctx context.Context, s *link.Stream) error {
	var req walkRequest
	if err := s.Recv(&req); err != nil {
		return err
	}
	holds := func(sub prolly.Subtree) bool { return x.Store.Has(sub.Hash) }
	if s.Peer().Role == member.Station && (len(req.Chunks) > 0 || req.Gather > 0 || slices.ContainsFunc(req.From, holds)) {
		req.inTurn = x.turnsOf(req.Upkeep)
		giveBack, err := req.inTurn.take(ctx, s.Peer().ID, req.Age, func() {
			if x.bundles(s) && !req.Batched && sendFrame(s, nil) == nil {
				_ = s.Flush() // if the stream has failed, ctx ends
			}
		})
		if err != nil {
			return err
		}
		defer giveBack()
	}
	return x.answerWalk(ctx, s, req)
}

func (x *server) answerWalk(ctx context.Context, s *link.Stream, req walkRequest) error {
	if !req.Upkeep {
		x.awaitedWalks.Add(1)
		defer x.awaitedWalks.Add(-1)
	}
	var out *batchSender
	if req.Batched {
		out = newBatchSender(ctx, s, req.Starts, req.Fine)
	}
	if req.BoatsWord {
		ctx = fetch.OnABoatsWord(ctx)
	}
	if req.BestEffort {
		ctx = fetch.AsBestEffort(ctx, errDenied)
	}
	ctx = op.OnBehalf(ctx, req.Patience)
	req.Patience, req.Starts, req.Fine = op.Patience{}, nil, false // requests that differ only in those share their work
	var failure error
	for piece := range req.pieces() {
		if failure != nil {
			piece.Gather = 0 // it has had its time
		}
		lacks, err := x.servePiece(ctx, s, out, piece)
		if failure = cmp.Or(err, failure, lacks); err != nil {
			break
		}
	}
	if out != nil {
		return cmp.Or(out.close(), failure)
	}
	return failure
}

// ServesAwaitedWalk reports whether this peer is serving a walk that is not another station's upkeep.
// Stations that refill from each other must not all give way to each other.
func (x *Exchange) ServesAwaitedWalk() bool { return x.awaitedWalks.Load() > 0 }

// servePiece sends through out, unless that is nil. lacks says why chunks that were to be gathered are marked as lacking.
func (x *server) servePiece(ctx context.Context, s *link.Stream, out *batchSender, req walkRequest) (lacks, err error) {
	w, err := req.want()
	if err != nil {
		return nil, err
	}
	// Gathering lists all that is missing, so it must not meet a node twice.
	if req.Gather > 0 && w.Depth != fetch.Single && !disjoint(w.From) {
		return nil, op.BadInput("the subtrees of a walk overlap")
	}
	if out == nil {
		return nil, x.sendStored(ctx, s, w, req.inTurn)
	}
	send := func(h chunk.Hash) (chunk.Chunk, bool, error) {
		c, err := chunk.GetOne(ctx, x.Store, h)
		if err = lacking(err); err != nil {
			return c, false, err
		}
		return c, c.Data != nil, out.send(c.Data)
	}
	ctx = op.WithTimeout(ctx, min(req.Gather, maxGather))
	switch {
	case req.Gather <= 0 || !x.isStation():
		err = x.sendHeld(ctx, w, send)
	case w.Depth == fetch.Single:
		_, err = x.gathers.do(ctx, chunk.Sum(history.Marshal(req)), func() (struct{}, error) { return struct{}{}, x.reader().Ensure(ctx, w) })
		if err == nil || errors.Is(err, op.ErrUnreachable) {
			return err, x.sendHeld(ctx, w, send)
		}
	default:
		_, err = x.reader().Walk(ctx, w, func(_ prolly.Subtree, n *prolly.Node) error { return out.send(n.Chunk().Data) })
	}
	return nil, err
}

// longestHeldBack is how long frames wait for their bundle to fill. A busy source must not seem to have stalled.
const longestHeldBack = custodianStall / 6

// sendStored sends what this peer holds of w, as self-contained frames.
func (x *server) sendStored(ctx context.Context, s *link.Stream, w fetch.Want, inTurn *turns) error {
	out, send := bundleSender{to: s}, func(body []byte) error { return sendFrame(s, body) }
	if x.bundles(s) {
		send = out.send
	}
	pause, flushed := x.pacerFor(ctx, w), time.Now()
	err := x.sendHeld(ctx, w, func(h chunk.Hash) (chunk.Chunk, bool, error) {
		if inTurn != nil {
			inTurn.moves.Add(1)
		}
		if pause(); time.Since(flushed) > longestHeldBack {
			if err := cmp.Or(out.flush(), s.Flush()); err != nil {
				return chunk.Chunk{}, false, err
			}
			flushed = time.Now()
		}
		frame, c, err := x.Store.Frame(h)
		if err = lacking(err); err != nil {
			return c, false, err
		}
		return c, frame.Body != nil, send(frame.Body)
	})
	return cmp.Or(err, out.flush())
}

// disjoint reports whether subtrees ascend without overlap, and so have no node in common.
func disjoint(subtrees []prolly.Subtree) bool {
	for i := 1; i < len(subtrees); i++ {
		before := subtrees[i-1].Span
		if len(before.Hi) == 0 || bytes.Compare(before.Lo, before.Hi) > 0 || bytes.Compare(before.Hi, subtrees[i].Span.Lo) > 0 {
			return false
		}
	}
	return true
}

// lacking drops the error of a chunk that is merely not there.
func lacking(err error) error {
	if _, ok := errors.AsType[*chunk.MissingError](err); ok {
		return nil
	}
	return err
}

// sendHeld walks w through send, which sends a chunk or the mark that it is lacking.
func (x *server) sendHeld(ctx context.Context, w fetch.Want, send func(chunk.Hash) (chunk.Chunk, bool, error)) error {
	sel, err := w.Select.Selector()
	if err != nil {
		return err
	}
	for from := range slices.Chunk(w.From, walkPiece) {
		_, err := traverse(from, sel, w.Depth, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
			if ctx.Err() != nil {
				return chunk.Chunk{}, false, context.Cause(ctx)
			}
			return send(s.Hash)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
