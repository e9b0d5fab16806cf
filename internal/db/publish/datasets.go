package publish

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A datasetRule withholds a data set's records or, if it has fields, only those.
type datasetRule struct {
	name, folded string
	fields       *fieldSet
	matched      bool
}

// datasets finds the rules of a record's data sets. A correction must not let a record out by leaving out what put it
// in one. So commits are read too, each once, and members has a hash of each id that one of them has put in a rule's.
type datasets struct {
	rules   []*datasetRule
	byName  map[string][]*datasetRule // by any text that has been met
	members *hashSet
}

var datasetFields = []record.Name{record.NameOf("datasetID"), record.NameOf("datasetKey"), record.NameOf("datasetName")}

// mostRemembered bounds a map of texts that records bring.
const mostRemembered = 1 << 16

func (d *datasets) named(text []byte) []*datasetRule {
	matching, known := d.byName[string(text)]
	if !known {
		folded := fold(string(text))
		matching = slices.DeleteFunc(slices.Clone(d.rules), func(rule *datasetRule) bool { return rule.folded != folded })
		if len(d.byName) < mostRemembered {
			d.byName[string(text)] = matching
		}
	}
	return matching
}

// member is the hash of an id that some field has put in a rule's data set or, if that is nil, an import's header or credit.
func (rule *datasetRule) member(id []byte, by record.Name) uint64 {
	return xxh3.HashSeed(id, xxh3.HashStringSeed(rule.folded, xxh3.Hash(by)))
}

// rulesFor returns those of the data sets that a record names on any side of a conflict, that its id starts with, as a made
// id does, that an import has put it in, and that a field of it named which is now gone. isMember is a test of members.
func (d *datasets) rulesFor(id []byte, s record.State, isMember func(uint64) bool) (found []*datasetRule) {
	if len(d.rules) == 0 {
		return nil
	}
	past := append(make([]record.Name, 0, 4), nil)
	for i, side := range sidesOf(s) {
		for _, field := range datasetFields {
			if name := side.Lookup(field).Unescaped(nil); len(name) > 0 {
				found = append(found, d.named(name)...)
			} else if i == 0 {
				past = append(past, field)
			}
		}
	}
	if scope, _, made := bytes.Cut(id, []byte(":")); made {
		found = append(found, d.named(scope)...)
	}
	for _, rule := range d.rules {
		if slices.ContainsFunc(past, func(by record.Name) bool { return isMember(rule.member(id, by)) }) {
			found = append(found, rule)
		}
	}
	for _, rule := range found {
		rule.matched = true
	}
	return found
}

const runsAtOnce = 8

// learn reads the commits of some versions, but for those of an earlier one. It passes joined the id of each new member.
func (d *datasets) learn(ctx context.Context, db *atlas.DB, joined func(id []byte), earlier history.Version, versions ...history.Version) error {
	if len(d.rules) == 0 {
		return nil
	}
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	past := history.NewPast(ctx, db.Reader(), earlier)
	var want []history.Stretch
	for _, v := range slices.CompactFunc(versions, history.Version.Equal) {
		tips, err := db.Commits.LogTips(ctx, v)
		if err != nil {
			return err
		}
		for _, tip := range tips {
			if seen := past.Seq(tip.Writer); seen < tip.Seq && !history.WritesTaxa(tip.Writer) {
				want = append(want, history.StretchTo(seen, tip))
			}
		}
	}
	runs, err := db.Commits.FindRuns(ctx, want)
	if err = cmp.Or(past.Err(), err); err != nil {
		return fmt.Errorf("find the records' data sets: %w", err)
	}
	var mu sync.Mutex
	add := func(id []byte, by record.Name, name []byte) {
		mu.Lock()
		defer mu.Unlock()
		for _, rule := range d.named(name) {
			if hash := rule.member(id, by); !d.members.had(hash) {
				d.members.add(hash)
				joined(id)
			}
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runsAtOnce)
	for _, info := range runs {
		g.Go(func() error { return d.readRun(ctx, db, info, add) })
	}
	return g.Wait()
}

// readRun passes add each name of a data set that a run gives an id, by a field or else by the commit.
func (d *datasets) readRun(ctx context.Context, db *atlas.DB, info history.Info, add func(id []byte, by record.Name, name []byte)) error {
	run, err := db.LoadRun(ctx, info)
	if err != nil {
		return err
	}
	names := make([][][]byte, len(run.Commits))
	for i, c := range run.Commits {
		own, _ := credit.Parse(c.Message)
		for _, name := range append(importer.DatasetNames(c.Table), own.Title) {
			isRuled := slices.ContainsFunc(d.rules, func(rule *datasetRule) bool { return rule.folded == fold(name) })
			if isRuled && c.Kind != history.Revert { // whose credit is for people
				names[i] = append(names[i], []byte(name))
			}
		}
	}
	_, err = db.ReadRun(ctx, info, func(dot record.Dot, e record.Edit) error {
		for _, name := range names[dot.Seq-run.First] {
			add(e.ID, nil, name)
		}
		for it := record.Iterate(e.Simplified().Fields); e.Op != record.Seen && it.Next(); {
			if slices.ContainsFunc(datasetFields, func(field record.Name) bool { return bytes.Equal(field, it.Name) }) {
				add(e.ID, it.Name, it.Value.Unescaped(nil))
			}
		}
		return nil
	})
	return err
}
