package credit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Credits are those of the records of an answer.
type Credits struct {
	Datasets []Dataset `json:"datasets"`
	// Incomplete says that some records' commits were out of reach, so that a data set may be missing.
	Incomplete bool `json:"incomplete,omitempty"`
	// Events says that some of the records were imported under a table of events.
	Events bool `json:"-" cbor:"events,omitempty"`
	// Outlines has those of the records' imports, the newest first, if they were asked for. An empty one stands for
	// imports under a table of events that have none.
	Outlines [][]byte `json:"-" cbor:"outlines,omitempty"`
	// LacksOutlines says that some of those were out of reach, and are empty too.
	LacksOutlines bool `json:"-" cbor:"lacks_outlines,omitempty"`
}

// A Dataset is a credit, and how many of an answer's records it is for.
type Dataset struct {
	Credit
	Records int64 `json:"records"`
}

// Lines returns the credits for people to read. c may be nil.
func (c *Credits) Lines() (lines []string) {
	if c == nil {
		return nil
	}
	for _, d := range c.Datasets {
		lines = append(lines, d.String())
	}
	if c.Incomplete {
		lines = append(lines, "Some records may be of data sets whose credits were out of reach. Export again with a station in reach before you pass them on.")
	}
	return lines
}

// FromLines is the inverse of Lines, but for the numbers of records and a full stop at the end of a part.
func FromLines(lines []string) *Credits {
	c := new(Credits)
	for _, line := range lines {
		var d Dataset
		rest := ". " + strings.TrimSuffix(strings.TrimSpace(line), ".")
		rest, d.Citation, _ = strings.Cut(rest, ". Cite as: ")
		rest, d.Licence, _ = strings.Cut(rest, ". Licence: ")
		d.Title = strings.TrimPrefix(rest, ". ")
		c.Datasets = append(c.Datasets, d)
	}
	return c
}

// Joined returns one credit that names all the data sets.
func (c *Credits) Joined() (all Credit) {
	join := func(to *string, part string) {
		if part != "" && !strings.Contains("; "+*to+"; ", "; "+part+"; ") {
			*to = strings.TrimPrefix(*to+"; "+part, "; ")
		}
	}
	for _, d := range c.Datasets {
		join(&all.Title, d.Title)
		join(&all.Licence, d.Licence)
		join(&all.Citation, d.Citation)
	}
	return all
}

// A Finder looks credits up. It notes what it learns in the store, so that it can answer again at sea.
type Finder struct {
	Reader   fetch.Reader
	FindRuns func(context.Context, []history.Stretch) ([]history.Info, error)
	// Past, unless it is nil, is that of the records. A message may name any commit, but only one in there has a credit to give.
	Past *history.Past
	// Outlines are wanted too.
	Outlines bool
	// Piecemeal asks for a few commits at a time, so that a link which is cut keeps most of what it has carried.
	Piecemeal bool

	used   func(record.Writer, note) // may be nil
	noting bool                      // so hearsay won't do
}

const (
	notePrefix = "credit/"
	runsAtOnce = 32
	// commitsInAPiece have runs whose list and chunks take under 10 kB.
	commitsInAPiece = 12
)

// A note says what credit the commits of one run have.
type note struct {
	First, Last uint64
	Credit      Credit
	Sources     []source   `cbor:",omitempty"` // whose credits they have instead
	StandIns    []standIn  `cbor:",omitempty"` // the copies that were made with it, or that it names
	Import      bool       `cbor:",omitempty"` // and so restores no values
	Copy        bool       `cbor:",omitempty"` // of a commit whose sources may have been lost since
	Events      bool       `cbor:",omitempty"` // its records came under events
	Outline     outlineRef `cbor:",omitzero"`
}

// Find returns the credits of the tallied records, the largest data set first.
func (f Finder) Find(ctx context.Context, t Tally) (*Credits, error) {
	found, err := f.find(ctx, t)
	if err != nil {
		return nil, err
	}
	records := found.records
	c := &Credits{Datasets: []Dataset{}, Incomplete: len(found.unknown) > 0, Events: found.events}
	for credit, n := range records {
		if n > 0 && credit != (Credit{}) {
			c.Datasets = append(c.Datasets, Dataset{credit, n})
		}
	}
	slices.SortFunc(c.Datasets, largestFirst)
	if f.Outlines {
		c.Outlines, c.LacksOutlines = f.readOutlines(ctx, found.outlines)
	}
	return c, nil
}

// Note has the credits of the tallied records at hand for later. It fails if
// some are out of reach or can't be saved, but not for those that an older revert has left unnamed.
func (f Finder) Note(ctx context.Context, t Tally) error {
	f.noting = true
	found, err := f.find(ctx, t)
	if err == nil && slices.ContainsFunc(found.unknown, func(s source) bool { return s != source{} }) {
		err = op.Unreachable("some of their data sets' credits are out of reach")
	}
	if err == nil && f.Outlines {
		f.readOutlines(ctx, found.outlines) // an export says if it lacks one
	}
	return cmp.Or(err, found.unsaved)
}

// madeUp reports whether a message's source is known to be no commit.
func (f Finder) madeUp(s source) bool {
	return f.Past != nil && s != source{} && (s.Seq == 0 || f.Past.Seq(s.Writer) < s.Seq && f.Past.Err() == nil)
}

type finding struct {
	records  map[Credit]int64
	sources  map[Credit]source // a commit that has each
	unknown  []source          // those that were out of reach
	unsaved  error             // why some of the notes are not in the store
	events   bool
	outlines outlineSet
}

// find looks up the tallied commits, and then those whose credits they have taken over.
func (f Finder) find(ctx context.Context, tally Tally) (finding, error) {
	t, origins := tally.byCommit()
	found := finding{records: map[Credit]int64{}, sources: map[Credit]source{}, outlines: outlineSet{}}
	for followed := map[source]bool{}; len(t) > 0; {
		next := counts{}
		take := func(w record.Writer, n note) {
			seqs := t.within(w, n)
			if len(seqs) > 0 && f.used != nil {
				f.used(w, n)
			}
			for _, seq := range seqs {
				at, records := source{w, seq}, t[w][seq]
				for origin, restored := range origins[at] {
					if s, ok := f.creditedFor(n, origin); ok {
						next.add(s, restored)
						records -= restored
					}
				}
				delete(origins, at)
				if delete(t[w], seq); records == 0 {
					continue
				}
				found.events = found.events || n.Events
				found.outlines.add(n, at)
				if len(n.Sources) == 0 || n.Copy && slices.ContainsFunc(n.Sources, f.madeUp) {
					found.records[n.Credit], found.sources[n.Credit] = found.records[n.Credit]+records, at
				}
				if len(n.Sources) > 0 && !followed[at] {
					followed[at] = true
					for _, s := range n.Sources {
						next.add(s, records)
					}
				}
			}
		}
		if err := f.recall(notePrefix, t, take); err != nil {
			return found, err
		}
		if err := f.learnAll(ctx, t, &found, take); err != nil && !errors.Is(err, op.ErrUnreachable) {
			return found, fmt.Errorf("look up the credits: %w", err)
		}
		if !f.noting {
			if err := f.recall(hearsayPrefix, t, take); err != nil {
				return found, err
			}
		}
		for w, left := range t {
			for seq := range left {
				found.unknown = append(found.unknown, source{w, seq})
			}
		}
		for w, seqs := range next {
			maps.DeleteFunc(seqs, func(seq uint64, _ int64) bool { return f.madeUp(source{w, seq}) })
		}
		t = next
	}
	return found, nil
}

// learnAll is learn for all the commits of t, of which take removes those that it is passed. It saves the notes as it goes.
func (f Finder) learnAll(ctx context.Context, t counts, found *finding, take func(record.Writer, note)) error {
	most := math.MaxInt
	if f.Piecemeal {
		most = commitsInAPiece
	}
	for want := range t.stretches(most) {
		var notes chunk.Batch
		err := f.learn(ctx, t, want, &notes, take)
		// The notes are only a cache, and a full disk is no reason to fail an export.
		found.unsaved = cmp.Or(found.unsaved, f.Reader.Store.Apply(&notes), f.Reader.Store.Sync())
		if err != nil {
			return err
		}
	}
	return nil
}

// stretches yields lists that each span at most so many of the commits. It leaves out those that are removed meanwhile.
func (t counts) stretches(most int) iter.Seq[[]history.Stretch] {
	return func(yield func([]history.Stretch) bool) {
		var want []history.Stretch
		spanned := 0
		for w, seqs := range t {
			for _, seq := range slices.Sorted(maps.Keys(seqs)) {
				if _, left := seqs[seq]; !left || w == (record.Writer{}) {
					continue
				} else if len(want) == 0 || want[len(want)-1].Writer != w {
					want = append(want, history.Stretch{Writer: w, From: seq})
				}
				if want[len(want)-1].To, spanned = seq, spanned+1; spanned < most {
					continue
				} else if !yield(want) {
					return
				}
				want, spanned = nil, 0
			}
		}
		if len(want) > 0 {
			yield(want)
		}
	}
}

// learn notes in b the credits of as many of the stretches' runs as can be reached, and passes each to take.
func (f Finder) learn(ctx context.Context, t counts, want []history.Stretch, b *chunk.Batch, take func(record.Writer, note)) error {
	runs, err := f.FindRuns(ctx, want)
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return r.First == r.Last && t[r.Writer][r.First] == 0 })
	var lone []prolly.Subtree
	for _, info := range runs {
		if mayHaveCredit(info) {
			lone = append(lone, prolly.Subtree{Hash: info.Hash, Anchor: info.Key()})
		}
	}
	reader, unreached := f.Reader.Having(ctx, lone)
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(runsAtOnce)
	for _, info := range runs {
		g.Go(func() (err error) {
			n := note{First: info.First, Last: info.Last}
			if mayHaveCredit(info) {
				n, err = f.read(ctx, reader, info)
			}
			if mu.Lock(); err == nil {
				take(info.Writer, n)
				b.Set(noteKey(notePrefix, info.Writer, n), history.Marshal(n))
				b.Delete(noteKey(hearsayPrefix, info.Writer, n))
			}
			mu.Unlock()
			return err
		})
	}
	failed := g.Wait()
	return cmp.Or(unreached, failed, err)
}

// mayHaveCredit is true only of a run of one commit, as a commit with a credit has a run to itself.
func mayHaveCredit(run history.Info) bool {
	return run.First == run.Last && (!run.Plain || run.Hearsay)
}

// read returns the note of a run of one commit.
func (f Finder) read(ctx context.Context, r fetch.Reader, info history.Info) (n note, err error) {
	c, err := chunk.GetOne(ctx, r.Source(info.Key()), info.Hash)
	if err != nil {
		return n, err
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return n, err
	}
	if run.Writer() != info.Writer || run.First != info.First {
		return n, op.Unreachable("run %s is not the one that was asked for", info.Hash.Short())
	}
	n = note{First: info.First, Last: info.Last, Copy: run.Commits[0].IsCopy(), Events: hasEventsMark(run.Commits[0].Message)}
	n.Outline = outlineOf(run)
	n.Credit, n.Sources = parseWithSources(run.Commits[0].Message)
	if n.Import = run.Commits[0].Kind == history.Import; n.Copy && (len(n.Sources) > 0 || run.Commits[0].Kind == history.Revert) {
		err = f.findStandIns(ctx, run.Parent, &n)
	}
	return n, err
}
