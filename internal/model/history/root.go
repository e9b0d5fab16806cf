// Package history defines what a root hash names: a settled root with its log,
// a commit, or several of them. It also holds the form in which commits are
// stored and sent, the run.
//
// A set of commits is never listed. It is described by a [Version]: settled
// roots, whose logs are version vectors, and the writers' tips above them.
package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The first byte of everything hashed here. Tree nodes use those below 0x10.
const (
	kindRoot = 0x10 + iota
	kindCommit
	kindRun
	kindUnion
	kindVersion
	kindHeadedCommit
	kindHeadedRun
	kindExactRun
)

// A Root is a settled root: the trees of a set of commits, and of nothing else.
type Root struct {
	Hash chunk.Hash
	Bits int        // one key in 2^Bits is an anchor
	Top  chunk.Hash // documents, indexes and conflicts; zero if empty
	Log  chunk.Hash // each writer's tip; zero if empty
}

// NewRoot returns the root over the given trees.
func NewRoot(bits int, top, log chunk.Hash) Root {
	r := Root{Bits: bits, Top: top, Log: log}
	r.Hash = r.Chunk().Hash
	return r
}

// Chunk encodes the root.
func (r Root) Chunk() chunk.Chunk {
	return chunk.New(slices.Concat([]byte{kindRoot, byte(r.Bits)}, r.Top[:], r.Log[:]))
}

// Valid reports whether r's fields, which may have come from another peer, agree with its hash.
func (r Root) Valid() bool { return r.Bits == int(byte(r.Bits)) && r.Hash == r.Chunk().Hash }

// DecodeRoot reads what Chunk wrote.
func DecodeRoot(c chunk.Chunk) (Root, error) {
	in := wire.NewReader(c.Data)
	if in.Byte() != kindRoot {
		in.Fail()
	}
	r := Root{Hash: c.Hash, Bits: int(in.Byte())}
	in.Fill(r.Top[:])
	in.Fill(r.Log[:])
	if in.Close() != nil {
		return Root{}, fmt.Errorf("chunk %s is not a settled root: %w", c.Hash.Short(), wire.ErrMalformed)
	}
	return r, nil
}

// LoadRoot reads the settled root with the given hash.
func LoadRoot(ctx context.Context, src chunk.Source, h chunk.Hash) (Root, error) {
	c, err := chunk.GetOne(ctx, src, h)
	if err != nil {
		return Root{}, err
	}
	return DecodeRoot(c)
}

// Tree returns where a walk of the tree with root node h starts.
func Tree(h chunk.Hash) []prolly.Subtree {
	if h.IsZero() {
		return nil
	}
	return []prolly.Subtree{{Hash: h}}
}

// A Tip is a writer's commit number Seq, and so all of that writer's commits up to it.
type Tip struct {
	Writer record.Writer
	Seq    uint64 // from 1; 0 means none
	Hash   chunk.Hash
}

func (t Tip) logValue() []byte { return append(binary.AppendUvarint(nil, t.Seq), t.Hash[:]...) }

// decodeTip reads a log entry. A nil value is a writer with no commit.
func decodeTip(key, value []byte) (Tip, error) {
	var t Tip
	if len(key) != len(t.Writer) {
		return t, fmt.Errorf("log entry: %w", wire.ErrMalformed)
	}
	t.Writer = record.Writer(key)
	if value == nil {
		return t, nil
	}
	in := wire.NewReader(value)
	t.Seq = in.Uvarint()
	in.Fill(t.Hash[:])
	if err := in.Close(); err != nil {
		return t, fmt.Errorf("log entry of writer %s: %w", t.Writer, err)
	}
	return t, nil
}

// Tip returns the last commit of w that r holds: if w has forked, of its longest branch.
func (r Root) Tip(ctx context.Context, src chunk.Source, w record.Writer) (Tip, error) {
	if r.Log.IsZero() {
		return Tip{Writer: w}, nil
	}
	value, err := prolly.Get(ctx, src, r.Log, w[:])
	if err != nil {
		return Tip{}, err
	}
	return decodeTip(w[:], value)
}

// Tips is Tip for many writers, and returns them in order.
func (r Root) Tips(ctx context.Context, src chunk.Source, writers []record.Writer) ([]Tip, error) {
	writers = slices.Compact(slices.SortedFunc(slices.Values(writers), compareWriters))
	tips, keys := make([]Tip, len(writers)), make(prolly.Keys, len(writers))
	for i := range writers {
		tips[i].Writer, keys[i] = writers[i], writers[i][:]
	}
	return tips, prolly.Scan(ctx, src, Tree(r.Log), keys, func(key, value []byte) (err error) {
		if i, wanted := slices.BinarySearchFunc(keys, key, bytes.Compare); wanted {
			tips[i], err = decodeTip(key, value)
		}
		return err
	})
}

// LogEntries counts the writers in r's log, and the commits that it lists after forks.
func (r Root) LogEntries(ctx context.Context, src chunk.Source) (entries uint64, err error) {
	err = prolly.Walk(ctx, src, Tree(r.Log), nil, nil, func(_ prolly.Subtree, n *prolly.Node) error {
		entries = n.Count()
		return prolly.SkipChildren
	})
	return entries, err
}

// NewestWriters returns the tips of the last n writers in r's log, last first. A writer's name starts with its day.
func (r Root) NewestWriters(ctx context.Context, src chunk.Source, n int) (tips []Tip, err error) {
	_, readErr := prolly.Backward(ctx, src, prolly.Subtree{Hash: r.Log}, func(key, value []byte) bool {
		if !inAnnex(key) {
			var tip Tip
			if tip, err = decodeTip(key, value); err == nil {
				tips = append(tips, tip)
			}
		}
		return err == nil && len(tips) < n
	})
	return tips, errors.Join(err, readErr)
}

// CheckLog reads all of r's log, and fails unless it has the form of one.
func (r Root) CheckLog(ctx context.Context, src chunk.Source) error {
	if err := prolly.Check(ctx, src, prolly.Subtree{Hash: r.Log}, -1); err != nil {
		return err
	}
	return DiffChains(ctx, src, Root{}, r, func(_, _ Chain) error { return nil })
}

// mostChecked is the bytes of changed entries that CheckLogBeside holds: those of 20,000 writers.
const mostChecked = 1 << 20

// CheckLogBeside is CheckLog, but reads only what differs from a sound root's log if that is little. Editing
// a log gives a log, so r's is one if those edits lead to it.
func (r Root) CheckLogBeside(ctx context.Context, src chunk.Source, sound Root) error {
	var changes []prolly.Change
	size := 0
	err := prolly.Diff(ctx, src, Tree(sound.Log), Tree(r.Log), nil, func(key, _, value []byte) error {
		if size += len(key) + len(value); size > mostChecked {
			return errStop
		}
		changes = append(changes, prolly.Change{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	})
	if err != nil && err != errStop {
		return err
	} else if err == nil {
		if log, err := sound.editLog(ctx, src, new(chunk.Memory), nil, changes); err == nil && log == r.Log {
			return DiffChains(ctx, src, sound, r, func(_, _ Chain) error { return nil })
		}
	}
	return r.CheckLog(ctx, src)
}

// DiffLogs calls f for each writer whose tips in a and b differ. It costs the
// size of the difference.
func DiffLogs(ctx context.Context, src chunk.Source, a, b Root, f func(inA, inB Tip) error) error {
	return diffEntries(ctx, src, a, b, f, func(_, _, _ []byte) error { return nil })
}

// diffEntries is DiffLogs, and then passes annexed the entries of the annex that differ.
func diffEntries(ctx context.Context, src chunk.Source, a, b Root, f func(inA, inB Tip) error, annexed func(key, av, bv []byte) error) error {
	return prolly.Diff(ctx, src, Tree(a.Log), Tree(b.Log), nil, func(key, av, bv []byte) error {
		if inAnnex(key) {
			return annexed(key, av, bv)
		}
		inA, errA := decodeTip(key, av)
		inB, errB := decodeTip(key, bv)
		if err := errors.Join(errA, errB); err != nil {
			return err
		}
		return f(inA, inB)
	})
}

var errStop = errors.New("stop")

// Contains reports whether r holds every commit that other holds, as far as their logs can tell.
func (r Root) Contains(ctx context.Context, src chunk.Source, other Root) (bool, error) {
	err := DiffChains(ctx, src, r, other, func(ours, theirs Chain) error {
		if !ours.mayHold(theirs) {
			return errStop
		}
		return nil
	})
	if err == errStop {
		return false, nil
	}
	return err == nil, err
}

// AdvanceLog returns the log of r with the given tips, which must be later than r's own.
func (r Root) AdvanceLog(ctx context.Context, src chunk.Source, sink chunk.Sink, tips []Tip) (chunk.Hash, error) {
	return r.editLog(ctx, src, sink, latest(tips), nil)
}

// editLog sets the entries of some writers, and makes changes to the annex.
func (r Root) editLog(ctx context.Context, src chunk.Source, sink chunk.Sink, tips []Tip, changes []prolly.Change) (chunk.Hash, error) {
	for i := range tips {
		changes = append(changes, prolly.Change{Key: tips[i].Writer[:], Value: tips[i].logValue()})
	}
	slices.SortFunc(changes, func(a, b prolly.Change) int { return bytes.Compare(a.Key, b.Key) })
	log, err := prolly.Edit(ctx, src, sink, r.Log, prolly.Changes(changes))
	return log.Hash, err
}

// Forked reports whether any writer in r's log has signed two histories.
func (r Root) Forked(ctx context.Context, src chunk.Source) (bool, error) {
	return NewLedger(ctx, src, r).forked()
}

// Tops returns where walks of the roots' records start.
func Tops(roots []Root) (trees []prolly.Subtree) {
	for _, root := range roots {
		trees = append(trees, Tree(root.Top)...)
	}
	return trees
}
