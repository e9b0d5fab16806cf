// Package recovery gets a peer going again when commits are lost: from its own disk, or from all the stations.
//
// A commit names those before it by hash, so one that follows a lost commit can be neither read nor settled. The one
// remedy is a [Replay], which commits a copy of each: the same edits, time and origin under a new writer, on the same
// parent less what is lost. [Repair], the opening of a damaged journal and package rescue all use it.
package recovery

import (
	"context"
	"encoding/binary"
	"sort"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// An Original is a commit that is to be copied. Nothing in it need be signed: the copy is the replaying member's word.
type Original struct {
	history.Commit
	Tip    history.Tip
	Parent history.Version
	Author [32]byte
	Marked bool // see [atlas.IsMarked]
	// Anonymous says that the commit's dot is not known, and that Tip only names it within the script.
	// It is then committed as a new commit, and not as a copy.
	Anonymous bool
}

// OriginalOf returns a commit that has been read from its run.
func OriginalOf(c core.Logged) Original {
	return Original{Commit: c.Commit, Tip: c.Tip(), Parent: c.Parent, Author: c.Author, Marked: c.Marked}
}

// Dot returns the commit's own dot.
func (o Original) Dot() record.Dot {
	return record.Dot{Time: o.Time, Writer: o.Tip.Writer, Seq: o.Tip.Seq}
}

// Origin returns the dot that the commit shares with all its copies.
func (o Original) Origin() record.Dot { return o.Header.Origin(o.Dot()) }

// A Script is commits in an order in which each comes after its past, with their edits. It holds the commits in memory,
// and the edits in scratch space. It is filled, then sealed, and then read.
type Script struct {
	commits  []scripted
	byHash   map[chunk.Hash]int
	byWriter map[record.Writer][]int
	size     int

	edits  *extsort.Set // a commit's index, and a serial number → an edit
	writer *extsort.Writer
	serial uint64
	row    []byte
}

// A scripted is a commit of a script. One that follows the commit before it, and nothing else, shares its Parent.
type scripted struct {
	Original
	follows bool
}

// NewScript returns an empty script, which must be closed.
func NewScript(space *extsort.Space) *Script {
	s := &Script{byHash: map[chunk.Hash]int{}, byWriter: map[record.Writer][]int{}, edits: space.NewSet()}
	s.writer = s.edits.NewWriter()
	return s
}

// Close frees the script's scratch space.
func (s *Script) Close() {
	_ = s.Seal() // its rows are not wanted
	s.edits.Close()
}

// Len returns the number of commits.
func (s *Script) Len() int { return len(s.commits) }

// Size returns about how much memory the commits take.
func (s *Script) Size() int { return s.size }

// Has reports whether a commit with this hash has been added.
func (s *Script) Has(commit chunk.Hash) bool {
	_, ok := s.byHash[commit]
	return ok
}

// At returns commit i. Its count of edits is of those in the script.
func (s *Script) At(i int) Original {
	o := s.commits[i].Original
	if s.commits[i].follows {
		o.Parent = o.Parent.With(s.commits[i-1].Tip)
	}
	return o
}

// buildsOn reports whether commit i names the earlier commit j, or a later one of that writer, in its parent.
func (s *Script) buildsOn(i, j int) bool {
	c, t := s.commits[i], s.commits[j].Tip
	return c.follows && c.Tip.Writer == t.Writer || c.Parent.Seq(t.Writer) >= t.Seq
}

// Add appends a commit, which has no edits until AddEdit gives it some.
func (s *Script) Add(o Original) {
	const commitBytes, tipBytes = 1 << 10, 56 // with all that a replay holds for each
	c, n := scripted{Original: o}, len(s.commits)
	if c.Edits = 0; n > 0 {
		last := s.commits[n-1]
		if c.follows = last.Tip.Writer == o.Tip.Writer && o.Parent.Equal(last.Parent.With(last.Tip)); c.follows {
			c.Parent = last.Parent
		}
	}
	if s.size += commitBytes + len(o.Message) + len(o.Table); !c.follows {
		s.size += tipBytes * (len(o.Parent.Tips) + len(o.Parent.Bases))
	}
	s.commits, s.byHash[o.Tip.Hash] = append(s.commits, c), n
	s.byWriter[o.Tip.Writer] = append(s.byWriter[o.Tip.Writer], n)
}

// AddEdit appends an edit to the last commit.
func (s *Script) AddEdit(e record.Edit) error {
	s.commits[len(s.commits)-1].Edits++
	return s.store(len(s.commits)-1, e)
}

func (s *Script) store(i int, e record.Edit) error {
	s.serial, s.row = s.serial+1, e.Append(s.row[:0])
	return s.writer.Add(binary.BigEndian.AppendUint64(indexKey(i), s.serial), s.row)
}

func indexKey(i int) []byte { return binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(i)) }

// An EditFilter reports whether an edit of the commit with a dot is wanted.
type EditFilter func(record.Dot, record.Edit) (bool, error)

// A RunReader is an [atlas.DB], or an [view.Unsettled].
type RunReader interface {
	ReadRun(context.Context, history.Info, func(record.Dot, record.Edit) error) ([]core.Logged, error)
}

// AddPart appends the commits of a part, on that part's Parent, with the edits that keep accepts, or all if it is nil.
// It leaves out a recompute request, which has no edits, and which only a station may make.
func (s *Script) AddPart(ctx context.Context, runs RunReader, p history.Part, keep EditFilter) error {
	if history.Recomputes(p.Writer) {
		return nil
	}
	first, counts := len(s.commits), make([]uint64, p.To-p.From+1)
	commits, err := runs.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) (err error) {
		wanted := p.From <= d.Seq && d.Seq <= p.To
		if wanted && keep != nil {
			wanted, err = keep(d, e)
		}
		if !wanted || err != nil {
			return err
		}
		counts[d.Seq-p.From]++
		return s.store(first+int(d.Seq-p.From), e)
	})
	if err != nil {
		return err
	}
	parent := p.Parent
	for _, c := range commits[:p.To-p.First+1] {
		if c.Parent, parent = parent, parent.With(c.Tip()); c.Dot.Seq >= p.From {
			s.Add(OriginalOf(c))
			s.commits[len(s.commits)-1].Edits = counts[c.Dot.Seq-p.From]
		}
	}
	return nil
}

func (s *Script) addParts(ctx context.Context, runs RunReader, parts []history.Part, keep EditFilter) error {
	for _, p := range parts {
		if err := s.AddPart(ctx, runs, p, keep); err != nil {
			return err
		}
	}
	return nil
}

// widenParent adds a version to the parent of commit i, and so to the past of those that build on it.
func (s *Script) widenParent(i int, v history.Version) {
	s.commits[i].Parent, s.commits[i].follows = history.Union(s.At(i).Parent, v), false
}

// MapParents replaces each commit's parent by another way of writing it.
func (s *Script) MapParents(f func(history.Version) history.Version) {
	for i := range s.commits {
		if c := &s.commits[i]; c.follows {
			c.Parent = s.commits[i-1].Parent
		} else {
			c.Parent = f(c.Parent)
		}
	}
}

// Bases returns the settled roots that the commits build on.
func (s *Script) Bases() []chunk.Hash {
	var bases []history.Version
	for _, c := range s.commits {
		if !c.follows {
			bases = append(bases, history.Version{Bases: c.Parent.Bases})
		}
	}
	return history.Union(bases...).Bases
}

// Stretches returns the commits, by writer.
func (s *Script) Stretches() (all []history.Stretch) {
	for w, own := range s.byWriter {
		all = append(all, history.Stretch{Writer: w, From: s.commits[own[0]].Tip.Seq, To: s.commits[own[len(own)-1]].Tip.Seq})
	}
	return all
}

// Seal ends the filling.
func (s *Script) Seal() (err error) {
	if s.writer != nil {
		err, s.writer = s.writer.Close(), nil
	}
	return err
}

// EachEdit passes f, in order, the edits of the commits from index from up to index to. Each is valid during the call.
func (s *Script) EachEdit(from, to int, f func(i int, e record.Edit) error) error {
	it := s.edits.Read(indexKey(from), indexKey(to))
	defer it.Close()
	for it.Next() {
		e, err := record.DecodeEdit(it.Value())
		if err == nil {
			err = f(int(binary.BigEndian.Uint32(it.Key())), e)
		}
		if err != nil {
			return err
		}
	}
	return it.Err()
}

// latest returns the index of t's commit, or else of the last one of its writer before it. It is -1 if there is none
// among the first n.
func (s *Script) latest(t history.Tip, n int) int {
	if i, ok := s.byHash[t.Hash]; ok && i < n && s.commits[i].Tip == t {
		return i
	}
	own := s.byWriter[t.Writer]
	after := sort.Search(len(own), func(k int) bool { return own[k] >= n || s.commits[own[k]].Tip.Seq >= t.Seq })
	if after == 0 {
		return -1
	}
	return own[after-1]
}
