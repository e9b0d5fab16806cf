package publish

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// origins gives each record a group, which stands for the credit of its commits. A public record has the same, as that is
// all of theirs that its own commit's message has. It is looked up once for all the records that have the same commits.
type origins struct {
	db      *atlas.DB
	version history.Version

	plain   uint64            // the group of records with no credit
	credits map[uint64]origin // by group
	known   map[string]uint64
	scratch []byte
}

type origin struct {
	credit.Credit
	events bool
}

// message returns that of a public commit with the credit.
func (o origin) message(text string) string {
	if o.events {
		text = credit.MarkEvents(text)
	}
	return o.Message(text)
}

func newOrigins(db *atlas.DB, version history.Version) *origins {
	o := &origins{db: db, version: version, credits: map[uint64]origin{}, known: map[string]uint64{}}
	o.plain = o.groupOf(origin{})
	return o
}

func (o *origins) groupOf(from origin) uint64 {
	group := xxh3.HashString(from.message("")) | 1
	o.credits[group] = from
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

// of returns the group of a record whose batch has been learnt.
func (o *origins) of(s record.State) uint64 { return o.known[string(o.key(s))] }

func (o *origins) learn(ctx context.Context, batch []change) error {
	fresh, all := map[string]record.State{}, credit.Tally{}
	for _, c := range batch {
		for _, s := range [...]record.State{c.before, c.after} {
			if s.Live() && o.of(s) == 0 {
				o.known[string(o.scratch)], fresh[string(o.scratch)] = o.plain, bytes.Clone(s)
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
	if err != nil {
		return fmt.Errorf("find the records' credits: %w", err)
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
	o.known[keys[0]] = o.groupOf(origin{found.Joined(), found.Events})
	return nil
}
