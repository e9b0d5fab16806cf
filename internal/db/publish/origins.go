package publish

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// An origin is what a record's commits say of it.
type origin struct {
	group    uint64   // names the message of its public commit, which has its credit and nothing else of theirs
	datasets []string // the titles of those credits, and the names that its imports gave their data sets
}

// origins looks those up, once for all the records that have the same commits.
type origins struct {
	db        *atlas.DB
	version   history.Version
	message   string
	withNames bool // read the imports' own names for their data sets

	plain    uint64            // the group of records with no credit
	messages map[uint64]string // by group
	known    map[string]*origin
	scratch  []byte
}

func newOrigins(db *atlas.DB, version history.Version, message string, withNames bool) *origins {
	o := &origins{db: db, version: version, message: message, withNames: withNames, messages: map[uint64]string{}, known: map[string]*origin{}}
	o.plain = o.groupOf(message)
	return o
}

func (o *origins) groupOf(message string) uint64 {
	group := xxh3.HashString(message) | 1
	o.messages[group] = message
	return group
}

// key is the same for records of the same commits. It starts with a writer, and is valid until the next call.
func (o *origins) key(s record.State) []byte {
	o.scratch = o.scratch[:0]
	s.CreditsByOrigin(func(credit, origin record.Dot) {
		for _, d := range [...]record.Dot{credit, origin} {
			o.scratch = binary.BigEndian.AppendUint64(append(o.scratch, d.Writer[:]...), d.Seq)
		}
	})
	return o.scratch
}

// of returns the origin of a record whose batch has been learnt.
func (o *origins) of(s record.State) *origin { return o.known[string(o.key(s))] }

func (o *origins) learn(ctx context.Context, batch []change) error {
	fresh, all := map[string]record.State{}, credit.Tally{}
	for _, c := range batch {
		for _, s := range [...]record.State{c.before, c.after} {
			if s.Live() && o.of(s) == nil {
				o.known[string(o.scratch)], fresh[string(o.scratch)] = &origin{group: o.plain}, bytes.Clone(s)
				all.Add(s)
			}
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	finder := credit.Finder{Reader: o.db.Reader(), FindRuns: o.db.Commits.FindRuns, Past: history.NewPast(ctx, o.db.Reader(), o.version)}
	err := finder.Note(ctx, all)
	if err == nil {
		err = o.findCredits(ctx, finder, slices.Sorted(maps.Keys(fresh)), fresh)
	}
	if err == nil && o.withNames {
		err = o.findNames(ctx, finder.Past, fresh)
	}
	if err != nil {
		return fmt.Errorf("find the records' data sets: %w", err)
	}
	return nil
}

// findCredits halves the keys until it has those with credits one by one. Most commits have none.
func (o *origins) findCredits(ctx context.Context, finder credit.Finder, keys []string, states map[string]record.State) error {
	tally := credit.Tally{}
	for _, key := range keys {
		tally.Add(states[key])
	}
	found, err := finder.Find(ctx, tally)
	if err != nil || len(found.Datasets) == 0 && !found.Events {
		return err
	} else if len(keys) > 1 {
		if err := o.findCredits(ctx, finder, keys[:len(keys)/2], states); err != nil {
			return err
		}
		return o.findCredits(ctx, finder, keys[len(keys)/2:], states)
	}
	message, known := o.message, o.known[keys[0]]
	if found.Events {
		message = credit.MarkEvents(message)
	}
	known.group = o.groupOf(found.Joined().Message(message))
	for _, d := range found.Datasets {
		known.datasets = append(known.datasets, d.Title)
	}
	return nil
}

const runsAtOnce = 32

// findNames reads the header of each import that has written some records. An import's commit is a run by itself.
func (o *origins) findNames(ctx context.Context, past *history.Past, states map[string]record.State) error {
	keysOf := map[history.Stretch][]string{}
	for key, s := range states {
		s.Credits(func(d record.Dot) {
			if at := (history.Stretch{Writer: d.Writer, From: d.Seq, To: d.Seq}); d.Seq > 0 && past.Seq(d.Writer) >= d.Seq {
				keysOf[at] = append(keysOf[at], key)
			}
		})
	}
	runs, err := o.db.Commits.FindRuns(ctx, slices.Collect(maps.Keys(keysOf)))
	if err != nil {
		return err
	} else if err := past.Err(); err != nil {
		return err
	}
	names := make([][]string, len(runs))
	var g errgroup.Group
	g.SetLimit(runsAtOnce)
	for i, info := range runs {
		if info.First == info.Last {
			g.Go(func() error {
				run, err := o.db.LoadRun(ctx, info)
				if err == nil {
					names[i] = importer.DatasetNames(run.Commits[0].Table)
				}
				return err
			})
		}
	}
	err = g.Wait()
	for i, info := range runs {
		for _, key := range keysOf[history.Stretch{Writer: info.Writer, From: info.First, To: info.Last}] {
			o.known[key].datasets = append(o.known[key].datasets, names[i]...)
		}
	}
	return err
}
