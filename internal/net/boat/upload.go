package boat

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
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
type held struct{ chunks, settledRuns map[chunk.Hash]bool }

func newUpload(db *atlas.DB, stream *link.Stream, parts []history.Part) *upload {
	return &upload{db: db, stream: stream, parts: parts, heard: make(chan struct{})}
}

// hear takes the station's list. Only its first counts.
func (u *upload) hear(list *exchange.Held) {
	if u.held.CompareAndSwap(nil, &held{setOf(list.Chunks), setOf(list.Settled)}) {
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
	hello.Heavy = u.isHeavy(ctx)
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

// isHeavy reports whether the runs have over HeavyBytes, as far as they are aboard.
func (u *upload) isHeavy(ctx context.Context) bool {
	store, total := u.db.Config().Store, uint64(0)
	for _, p := range u.parts {
		c, _ := chunk.GetOne(ctx, store, p.Hash) // sendRun meets any failure again
		run, err := history.DecodeRun(c)
		if err != nil {
			continue
		}
		total += uint64(len(c.Data))
		for _, block := range run.Blocks {
			size, _ := store.Size(block)
			if total += size; total > exchange.HeavyBytes {
				return true
			}
		}
	}
	return false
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
		var piece exchange.Piece
		if !u.heldSoFar().chunks[c.Hash] {
			piece.Data = c.Data
		}
		if err := u.send(ctx, piece); err != nil {
			return err
		}
		progress := before
		progress.Done += int64(p.Edits) * blocksSent / max(blocks, 1)
		op.Report(ctx, progress)
		return nil
	})
}

func (u *upload) send(ctx context.Context, piece exchange.Piece) error {
	if len(piece.Data) <= u.venture {
		u.venture -= len(piece.Data)
	} else if u.held.Load() == nil {
		if err := sent(u.stream.Queue(exchange.Piece{Data: piece.Data[:u.venture], Begins: true})); err != nil {
			return err
		} else if err := u.awaitList(ctx); err != nil {
			return err
		}
		piece.Data = piece.Data[u.venture:]
	}
	return sent(u.stream.Queue(piece))
}
