package boat

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
)

// errStreamEnded stands for any failure to send. The stream's reader learns the cause, and reports it.
var errStreamEnded = errors.New("the call's stream has ended")

// An upload is the sending half of one attempt at a port call.
type upload struct {
	db      *atlas.DB
	stream  *link.Stream
	parts   []history.Part
	venture int // bytes that may still be sent before the station is heard

	held  atomic.Pointer[held] // nil until the station has said
	heard chan struct{}        // closed once it has
}

// held is what the station needn't be sent.
type held struct {
	chunks, settledRuns map[chunk.Hash]bool
	begun               []exchange.Begun
}

func newUpload(db *atlas.DB, stream *link.Stream, parts []history.Part) *upload {
	return &upload{db: db, stream: stream, parts: parts, heard: make(chan struct{})}
}

// hear takes the station's list. Only its first counts.
func (u *upload) hear(list *exchange.Held) {
	if u.held.CompareAndSwap(nil, &held{setOf(list.Chunks), setOf(list.Settled), list.Begun}) {
		close(u.heard)
	}
}

func setOf(hashes []chunk.Hash) map[chunk.Hash]bool {
	set := make(map[chunk.Hash]bool, len(hashes))
	for _, h := range hashes {
		set[h] = true
	}
	return set
}

// heldSoFar is empty until the station's list has come.
func (u *upload) heldSoFar() held {
	if h := u.held.Load(); h != nil {
		return *h
	}
	return held{}
}

func sent(err error) error {
	if err != nil {
		return errStreamEnded
	}
	return nil
}

// run sends the hello and every run. With listenFirst it spends a round trip on
// hearing what the station holds; otherwise it starts at once, and skips what it
// can when it hears.
func (u *upload) run(ctx context.Context, hello exchange.Hello, listenFirst bool) error {
	// In a full frame, the hello could not be read until a new connection's second round trip.
	if err := sent(u.stream.Send(hello)); err != nil {
		return err
	}
	if u.venture = math.MaxInt; hello.Movable || hello.Heavy {
		u.venture = exchange.VentureBytes
	}
	if listenFirst && len(u.parts) > 0 {
		if err := u.awaitList(ctx); err != nil {
			return err
		}
	}
	progress := op.Progress{Stage: "handing over", Unit: "records"}
	for _, p := range u.parts {
		progress.Total += int64(p.Edits)
	}
	for _, p := range u.parts {
		if err := u.sendRun(ctx, p, progress); err != nil {
			return err
		}
		progress.Done += int64(p.Edits)
	}
	return sent(u.stream.CloseSend())
}

// uploadBytes returns the size of the runs, as far as they are aboard. It stops counting beyond HeavyBytes.
func uploadBytes(ctx context.Context, store *chunk.Store, parts []history.Part) (total uint64) {
	for _, p := range parts {
		c, _ := chunk.GetOne(ctx, store, p.Hash) // sendRun meets any failure again
		run, err := history.DecodeRun(c)
		if err != nil {
			continue
		}
		total += uint64(len(c.Data))
		for _, block := range run.Blocks {
			size, _ := store.Size(block)
			if total += size; total > exchange.HeavyBytes {
				return total
			}
		}
	}
	return total
}

// sentOwner has a mark, under its first run, for an upload that has begun and has not been seen to settle. So a later
// process knows to ask what has arrived before it sends. The mark comes first, as the station's word may never arrive.
const sentOwner = "sent"

func (c *call) sentKey() partial.Key { return partial.Key{Owner: sentOwner, Chunk: c.parts[0].Hash} }

func (c *call) wasSent() bool {
	return len(c.parts) > 0 && slices.Contains(c.X.Partial.Of(sentOwner), c.sentKey().Chunk)
}

func (c *call) noteSent() {
	if c.bytes >= exchange.LongPiece { // less is sent again sooner than it is asked about
		c.X.Partial.Save(c.sentKey(), 0, nil)
	}
}

func (u *upload) awaitList(ctx context.Context) error {
	if err := sent(u.stream.Flush()); err != nil {
		return err
	}
	select {
	case <-u.heard:
		return nil
	case <-ctx.Done():
		return errStreamEnded
	}
}

// sendRun sends a run's chunk and then its blocks. before is the progress up to this run.
func (u *upload) sendRun(ctx context.Context, p history.Part, before op.Progress) error {
	if u.heldSoFar().settledRuns[p.Hash] {
		return sent(u.stream.Queue(exchange.Piece{Settled: true}))
	}
	var blocks, blocksSent int64
	return u.db.Commits.EachRunChunk(ctx, p.Info, func(c chunk.Chunk) error {
		if c.Hash != p.Hash {
			blocksSent++
		} else if run, err := history.DecodeRun(c); err == nil {
			blocks = int64(len(run.Blocks))
		}
		if err := u.send(ctx, c); err != nil {
			return err
		}
		progress := before
		progress.Done += int64(p.Edits) * blocksSent / max(blocks, 1)
		op.Report(ctx, progress)
		return nil
	})
}

// send sends what the station lacks of a chunk.
func (u *upload) send(ctx context.Context, c chunk.Chunk) error {
	if len(c.Data) < exchange.LongPiece && len(c.Data) > u.venture && u.held.Load() == nil {
		if err := u.awaitList(ctx); err != nil {
			return err
		}
	}
	held, piece := u.heldSoFar(), exchange.Piece{Size: len(c.Data)}
	if held.chunks[c.Hash] {
		return sent(u.stream.Queue(exchange.Piece{}))
	} else if len(c.Data) < exchange.LongPiece {
		u.venture -= len(c.Data)
		return sent(u.stream.Queue(exchange.Piece{Data: c.Data}))
	}
	if i := slices.IndexFunc(held.begun, func(b exchange.Begun) bool { return b.Chunk == c.Hash }); i >= 0 && held.begun[i].Prefix.Begins(c.Data) {
		piece.Has = held.begun[i].Prefix
	}
	if err := u.stream.Queue(piece); err != nil {
		return errStreamEnded
	}
	return u.write(ctx, c.Data[piece.Has.Length:])
}

// write sends raw bytes, and those beyond the venture only once the station has been heard.
func (u *upload) write(ctx context.Context, data []byte) error {
	if u.held.Load() == nil && len(data) > u.venture {
		if _, err := u.stream.Write(data[:u.venture]); err != nil {
			return errStreamEnded
		} else if err := u.awaitList(ctx); err != nil {
			return err
		}
		data = data[u.venture:]
	}
	u.venture -= len(data)
	_, err := u.stream.Write(data)
	return sent(err)
}
