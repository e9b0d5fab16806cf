package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// markSize is how much of each commit's hash an Info keeps.
const markSize = 8

// Info describes a run well enough to find, order and schedule it unread.
type Info struct {
	Hash        chunk.Hash // of the run's chunk
	Writer      record.Writer
	First, Last uint64
	Prev, Tip   chunk.Hash
	Parent      Version
	Edits       uint64
	Time        int64  // of its latest commit
	Marks       []byte // the start of each commit's hash
	Lineage
	// Plain says that the first commit has no message or outline, and is no import or copy. Older descriptions never do.
	Plain bool `cbor:",omitempty"`
	// Hearsay marks a description that came from a peer other than a station.
	Hearsay bool `cbor:",omitempty"`
}

// NewInfo describes the run with chunk hash h, whose commits have the given hashes.
func NewInfo(h chunk.Hash, r *Run, commits []chunk.Hash) Info {
	info := Info{Hash: h, Writer: r.Writer(), First: r.First, Last: r.First - 1, Prev: r.Prev, Parent: r.Parent}
	for i, c := range r.Commits {
		info.Append(c, commits[i])
	}
	return info
}

// Append describes one more commit.
func (i *Info) Append(c Commit, hash chunk.Hash) {
	if len(i.Marks) == 0 {
		i.Lineage, i.Plain = c.lineage(0), c.Message == "" && c.Outline.IsZero() && c.Kind != Import && !c.IsCopy()
	}
	i.Last, i.Tip = i.Last+1, hash
	i.Edits += c.Edits
	i.Time = max(i.Time, c.Time)
	i.Marks = append(i.Marks, hash[:markSize]...)
}

// WellFormed reports whether an Info from another peer is safe to use.
func (i Info) WellFormed() bool {
	return i.First > 0 && i.Last >= i.First && i.Last-i.First < MaxCommits &&
		uint64(len(i.Marks)) == (i.Last-i.First+1)*markSize && i.Parent.WellFormed() &&
		i.OriginFirst <= record.MaxSeq-(i.Last-i.First)
}

// Essence encodes what a root may depend on of the description.
func (i Info) Essence() []byte {
	i.Time, i.Plain, i.Hearsay = 0, false, false
	return Marshal(i)
}

// CompletedBy returns the true description of r, if i has its essence.
func (i Info) CompletedBy(r *Run) Info {
	rest := NewInfo(i.Hash, r, make([]chunk.Hash, len(r.Commits)))
	i.Time, i.Plain, i.Hearsay = rest.Time, rest.Plain, false
	return i
}

// LastTip returns the run's last commit.
func (i Info) LastTip() Tip { return Tip{Writer: i.Writer, Seq: i.Last, Hash: i.Tip} }

// PrevTip returns the commit before the run's first.
func (i Info) PrevTip() Tip { return Tip{Writer: i.Writer, Seq: i.First - 1, Hash: i.Prev} }

// Whole returns all of the run as a part.
func (i Info) Whole() Part { return Part{Info: i, From: i.First, To: i.Last} }

// Agrees reports whether t, a commit of the same writer, can be on the same
// chain as the run. Only commits in the run or just before it can disagree.
func (i Info) Agrees(t Tip) bool {
	switch {
	case t.Seq+1 == i.First:
		return t.Hash == i.Prev
	case t.Seq == i.Last:
		return t.Hash == i.Tip
	case t.Seq >= i.First && t.Seq < i.Last:
		return bytes.HasPrefix(i.Marks[(t.Seq-i.First)*markSize:], t.Hash[:markSize])
	}
	return true
}

// MayHold reports whether one of the run's commits may have a hash that starts with prefix.
func (i Info) MayHold(prefix []byte) bool {
	prefix = prefix[:min(len(prefix), markSize)]
	for mark := range slices.Chunk(i.Marks, markSize) {
		if bytes.HasPrefix(mark, prefix) {
			return true
		}
	}
	return false
}

// MayName is MayHold for the part's own commits.
func (p Part) MayName(prefix []byte) bool {
	from, to := (max(p.From, p.First)-p.First)*markSize, min((p.To+1-p.First)*markSize, uint64(len(p.Marks)))
	return from < to && Info{Marks: p.Marks[from:to]}.MayHold(prefix)
}

// A Stretch is the commits From to To of one writer.
type Stretch struct {
	Writer   record.Writer
	From, To uint64
	End      chunk.Hash `cbor:",omitzero"` // of commit To; zero if any branch will do
}

// StretchTo returns the commits after number held that lead to tip.
func StretchTo(held uint64, tip Tip) Stretch {
	return Stretch{Writer: tip.Writer, From: held + 1, To: tip.Seq, End: tip.Hash}
}

// JoinByWriter returns each writer's stretches in order, with those that overlap joined. They have no End.
func JoinByWriter(stretches []Stretch) (joined [][]Stretch) {
	inOrder := func(a, b Stretch) int { return cmp.Or(compareWriters(a.Writer, b.Writer), cmp.Compare(a.From, b.From)) }
	for _, s := range slices.SortedFunc(slices.Values(stretches), inOrder) {
		if s.End = (chunk.Hash{}); s.From > s.To {
			continue
		}
		if len(joined) == 0 || joined[len(joined)-1][0].Writer != s.Writer {
			joined = append(joined, []Stretch{s})
			continue
		}
		own := joined[len(joined)-1]
		if last := &own[len(own)-1]; s.From <= last.To {
			last.To = max(last.To, s.To)
		} else {
			joined[len(joined)-1] = append(own, s)
		}
	}
	return joined
}

// A Part is the commits From to To of one run. Parts are needed because a root
// can be named in mid-run, and because a copied folder seals the same commits
// into a shorter run.
type Part struct {
	Info
	From, To uint64
	End      chunk.Hash `cbor:",omitzero"` // of commit To, unless that is the run's last
}

// EndTip returns the part's last commit.
func (p Part) EndTip() Tip {
	if p.To == p.Last {
		return p.LastTip()
	}
	return Tip{Writer: p.Writer, Seq: p.To, Hash: p.End}
}

// EndsOf returns the last commit of each part.
func EndsOf(parts []Part) []Tip {
	tips := make([]Tip, len(parts))
	for i, p := range parts {
		tips[i] = p.EndTip()
	}
	return tips
}

// RunsOf returns the runs of the parts, each once.
func RunsOf(parts []Part) []Info {
	runs := make([]Info, len(parts))
	for i, p := range parts {
		runs[i] = p.Info
	}
	return Distinct(runs)
}

// Cover returns parts of the given runs that make up the commits of tip's
// writer after number held, in order. It reports whether the runs sufficed.
func Cover(runs []Info, held uint64, tip Tip) ([]Part, bool) {
	parts := Tail(runs, held, tip)
	if tip.Seq > held && (len(parts) == 0 || parts[0].From > held+1) {
		return nil, false
	}
	return parts, true
}

// Tail is like Cover, but returns the parts after the last gap.
func Tail(runs []Info, held uint64, tip Tip) (parts []Part) {
	var earlier, spanning []int // the positions of the runs that end before tip, latest first, and of those that have its number
	for i := range runs {
		if r := &runs[i]; r.Writer == tip.Writer && r.Last > held && r.First <= tip.Seq {
			earlier = append(earlier, i)
		}
	}
	slices.SortFunc(earlier, func(i, j int) int { return cmp.Compare(runs[j].Last, runs[i].Last) })
	for tip.Seq > held {
		for ; len(earlier) > 0 && runs[earlier[0]].Last >= tip.Seq; earlier = earlier[1:] {
			spanning = append(spanning, earlier[0])
		}
		spanning = slices.DeleteFunc(spanning, func(i int) bool { return runs[i].First > tip.Seq })
		slices.Sort(spanning)
		at := slices.IndexFunc(spanning, func(i int) bool { return runs[i].Agrees(tip) })
		if at < 0 {
			break
		}
		i := spanning[at]
		part := Part{Info: runs[i], From: max(runs[i].First, held+1), To: tip.Seq}
		if part.To < part.Last {
			part.End = tip.Hash
		}
		parts = append(parts, part)
		tip.Seq, tip.Hash = runs[i].First-1, runs[i].Prev
	}
	slices.Reverse(parts)
	return parts
}

// Beyond returns the tips of other whose numbers base has not reached.
func Beyond(ctx context.Context, src chunk.Source, base, other Root) (tips []Tip, err error) {
	err = DiffLogs(ctx, src, base, other, func(ours, theirs Tip) error {
		if ours.Seq < theirs.Seq {
			tips = append(tips, theirs)
		}
		return nil
	})
	return tips, err
}

// A RunIndex lists the runs that a store holds whole, by writer.
type RunIndex struct{ Store *chunk.Store }

func runIndexKey(i Info) string {
	return fmt.Sprintf("%s%s/%012x/%s", runIndexPrefix, i.Writer, i.Last, i.Hash.Short())
}

// Add lists a run, whose chunks must be in the store, as part of b.
func (RunIndex) Add(b *chunk.Batch, info Info) { b.Set(runIndexKey(info), Marshal(info)) }

// Remove unlists a run as part of b.
func (RunIndex) Remove(b *chunk.Batch, info Info) { b.Delete(runIndexKey(info)) }

// ListedRun returns the run that a note of any store lists, if it lists one.
func ListedRun(key string, value []byte) (info Info, ok bool) {
	ok = strings.HasPrefix(key, runIndexPrefix) && Unmarshal(value, &info) == nil
	return info, ok
}

// Has reports whether the run is listed.
func (s RunIndex) Has(info Info) bool {
	_, ok, err := s.Store.Meta(runIndexKey(info))
	return ok && err == nil
}

// Runs returns the runs that overlap a stretch.
func (s RunIndex) Runs(want Stretch) (runs []Info, err error) {
	prefix := fmt.Sprintf("%s%s/", runIndexPrefix, want.Writer)
	from := fmt.Sprintf("%s%012x", prefix, want.From)
	err = s.Store.ScanMetaInPages(prefix, from, func(key string, value []byte) error {
		var info Info
		if err := Unmarshal(value, &info); err != nil {
			return fmt.Errorf("%w; on a boat, run repair", unreadable(key, err))
		}
		if info.First <= want.To {
			runs = append(runs, info)
		} else if info.Last-want.To >= MaxCommits { // no run that ends later can start early enough
			return errStop
		}
		return nil
	})
	if err == errStop {
		err = nil
	}
	return runs, err
}

// Unreadable calls f for each note on the shelf that can't be decoded.
func (s RunIndex) Unreadable(f func(key string, meta []byte)) error {
	return s.Store.ScanMeta(runIndexPrefix, func(key string, value []byte) error {
		if Unmarshal(value, new(Info)) != nil {
			f(key, value)
		}
		return nil
	})
}

// Each calls f for every listed run.
func (s RunIndex) Each(f func(Info) error) error {
	return ScanMeta(s.Store, runIndexPrefix, func(_ string, info Info) error { return f(info) })
}

// EachInPages is Each for a search, which may miss a run that is listed meanwhile. It holds few in memory.
func (s RunIndex) EachInPages(f func(Info) error) error {
	return ScanMetaInPages(s.Store, runIndexPrefix, func(_ string, info Info) error { return f(info) })
}

// EachInParts is Each for a station's whole share, of which it holds a sixteenth in memory at a time.
// Only each writer's runs are read as of one moment.
func (s RunIndex) EachInParts(f func(Info) error) (skipped error) {
	for _, digit := range hexDigits {
		err := ScanMeta(s.Store, runIndexPrefix+string(digit), func(_ string, info Info) error { return f(info) })
		if skipped = cmp.Or(skipped, err); SkipUnreadable(err) != nil {
			return err
		}
	}
	return skipped
}

// ByWriter returns each writer's runs, by their first numbers.
func ByWriter(runs []Info) map[record.Writer][]Info {
	byWriter := map[record.Writer][]Info{}
	for _, r := range slices.SortedFunc(slices.Values(runs), func(a, b Info) int { return cmp.Compare(a.First, b.First) }) {
		byWriter[r.Writer] = append(byWriter[r.Writer], r)
	}
	return byWriter
}

// Uncovered returns the stretches that have a commit in none of the runs.
func Uncovered(want []Stretch, runs []Info) []Stretch { return Found(ByWriter(runs)).Uncovered(want) }

// Found has the runs that a search has found so far, as [ByWriter] returns them.
type Found map[record.Writer][]Info

// Add takes more runs.
func (f Found) Add(runs []Info) {
	for w, more := range ByWriter(runs) {
		f[w] = append(f[w], more...)
		slices.SortStableFunc(f[w], func(a, b Info) int { return cmp.Compare(a.First, b.First) })
	}
}

// Uncovered returns the stretches that have a commit in none of the runs.
func (f Found) Uncovered(want []Stretch) []Stretch {
	return slices.DeleteFunc(slices.Clone(want), f.covers)
}

// Covers reports whether none is uncovered.
func (f Found) Covers(want []Stretch) bool {
	return !slices.ContainsFunc(want, func(s Stretch) bool { return !f.covers(s) })
}

func (f Found) covers(s Stretch) bool {
	if !s.End.IsZero() {
		_, covered := Cover(f[s.Writer], s.From-1, Tip{Writer: s.Writer, Seq: s.To, Hash: s.End})
		return covered
	}
	for _, r := range f[s.Writer] {
		if r.First <= s.From {
			s.From = max(s.From, r.Last+1)
		}
	}
	return s.From > s.To
}

// Distinct orders runs by writer and number, and drops repeats.
func Distinct(runs []Info) []Info {
	slices.SortFunc(runs, func(a, b Info) int {
		return cmp.Or(compareWriters(a.Writer, b.Writer), cmp.Compare(a.First, b.First), a.Hash.Compare(b.Hash))
	})
	return slices.CompactFunc(runs, func(a, b Info) bool { return a.Hash == b.Hash })
}

// WithoutRuns returns those of the runs that are not among the others.
func WithoutRuns(runs, others []Info) []Info {
	drop := make(map[chunk.Hash]bool, len(others))
	for _, r := range others {
		drop[r.Hash] = true
	}
	return slices.DeleteFunc(slices.Clone(runs), func(r Info) bool { return drop[r.Hash] })
}

// LastTips returns the last commit of each run.
func LastTips(runs []Info) []Tip {
	tips := make([]Tip, len(runs))
	for i, r := range runs {
		tips[i] = r.LastTip()
	}
	return tips
}

// BasesOf returns the settled roots that the runs build on, and any more that are given.
func BasesOf(runs []Info, more ...chunk.Hash) []chunk.Hash {
	bases := slices.Clone(more)
	for _, r := range runs {
		bases = append(bases, r.Parent.Bases...)
	}
	slices.SortFunc(bases, chunk.Hash.Compare)
	return slices.Compact(bases)
}
