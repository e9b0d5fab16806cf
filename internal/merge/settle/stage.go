package settle

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Lot is the edits of some runs, sorted by id: each row has a document's key
// and one edit of it. Runs keep the order in which edits were written, because
// that compresses far better.
type Lot struct {
	Rows *extsort.Set

	mu      sync.Mutex
	Anchors []Anchor
	Sample  [][]byte // one key in SampleEvery
}

// SampleEvery is how many rows a key of a sample stands for. Being prime, it favours none of a document's indexes.
const SampleEvery = 1021

// An Anchor is a document key that starts a segment once commit Seq of a run is applied.
type Anchor struct {
	Key []byte
	Run RunTag
	Seq uint64
}

// NewLot returns an empty lot. Closing its Rows frees it.
func (s Merger) NewLot() *Lot { return &Lot{Rows: s.Space.NewSet()} }

// Stage sorts the edits of runs that have been checked, and whose chunks the reader can get.
func (s Merger) Stage(ctx context.Context, runs []history.Info) (*Lot, error) {
	return s.stage(ctx, runs, func(ctx context.Context, info history.Info, add editFunc) error {
		_, _, err := readRun(ctx, s.Reader.Source(info.Key()), info, history.ParseRun, add)
		return err
	})
}

// StageClaimed is Stage for runs that are only another station's word. It fails unless each is signed, passes
// vet, has only valid edits, and is as it was described. If src is set, it reads them from there alone.
func (s Merger) StageClaimed(ctx context.Context, runs []history.Info, src chunk.Source, vet func(*history.Run) error) (*Lot, error) {
	return s.stage(ctx, runs, func(ctx context.Context, info history.Info, add editFunc) error {
		from := src
		if from == nil {
			from = s.Reader.Source(info.Key())
		}
		run, commits, err := readRun(ctx, from, info, history.DecodeRun, func(dot record.Dot, e record.Edit) error {
			if err := e.Validate(); err != nil {
				return err
			}
			return add(dot, e)
		})
		if err != nil {
			return err
		} else if !bytes.Equal(history.NewInfo(info.Hash, run, commits).Essence(), info.Essence()) {
			return op.BadInput("run %s is not as it was described", info.Hash.Short())
		}
		return vet(run)
	})
}

type editFunc = func(record.Dot, record.Edit) error

func (s Merger) stage(ctx context.Context, runs []history.Info, read func(context.Context, history.Info, editFunc) error) (*Lot, error) {
	var done, total atomic.Int64
	for _, r := range runs {
		total.Add(int64(r.Edits))
	}
	lot := s.NewLot()
	err := each(ctx, len(runs), func(ctx context.Context, next func() (int, bool)) error {
		w, unreported := s.NewLotWriter(lot), int64(0)
		report := func() {
			op.Report(ctx, op.Progress{Stage: "sorting edits", Unit: "records", Done: done.Add(unreported), Total: total.Load()})
			unreported = 0
		}
		add := func(dot record.Dot, e record.Edit) error {
			if unreported++; unreported == reportEvery {
				report()
			}
			return w.Add(dot, e)
		}
		for i, ok := next(); ok; i, ok = next() {
			w.Start(runs[i].Hash)
			if err := read(ctx, runs[i], add); err != nil {
				w.Close()
				return err
			}
			report()
		}
		return w.Close()
	})
	if err != nil {
		lot.Rows.Close()
		return nil, err
	}
	return lot, nil
}

// reportEvery is how many edits are sorted between two reports. One run can take a busy station longer than a job may go without a report.
const reportEvery = 4096

// A LotWriter adds rows to a lot from one goroutine.
type LotWriter struct {
	lot      *Lot
	bits     int
	rows     *extsort.Writer
	run      RunTag
	key, row []byte
	added    int
	seq      uint64 // of the commit whose edits are coming
	place    uint64 // of the next edit in it
}

// NewLotWriter returns a writer whose rows are in lot once it is closed.
func (s Merger) NewLotWriter(lot *Lot) *LotWriter {
	return &LotWriter{lot: lot, bits: s.Bits, rows: lot.Rows.NewWriter()}
}

// Start says which run the edits to come are of. Until it is called, that is the unsealed one, which has no hash.
func (w *LotWriter) Start(run chunk.Hash) { w.run, w.place = tagOf(run), 0 }

// Add takes the next edit of the commit that made dot.
func (w *LotWriter) Add(dot record.Dot, e record.Edit) error {
	if dot.Seq != w.seq {
		w.seq, w.place = dot.Seq, 0
	}
	w.key, w.row = index.DocKey(w.key[:0], e.ID), appendRow(w.row[:0], w.run, dot, w.place, e)
	w.place++
	if e.Op != record.Seen && prolly.IsAnchor(w.key, w.bits) {
		w.lot.mu.Lock()
		w.lot.Anchors = append(w.lot.Anchors, Anchor{Key: bytes.Clone(w.key), Run: w.run, Seq: dot.Seq})
		w.lot.mu.Unlock()
	}
	if w.added++; w.added%SampleEvery == 0 {
		w.lot.mu.Lock()
		w.lot.Sample = append(w.lot.Sample, bytes.Clone(w.key))
		w.lot.mu.Unlock()
	}
	return w.rows.Add(w.key, w.row)
}

// Close ends the writer.
func (w *LotWriter) Close() error { return w.rows.Close() }

// ReadRun passes f each edit of a run, and returns the run and its commits' hashes.
// What f saw is only known to be what the author signed if the error is nil.
func (s Merger) ReadRun(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) (*history.Run, []chunk.Hash, error) {
	return readRun(ctx, s.Reader.Source(info.Key()), info, history.DecodeRun, f)
}

func readRun(ctx context.Context, src chunk.Source, info history.Info, decode func(chunk.Chunk) (*history.Run, error),
	f func(record.Dot, record.Edit) error) (*history.Run, []chunk.Hash, error) {
	c, err := chunk.GetOne(ctx, src, info.Hash)
	if err != nil {
		return nil, nil, err
	}
	run, err := decode(c)
	if err != nil {
		return nil, nil, err
	}
	replay := history.NewReplay(run)
	for hashes := range slices.Chunk(run.Blocks, 8) {
		blocks, err := src.Get(ctx, hashes)
		if err != nil {
			return nil, nil, err
		}
		for _, b := range blocks {
			if err := ReadBlock(replay, b, f); err != nil {
				return nil, nil, err
			}
		}
	}
	commits, err := replay.Finish()
	return run, commits, err
}

// ReadBlock passes f each edit of a run's next block.
func ReadBlock(replay *history.Replay, block chunk.Chunk, f func(record.Dot, record.Edit) error) error {
	edits, err := DecodeBlock(block, new(editblock.Buffer))
	if err != nil {
		return err
	}
	return ReadEdits(replay, edits, f)
}

// DecodeBlock is the part of ReadBlock that can be done for several blocks at once.
func DecodeBlock(block chunk.Chunk, into *editblock.Buffer) ([]record.Edit, error) {
	edits, err := into.Decode(block.Data)
	if err != nil {
		return nil, fmt.Errorf("block %s: %w", block.Hash.Short(), err)
	}
	return edits, nil
}

// ReadEdits is the rest of ReadBlock.
func ReadEdits(replay *history.Replay, edits []record.Edit, f func(record.Dot, record.Edit) error) error {
	for _, e := range edits {
		dot, err := replay.Next(e)
		if err != nil {
			return err
		}
		if err := f(dot, e); err != nil {
			return err
		}
	}
	return nil
}

// Commits returns a run and the hashes of its commits.
func (s Merger) Commits(ctx context.Context, info history.Info) (*history.Run, []chunk.Hash, error) {
	return s.ReadRun(ctx, info, func(record.Dot, record.Edit) error { return nil })
}

// CheckEnd fails unless a part ends in the commit that it says. Finding one in mid-run compares only the start of its hash.
func (s Merger) CheckEnd(ctx context.Context, p history.Part) error {
	if p.To == p.Last {
		return nil
	}
	_, commits, err := s.Commits(ctx, p.Info)
	if err == nil && commits[p.To-p.First] != p.End {
		err = op.BadInput("writer %s made no commit %s", p.Writer, p.End.Short())
	}
	return err
}
