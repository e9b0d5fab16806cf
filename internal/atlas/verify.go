package atlas

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/settle"
	"tidewater/internal/wire"
)

// maxProblems bounds a report.
const maxProblems = 100

// A Report is what Verify found.
type Report struct {
	Records, Segments int64 // in the settled base
	Problems          []string
}

// Verify checks a version's hashes, that its trees are canonical, that its
// indexes equal its documents, and that its pending commits are what their
// authors signed. It fetches what this peer lacks, and fails only if it can't.
func (db *DB) Verify(ctx context.Context, version history.Version) (Report, error) {
	if err := db.Seal(); err != nil {
		return Report{}, err
	}
	defer db.Hold(version.Bases...)()
	a := &audit{db: db}
	rand.Read(a.salt[:])
	base, err := db.base(ctx, version)
	if err == nil {
		err = errors.Join(a.problem("the trees", a.trees(ctx, base)), a.problem("pending commits", a.commits(ctx, base, version)))
	} else {
		err = a.problem("the root", err)
	}
	if ctx.Err() != nil {
		return Report{}, context.Cause(ctx)
	}
	return a.report, err
}

// An audit compares the indexes with the documents without sorting anything:
// it sums salted hashes of the entries that each range has, and of those that
// the documents say it should have.
type audit struct {
	db   *DB
	salt [16]byte

	mu          sync.Mutex
	report      Report
	found, owed [256]tally // by range
}

type tally struct {
	entries int64
	sum     [4]uint64
}

func (t *tally) add(o tally) {
	t.entries += o.entries
	for i := range t.sum {
		t.sum[i] += o.sum[i]
	}
}

// problem notes err as a finding, unless it means that the check could not be made.
func (a *audit) problem(where string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, chunk.ErrDiskFull) || errors.Is(err, chunk.ErrClosed) ||
		errors.Is(err, ErrCollected) || errors.Is(err, op.ErrUnreachable) && !a.db.reader.Alone() {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.report.Problems) < maxProblems {
		a.report.Problems = append(a.report.Problems, fmt.Sprintf("%s: %v", where, err))
	}
	return nil
}

func (a *audit) commits(ctx context.Context, base history.Root, version history.Version) error {
	parts, err := a.db.parts(ctx, base, version.Tips, nil)
	if err != nil {
		return err
	}
	return settle.Each(ctx, len(parts), func(ctx context.Context, i int) error {
		_, _, err := a.db.shop.ReadRun(ctx, parts[i].Info, func(_ record.Dot, e record.Edit) error { return e.Validate() })
		return err
	})
}

func (a *audit) trees(ctx context.Context, base history.Root) error {
	db := a.db
	if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(base.Log)}); err != nil {
		return err
	}
	if err := prolly.Check(ctx, db.reader, prolly.Subtree{Hash: base.Log}, -1); err != nil {
		return fmt.Errorf("log: %w", err)
	}
	segments, err := db.shop.Segments(ctx, base)
	if err != nil {
		return err
	}
	top, err := prolly.EditTop(ctx, db.reader, new(chunk.Memory), chunk.Hash{}, segments)
	if err != nil {
		return err
	} else if top != base.Top {
		return errors.New("the top tree is not canonical")
	}
	log := history.NewPast(ctx, db.reader, history.Settled(base.Hash))
	err = settle.Each(ctx, len(segments), func(ctx context.Context, i int) error {
		where := fmt.Sprintf("segment %s of the %s", segments[i].Hash.Short(), index.Range(segments[i].Anchor[0]))
		return a.problem(where, a.segment(ctx, segments[i], log, len(segments)))
	})
	if err = errors.Join(err, log.Err()); err != nil || len(a.report.Problems) > 0 {
		return err
	}
	for r := range a.found {
		if found, owed := a.found[r], a.owed[r]; found != owed {
			err = errors.Join(err, fmt.Errorf("the %s range (%d entries) differs from what the documents give (%d)", index.Range(r), found.entries, owed.entries))
		}
	}
	return err
}

func (a *audit) segment(ctx context.Context, seg prolly.Subtree, log *history.Past, total int) error {
	var found, owed [256]tally
	var records int64
	var buf []byte
	count := func(into *[256]tally, key, value []byte) error {
		buf = append(wire.AppendBytes(append(buf[:0], a.salt[:]...), key), value...)
		sum, t := sha256.Sum256(buf), tally{entries: 1}
		for i := range t.sum {
			t.sum[i] = binary.LittleEndian.Uint64(sum[8*i:])
		}
		into[key[0]].add(t)
		return nil
	}
	owe := func(key, value []byte) error { return count(&owed, key, value) }
	var deriver index.Deriver
	err := a.db.reader.Scan(ctx, fetch.Want{From: []prolly.Subtree{seg}}, func(key, value []byte) error {
		if index.Range(key[0]) != index.Documents {
			return count(&found, key, value)
		}
		state := record.State(value)
		err := state.Validate()
		state.Dots(func(d record.Dot) {
			if !log.Has(d) && log.Err() == nil {
				err = fmt.Errorf("it holds commit %d of writer %s, which the log lacks", d.Seq, d.Writer)
			}
		})
		if err != nil {
			return fmt.Errorf("record %q: %w", index.ID(key), err)
		}
		if state.Live() {
			records++
		}
		return deriver.Changes(index.ID(key), nil, state, owe)
	})
	if err == nil {
		err = prolly.Check(ctx, a.db.reader.Source(seg.Anchor), seg, a.db.cfg.Bits)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for r := range found {
		a.found[r].add(found[r])
		a.owed[r].add(owed[r])
	}
	a.report.Records += records
	a.report.Segments++
	op.Report(ctx, op.Progress{Stage: "verifying", Unit: "segments", Done: a.report.Segments, Total: int64(total)})
	return err
}
