package sift

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Sifter shares the processors between questions, and remembers what it has read. It is safe for concurrent use.
type Sifter struct {
	busy    func() bool
	workers *semaphore.Weighted
	// The memory of the segments that are being read, and of questions' tallies and long lists of ids.
	scans, questions memory.Share
	// Both are by a segment's hash, so they never go stale.
	summaries, answers cache
	path               string // see Remember
	loading            sync.Once
}

// scanBytes is about what the reading of one segment takes.
const scanBytes = 2 << 20

// New returns a sifter that gives way while busy, which may be nil, reports more urgent work.
func New(busy func() bool) *Sifter {
	workers := int64(op.Workers())
	return &Sifter{busy: busy, workers: semaphore.NewWeighted(workers), scans: memory.Share{Floor: 2 * (workers + 1) * scanBytes}}
}

// A run is the work on one question.
type run struct {
	*Sifter
	Question
	reader   fetch.Reader
	selector prolly.Selector
	matcher  *index.Matcher
	excepted func(id []byte) bool
	digest   chunk.Hash // of all that a segment's answer depends on, but for the classification

	entriesMu sync.RWMutex
	entries   map[string]record.State // of the classification, as far as they have been read

	mu    sync.Mutex
	total *tally.Tally // nil unless the question has one
	hold  *memory.Hold // for that, and for a long list of ids
	found []Answer
	names taxa.Names
}

// Answer answers a question about some of its segments. It calls done, perhaps concurrently, after each.
func (s *Sifter) Answer(ctx context.Context, reader fetch.Reader, q Question, segments []prolly.Subtree, done func()) (Answer, error) {
	r := &run{Sifter: s, Question: q, reader: reader, entries: map[string]record.State{}, names: taxa.Names{}, hold: s.questions.Hold()}
	defer r.hold.Release()
	s.loading.Do(s.load)
	if err := r.prepare(ctx); err != nil {
		return Answer{}, err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(op.Workers())
	for _, segment := range segments {
		g.Go(func() error {
			a, err := r.inTurn(ctx, segment)
			if err != nil {
				return err
			}
			defer done()
			return r.add(a)
		})
	}
	err := g.Wait()
	if errors.Is(err, tally.ErrTooManyGroups) {
		return Answer{Sums: &tally.Sums{TooManyGroups: true}}, nil
	}
	return r.answer(len(segments)), err
}

func (r *run) prepare(ctx context.Context) (err error) {
	asked := Question{Select: r.Select, Tally: r.Tally, Except: r.Except}
	if r.places() {
		asked.Tally = new(*r.Tally)
		asked.Tally.Sought = []taxa.Sought{{}}
	}
	r.digest = chunk.Sum(history.Marshal(asked))
	if r.matcher, err = index.Compile(r.Select.Filter); err != nil {
		return err
	}
	r.matcher = r.matcher.WithEdge()
	if r.selector, err = r.Select.Selector(); err != nil {
		return err
	}
	var listBytes int64
	if r.excepted, err = unpackIDs(r.Except, shortLists); err != nil {
		listBytes = 3 * maxIDBytes
		if err = r.hold.Resize(ctx, listBytes); err == nil {
			r.excepted, err = unpackIDs(r.Except, longLists)
		}
	}
	if err != nil || r.Tally == nil {
		return err
	}
	r.total, err = tally.New(*r.Tally)
	r.total.Meter(func(bytes int64) error { return r.hold.Resize(ctx, listBytes+bytes) })
	return err
}

func (r *run) inTurn(ctx context.Context, segment prolly.Subtree) (Answer, error) {
	hold, err := r.scans.Take(ctx, scanBytes)
	if err != nil {
		return Answer{}, err
	}
	defer hold.Release()
	turn := &turn{workers: r.workers}
	if err := turn.take(ctx); err != nil {
		return Answer{}, err
	}
	defer turn.end()
	a, err := r.sift(ctx, segment, turn)
	if err != nil || a.Sums == nil || !r.places() {
		return a, err
	}
	return r.place(ctx, a)
}

func (r *run) places() bool { return r.Tally != nil && len(r.Tally.Sought) > 0 }

func (r *run) add(a Answer) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.Sums == nil {
		for _, name := range a.Names {
			r.names[name] = struct{}{}
		}
		r.found = append(r.found, Answer{Spans: a.Spans, Entries: a.Entries})
		return nil
	}
	return r.total.Merge(*a.Sums)
}

// answer gives a chart fewer species than it may have, as a large fleet has many answers to send.
func (r *run) answer(segments int) Answer {
	const leastSpecies, speciesPerSegment = 200, 4
	all := Join(r.found)
	if all.Names = r.names.Sorted(); r.total != nil {
		all.Sums = new(r.total.Sums(min(leastSpecies+speciesPerSegment*segments, tally.MaxSpecies)))
	}
	return all
}

// maxEntries bounds what a run remembers of the classification to some 20 MiB.
const maxEntries = 150_000

// lookUp is a taxa.Lookup. The names of all segments lead to the same few higher taxa, so it reads each only once.
func (r *run) lookUp(ctx context.Context, keys prolly.Keys, f func(int, record.State)) error {
	var unread prolly.Keys
	var places []int
	r.entriesMu.RLock()
	states := make([]record.State, len(keys))
	for i, key := range keys {
		var known bool
		if states[i], known = r.entries[string(key)]; !known {
			unread, places = append(unread, key), append(places, i)
		}
	}
	r.entriesMu.RUnlock()
	err := r.reader.Lookup(ctx, history.Tree(r.Top), unread, func(i int, state []byte) { states[places[i]] = bytes.Clone(state) })
	if err != nil {
		return err
	}
	for i, state := range states {
		if state != nil {
			f(i, state)
		}
	}
	r.entriesMu.Lock()
	defer r.entriesMu.Unlock()
	for _, i := range places[:min(len(places), maxEntries-len(r.entries))] {
		r.entries[string(keys[i])] = states[i]
	}
	return nil
}
