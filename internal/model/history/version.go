package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Version is a set of commits: those of some settled roots, and every
// writer's tip above them. Tips is complete, so no commit has to be read to
// learn what a version holds.
type Version struct {
	Bases []chunk.Hash // ascending; nearly always one
	Tips  []Tip        // ascending by writer
}

// MaxBases bounds the bases of a version from another peer: each is read for every writer that it is asked about.
const MaxBases = 64

// Settled returns the version of a settled root.
func Settled(root chunk.Hash) Version { return Version{Bases: []chunk.Hash{root}} }

// IsSettled reports whether v is just one settled root.
func (v Version) IsSettled() bool { return len(v.Bases) == 1 && len(v.Tips) == 0 }

// Equal reports whether both are written the same way.
func (v Version) Equal(o Version) bool {
	return slices.Equal(v.Bases, o.Bases) && slices.Equal(v.Tips, o.Tips)
}

// With returns v and the given tips.
func (v Version) With(tips ...Tip) Version {
	return Version{Bases: v.Bases, Tips: latest(slices.Concat(v.Tips, tips))}
}

// Seq returns the number of w's tip above the bases, or 0.
func (v Version) Seq(w record.Writer) uint64 { return v.Tip(w).Seq }

// Tip returns w's tip above the bases, whose number is 0 if it has none.
func (v Version) Tip(w record.Writer) Tip {
	i, ok := slices.BinarySearchFunc(v.Tips, w, func(t Tip, w record.Writer) int { return compareWriters(t.Writer, w) })
	if !ok {
		return Tip{Writer: w}
	}
	return v.Tips[i]
}

func compareWriters(a, b record.Writer) int { return bytes.Compare(a[:], b[:]) }

// latest returns the last of each writer's tips, ordered by writer.
func latest(tips []Tip) []Tip {
	tips = slices.Clone(tips)
	slices.SortFunc(tips, func(a, b Tip) int {
		return cmp.Or(compareWriters(a.Writer, b.Writer), cmp.Compare(b.Seq, a.Seq), a.Hash.Compare(b.Hash))
	})
	return slices.CompactFunc(tips, func(a, b Tip) bool { return a.Writer == b.Writer })
}

func (v Version) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(v.Bases)))
	for _, b := range v.Bases {
		dst = append(dst, b[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(v.Tips)))
	for _, t := range v.Tips {
		dst = append(append(dst, t.Writer[:]...), t.logValue()...)
	}
	return dst
}

// Digest identifies v as written. It is what the first commit of a run names as its parent.
func (v Version) Digest() chunk.Hash { return chunk.Sum(v.append([]byte{kindVersion})) }

// WellFormed reports whether v, which may have come from another peer, is ordered and has a base.
func (v Version) WellFormed() bool {
	for i, t := range v.Tips {
		if t.Seq == 0 || i > 0 && compareWriters(v.Tips[i-1].Writer, t.Writer) >= 0 {
			return false
		}
	}
	for i := 1; i < len(v.Bases); i++ {
		if v.Bases[i-1].Compare(v.Bases[i]) >= 0 {
			return false
		}
	}
	return len(v.Bases) > 0 && len(v.Bases) <= MaxBases
}

func readVersion(in *wire.Reader) Version {
	v := Version{Bases: make([]chunk.Hash, in.Count(len(chunk.Hash{})))}
	for i := range v.Bases {
		in.Fill(v.Bases[i][:])
	}
	for range in.Count(len(chunk.Hash{})) {
		var t Tip
		in.Fill(t.Writer[:])
		t.Seq = in.Uvarint()
		in.Fill(t.Hash[:])
		v.Tips = append(v.Tips, t)
	}
	if !v.WellFormed() {
		in.Fail()
	}
	return v
}

// Union returns a version that holds the commits of all the given ones. It reads
// nothing, so it may list more than is needed.
func Union(versions ...Version) (all Version) {
	for _, v := range versions {
		all.Bases, all.Tips = append(all.Bases, v.Bases...), append(all.Tips, v.Tips...)
	}
	slices.SortFunc(all.Bases, chunk.Hash.Compare)
	return Version{Bases: slices.Compact(all.Bases), Tips: latest(all.Tips)}
}

// Join is Union without any base or tip that another base implies. Both go by
// numbers, and so drop a branch of a writer that has forked; see [Ancestry].
func Join(ctx context.Context, src chunk.Source, versions ...Version) (Version, error) {
	all := Union(versions...)
	bases, err := MaximalRoots(ctx, src, all.Bases)
	if err != nil {
		return Version{}, err
	}
	var joined Version
	for _, b := range bases {
		joined.Bases = append(joined.Bases, b.Hash)
	}
	settled := NewPast(ctx, src, joined)
	for _, t := range all.Tips {
		if settled.Seq(t.Writer) < t.Seq {
			joined.Tips = append(joined.Tips, t)
		}
	}
	return joined, settled.Err()
}

// MaximalRoots returns, in ascending order, those roots that no other contains.
// Two different roots contain each other only if one is made up; the lower hash
// then wins, so that all peers still agree.
func MaximalRoots(ctx context.Context, src chunk.Source, hashes []chunk.Hash) ([]Root, error) {
	return maximalRoots(ctx, src, hashes, func(a, b Root) (bool, error) { return a.Contains(ctx, src, b) })
}

func maximalRoots(ctx context.Context, src chunk.Source, hashes []chunk.Hash, contains func(a, b Root) (bool, error)) ([]Root, error) {
	var maximal []Root
next:
	for _, h := range slices.Compact(slices.SortedFunc(slices.Values(hashes), chunk.Hash.Compare)) {
		root, err := LoadRoot(ctx, src, h)
		if err != nil {
			return nil, err
		}
		var others []Root
		for _, m := range maximal {
			if implied, err := contains(m, root); err != nil {
				return nil, err
			} else if implied {
				continue next
			}
			if implies, err := contains(root, m); err != nil {
				return nil, err
			} else if !implies {
				others = append(others, m)
			}
		}
		maximal = append(others, root)
	}
	return maximal, nil
}

// A Past answers "does this version hold that commit?". It reads the bases'
// logs one writer at a time, and remembers. It is safe for concurrent use.
//
// The merge rule wants a plain predicate, so a failed read is not returned but
// kept: nothing computed from a Past counts until Err has returned nil.
type Past struct {
	ctx     context.Context
	src     chunk.Source
	version Version
	settled *settledSeqs
}

// settledSeqs is the part of a Past that depends on the bases alone.
type settledSeqs struct {
	mu   sync.RWMutex
	seqs map[record.Writer]uint64
	err  error
}

// NewPast returns the past of v. It reads from src under ctx.
func NewPast(ctx context.Context, src chunk.Source, v Version) *Past {
	return &Past{ctx: ctx, src: src, version: v, settled: &settledSeqs{seqs: map[record.Writer]uint64{}}}
}

// Pasts returns the past of each part's parent. Those on the same bases share what they read.
func Pasts(ctx context.Context, src chunk.Source, parts []Part) []*Past {
	shared := map[chunk.Hash]*settledSeqs{}
	pasts := make([]*Past, len(parts))
	for i, part := range parts {
		pasts[i] = NewPast(ctx, src, part.Parent)
		bases := Version{Bases: part.Parent.Bases}.Digest()
		if s, ok := shared[bases]; ok {
			pasts[i].settled = s
		}
		shared[bases] = pasts[i].settled
	}
	return pasts
}

// Has reports whether the commit that made d is in the version.
func (p *Past) Has(d record.Dot) bool { return p.Seq(d.Writer) >= d.Seq }

// Seq returns the number of w's last commit in the version, or 0.
func (p *Past) Seq(w record.Writer) uint64 {
	s := p.settled
	s.mu.RLock()
	seq, ok := s.seqs[w]
	s.mu.RUnlock()
	if !ok {
		var err error
		seq, err = p.readSeq(w)
		s.mu.Lock()
		s.seqs[w], s.err = seq, cmp.Or(s.err, err)
		s.mu.Unlock()
	}
	return max(seq, p.version.Seq(w))
}

func (p *Past) readSeq(w record.Writer) (seq uint64, err error) {
	for _, h := range p.version.Bases {
		base, err := LoadRoot(p.ctx, p.src, h)
		if err != nil {
			return 0, err
		}
		tip, err := base.Tip(p.ctx, p.src, w)
		if err != nil {
			return 0, err
		}
		seq = max(seq, tip.Seq)
	}
	return seq, nil
}

// Err returns the first failure to read a log.
func (p *Past) Err() error {
	p.settled.mu.RLock()
	defer p.settled.mu.RUnlock()
	return p.settled.err
}

// HasRoot reports whether the version holds every commit of a settled root, as far as logs can tell.
func (p *Past) HasRoot(h chunk.Hash) (bool, error) {
	if len(p.version.Bases) == 0 || slices.Contains(p.version.Bases, h) {
		return len(p.version.Bases) > 0, nil
	}
	ours, err := LoadRoot(p.ctx, p.src, p.version.Bases[0])
	if err != nil {
		return false, err
	}
	theirs, err := LoadRoot(p.ctx, p.src, h)
	if err != nil {
		return false, err
	}
	err = DiffChains(p.ctx, p.src, ours, theirs, func(inOurs, inTheirs Chain) error {
		last := inTheirs.last()
		// A longer branch elsewhere in the version is presumed to hold a plain chain.
		if seq := p.Seq(last.Writer); !inOurs.mayHold(inTheirs) && (seq < last.Seq || seq == inOurs.last().Seq || inTheirs.Forked()) {
			return errStop
		}
		return nil
	})
	if err == errStop {
		return false, p.Err()
	}
	return err == nil, cmp.Or(err, p.Err())
}

// HasVersion reports whether the version holds every commit of v.
func (p *Past) HasVersion(v Version) (bool, error) {
	for _, t := range v.Tips {
		if p.Seq(t.Writer) < t.Seq {
			return false, p.Err()
		}
	}
	for _, base := range v.Bases {
		if ok, err := p.HasRoot(base); !ok {
			return false, err
		}
	}
	return true, p.Err()
}
