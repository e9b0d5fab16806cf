package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A writer forks by signing two commits with one number. A number then no longer
// says which commits a root holds, so the log lists them one by one, from the
// fork on. Those entries follow all the writers', in a log's annex, which is
// empty in an atlas without forks.
const (
	annex      = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff" // nobody can make a writer with this id
	twigPrefix = annex + "\x01"
)

func inAnnex(key []byte) bool { return bytes.HasPrefix(key, []byte(annex)) }

// A Chain is the commits of one writer that a root holds.
type Chain struct {
	Trunk Tip    // the last commit before any fork
	Twigs []Twig // all commits after that, by number and then hash
}

// A Twig is one commit of a writer that has forked.
type Twig struct {
	Tip
	Prev chunk.Hash
}

func (t Twig) prev() Tip { return Tip{Writer: t.Writer, Seq: t.Seq - 1, Hash: t.Prev} }

func compareTips(a, b Tip) int {
	return cmp.Or(compareWriters(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq), a.Hash.Compare(b.Hash))
}

// DistinctTips returns the tips of all the lists in order, each once. A writer may have several.
func DistinctTips(lists ...[]Tip) []Tip {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(lists...)), compareTips))
}

// WithoutTips returns those of the tips that are not among the others.
func WithoutTips(tips, others []Tip) []Tip {
	drop := make(map[Tip]bool, len(others))
	for _, t := range others {
		drop[t] = true
	}
	return slices.DeleteFunc(slices.Clone(tips), func(t Tip) bool { return drop[t] })
}

// newChain returns the chain of a trunk and any commits that descend from it.
func newChain(trunk Tip, twigs []Twig) Chain {
	slices.SortFunc(twigs, func(a, b Twig) int { return compareTips(a.Tip, b.Tip) })
	for len(twigs) == 1 || len(twigs) > 1 && twigs[0].Seq != twigs[1].Seq {
		trunk, twigs = twigs[0].Tip, twigs[1:]
	}
	return Chain{Trunk: trunk, Twigs: twigs}
}

// Forked reports whether the writer has two commits with one number.
func (c Chain) Forked() bool { return len(c.Twigs) > 0 }

func (c Chain) find(t Tip) (int, bool) {
	return slices.BinarySearchFunc(c.Twigs, t, func(twig Twig, t Tip) int { return compareTips(twig.Tip, t) })
}

// first returns the index of the first twig numbered seq or more.
func (c Chain) first(seq uint64) int {
	i, _ := c.find(Tip{Writer: c.Trunk.Writer, Seq: seq})
	return i
}

// twin returns how many twigs with its number come before twig i.
func (c Chain) twin(i int) uint32 { return uint32(i - c.first(c.Twigs[i].Seq)) }

func (c Chain) index(d record.Dot) (int, bool) {
	i := c.first(d.Seq) + int(d.Twin)
	return i, i < len(c.Twigs) && c.Twigs[i].Seq == d.Seq
}

// Commit returns the commit that made d, if that is a twig.
func (c Chain) Commit(d record.Dot) (Tip, bool) {
	if i, ok := c.index(d); ok {
		return c.Twigs[i].Tip, true
	}
	return Tip{}, false
}

// Holds reports whether the chain has commit t. A log can't be sure of one whose
// number is inside the trunk, and presumes that it has: see [Ancestry].
func (c Chain) Holds(t Tip) (held, sure bool) {
	if t.Seq < c.Trunk.Seq {
		return true, t.Seq == 0
	}
	_, found := c.find(t)
	return found || t == c.Trunk, true
}

// LeadsTo reports whether later is the twig earlier, or a twig that descends from it.
func (c Chain) LeadsTo(earlier, later Tip) bool {
	for i, ok := c.find(later); ok && later.Seq > earlier.Seq; i, ok = c.find(later) {
		later = c.Twigs[i].prev()
	}
	return later == earlier
}

// last is what the writer's own entry in the log has.
func (c Chain) last() Tip {
	if c.Forked() {
		return c.Twigs[len(c.Twigs)-1].Tip
	}
	return c.Trunk
}

// claims returns the commits that a log names for this chain.
func (c Chain) claims() (tips []Tip) {
	for _, t := range c.Twigs {
		tips = append(tips, t.Tip)
	}
	if tips == nil && c.Trunk.Seq > 0 {
		return []Tip{c.Trunk}
	}
	return tips
}

// Ends returns the commits that no other of the chain follows.
func (c Chain) Ends() []Tip {
	followed := map[Tip]bool{}
	for _, t := range c.Twigs {
		followed[t.prev()] = true
	}
	return slices.DeleteFunc(c.claims(), func(t Tip) bool { return followed[t] })
}

// mayHold reports whether, as far as logs can tell, c has all of other.
func (c Chain) mayHold(other Chain) bool {
	if other.Forked() && (!c.Forked() || c.Trunk.Seq > other.Trunk.Seq) {
		return false
	}
	return !slices.ContainsFunc(other.claims(), func(t Tip) bool { held, _ := c.Holds(t); return !held })
}

func (t Twig) change() prolly.Change {
	key := binary.BigEndian.AppendUint64(append([]byte(twigPrefix), t.Writer[:]...), t.Seq)
	return prolly.Change{Key: append(key, t.Hash[:]...), Value: t.Prev[:]}
}

func decodeTwig(key, value []byte) (t Twig, err error) {
	in := wire.NewReader(key[len(twigPrefix):])
	var seq [8]byte
	in.Fill(t.Writer[:])
	in.Fill(seq[:])
	in.Fill(t.Hash[:])
	if t.Seq = binary.BigEndian.Uint64(seq[:]); in.Close() != nil || t.Seq == 0 || len(value) != len(t.Prev) {
		return t, fmt.Errorf("log entry of a forked writer: %w", wire.ErrMalformed)
	}
	t.Prev = chunk.Hash(value)
	return t, nil
}

// A Ledger reads a root's log a writer at a time, and remembers. It is safe for concurrent use.
type Ledger struct {
	ctx    context.Context
	src    chunk.Source
	root   Root
	forked func() (bool, error)

	mu     sync.Mutex
	chains map[record.Writer]Chain
}

// NewLedger returns the ledger of root. It reads from src under ctx.
func NewLedger(ctx context.Context, src chunk.Source, root Root) *Ledger {
	l := &Ledger{ctx: ctx, src: src, root: root, chains: map[record.Writer]Chain{}}
	l.forked = sync.OnceValues(func() (bool, error) {
		if err := l.scan(twigPrefix, func(_, _ []byte) error { return errStop }); err != errStop {
			return false, err
		}
		return true, nil
	})
	return l
}

// scan passes f the entries whose keys start with prefix.
func (l *Ledger) scan(prefix string, f func(key, value []byte) error) error {
	const beyondAnyKey = 64
	span := prolly.Span{Lo: []byte(prefix), Hi: append([]byte(prefix), bytes.Repeat([]byte{0xff}, beyondAnyKey)...)}
	return prolly.Scan(l.ctx, l.src, Tree(l.root.Log), prolly.Spans{span}, func(key, value []byte) error {
		if !span.Contains(key) {
			return nil
		}
		return f(key, value)
	})
}

// Chain returns the commits of w.
func (l *Ledger) Chain(w record.Writer) (Chain, error) {
	l.mu.Lock()
	c, ok := l.chains[w]
	l.mu.Unlock()
	if ok {
		return c, nil
	}
	last, err := l.root.Tip(l.ctx, l.src, w)
	if err == nil {
		c, err = l.chainTo(last)
	}
	if err != nil {
		return Chain{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chains[w] = c
	return c, nil
}

// chainTo is Chain for a writer whose own entry has been read. It remembers nothing.
func (l *Ledger) chainTo(last Tip) (Chain, error) {
	c := Chain{Trunk: last}
	forked, err := l.forked()
	if forked {
		err = l.scan(twigPrefix+string(last.Writer[:]), func(key, value []byte) error {
			t, err := decodeTwig(key, value)
			c.Twigs = append(c.Twigs, t)
			return err
		})
	}
	if err == nil && c.last() != last {
		err = fmt.Errorf("log entries of writer %s: %w", last.Writer, wire.ErrMalformed)
	}
	if err != nil {
		return Chain{}, err
	}
	if c.Forked() {
		c.Trunk = c.Twigs[0].prev()
	}
	return c, nil
}

// DiffChains calls f for each writer whose commits in a and b differ. It costs
// the size of the difference, and of the forks of those writers.
func DiffChains(ctx context.Context, src chunk.Source, a, b Root, f func(inA, inB Chain) error) error {
	ledgerA, ledgerB := NewLedger(ctx, src, a), NewLedger(ctx, src, b)
	visited, regrown := map[record.Writer]bool{}, map[record.Writer]bool{}
	err := diffEntries(ctx, src, a, b, func(tipA, tipB Tip) error {
		inA, errA := ledgerA.chainTo(tipA)
		inB, errB := ledgerB.chainTo(tipB)
		if err := cmp.Or(errA, errB); err != nil {
			return err
		} else if inA.Forked() || inB.Forked() {
			visited[tipA.Writer] = true
		}
		return f(inA, inB)
	}, func(key, av, bv []byte) error {
		if !bytes.HasPrefix(key, []byte(twigPrefix)) {
			return nil
		}
		if av == nil {
			av = bv
		}
		t, err := decodeTwig(key, av)
		regrown[t.Writer] = true
		return err
	})
	for _, w := range slices.SortedFunc(maps.Keys(regrown), compareWriters) {
		if err != nil || visited[w] {
			continue
		}
		inA, errA := ledgerA.Chain(w)
		inB, errB := ledgerB.Chain(w)
		if err = cmp.Or(errA, errB); err == nil {
			err = f(inA, inB)
		}
	}
	return err
}

// Ends returns the last commit of every branch of every writer in r.
func (r Root) Ends(ctx context.Context, src chunk.Source) (tips []Tip, err error) {
	err = DiffChains(ctx, src, Root{}, r, func(_, c Chain) error {
		tips = append(tips, c.Ends()...)
		return nil
	})
	return tips, err
}

// showsFork reports whether the logs of a and b, taken together, have a fork that one of them lacks.
func showsFork(ctx context.Context, src chunk.Source, a, b Root) (bool, error) {
	err := diffEntries(ctx, src, a, b, func(inA, inB Tip) error {
		if inA.Seq == inB.Seq {
			return errStop
		}
		return nil
	}, func(_, _, _ []byte) error { return errStop })
	if err == errStop {
		return true, nil
	}
	return false, err
}
