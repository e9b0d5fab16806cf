package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Made ids depend on options, and on the file's name. So an input with new ones is refused if its rows are those of an
// earlier import under other ids. A sample of that import's rows tells. See journal/rows-under-new-ids.md.

const (
	sampledRows    = 24
	sampledImports = 32
	otherIDsToRead = 1024 // under a name that the input's ids don't have
)

// idsToRead bounds a scan of the ledger by the size of the input.
func (p *plan) idsToRead() int64 { return min(64<<10+2*p.result.Lines, 1<<20) }

// A sample is some rows that one import wrote under one name, and whose ids the input lacks.
type sample struct {
	entry
	name string
	// related says that it may be of the same file, read with other options. Otherwise only the very same row counts.
	related bool
	rows    []*sampledRow
}

type sampledRow struct {
	key    []byte
	digest uint64
	sketch sketch // nil if it isn't known
	seen   observation
	found  bool // among the input's new rows
}

// checkDoubles comes after all rows are decided.
func (p *plan) checkDoubles(ctx context.Context, s Scope) error {
	const probes = 3
	var fresh [][]byte
	known, err := p.eachNewRow(ctx, s, func(r *row) {
		if len(fresh) < probes {
			fresh = append(fresh, r.id())
		}
	})
	if err != nil || fresh == nil {
		return err
	}
	samples, err := p.takeSamples(ctx, s)
	if err == nil && len(samples) > 0 {
		err = p.findSampled(ctx, s, samples)
	}
	if err != nil || known {
		return err
	} else if s.Advice != "" && p.result.Unchanged+p.result.Changed == 0 {
		return op.BadInput("%s", s.Advice)
	}
	return p.checkOthersRevisions(ctx, s, fresh)
}

// eachNewRow passes f a scope's rows whose ids have no import that stands, and reports whether there are others.
func (p *plan) eachNewRow(ctx context.Context, s Scope, f func(*row)) (others bool, _ error) {
	start := index.DocKey(nil, s.under(s.Name))
	it := p.in.Rows().Read(start, append(slices.Clip(start), 0xff))
	defer it.Close()
	for it.Next() && ctx.Err() == nil {
		r := readRow(it.Key(), it.Value())
		if past, err := p.reader.history(ctx, r.id()); err != nil {
			return false, err
		} else if past.stands() {
			others = true
		} else {
			f(&r)
		}
	}
	return others, cmp.Or(it.Err(), context.Cause(ctx))
}

// namesToSearch returns a scope's own name, then its others, then those of the last imports.
func (p *plan) namesToSearch(ctx context.Context, s Scope) ([]string, error) {
	names, unlabelled := append([]string{s.Name}, s.Others...), !p.ledger.old.Tree.IsZero()
	for n := p.ledger.count() - 1; n >= max(p.ledger.count()-sampledImports, 0); n-- {
		c, err := p.ledger.note(n)
		if err != nil {
			return nil, err
		}
		l := decodeLabel(c.Table)
		unlabelled = unlabelled || c.Kind != history.Revert && l.Reading == 0
		if name := cmp.Or(l.Scope, l.Dataset); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if unlabelled { // earlier builds noted no name
		names = p.reader.appendNames(ctx, names, s.Prefix)
	}
	return names, nil
}

// takeSamples returns those of the likeliest imports: of a file with this one's name, and then the latest.
func (p *plan) takeSamples(ctx context.Context, s Scope) (samples []*sample, _ error) {
	names, err := p.namesToSearch(ctx, s)
	for i := 0; i < len(names) && err == nil; i++ {
		most, byImport := p.idsToRead(), map[int]*sample{}
		if i > 0 {
			most = otherIDsToRead
		}
		err = p.reader.eachStanding(ctx, s.under(names[i]), most, func(id []byte, h idHistory) {
			e := h.lastImport()
			if byImport[e.number] == nil {
				byImport[e.number] = &sample{entry: e, name: names[i], related: i == 0 || p.mayBeFileOf(e.label, i <= len(s.Others))}
				samples = append(samples, byImport[e.number])
			}
			if of := byImport[e.number]; len(of.rows) < sampledRows && len(stem(id)) == len(id) {
				of.rows = append(of.rows, &sampledRow{index.DocKey(nil, id), h.digest, e.print.sketch(), e.print.observation(), false})
			}
		})
	}
	rank := func(s *sample) int {
		if s.label.File == p.Table.File {
			return s.number + p.ledger.count()
		}
		return s.number
	}
	slices.SortStableFunc(samples, func(a, b *sample) int { return rank(b) - rank(a) })
	samples = samples[:min(len(samples), sampledImports)]
	for _, of := range samples {
		of.rows = slices.DeleteFunc(of.rows, func(r *sampledRow) bool { return p.hasKey(r.key) })
	}
	return slices.DeleteFunc(samples, func(of *sample) bool { return len(of.rows) == 0 }), err
}

// mayBeFileOf reports whether an import under another name may have read this file. With alike, other options give that name.
func (p *plan) mayBeFileOf(l label, alike bool) bool {
	return l.Title != "" && strings.EqualFold(l.Title, p.Table.Title) || alike && l.Sheet == p.Table.Sheet && l.Version == p.Table.Version
}

// hasKey leaves a failure to the reading of all rows that follows.
func (p *plan) hasKey(key []byte) bool {
	it := p.in.Rows().Read(key, append(slices.Clip(key), 0))
	defer it.Close()
	return it.Next()
}

// findSampled refuses the input if it has most of a sample's rows.
func (p *plan) findSampled(ctx context.Context, s Scope, samples []*sample) error {
	for _, of := range samples {
		if of.related && of.rows[0].sketch == nil {
			if err := p.readSampled(ctx, of); err != nil {
				return err
			}
		}
	}
	reread := slices.DeleteFunc(slices.Clone(samples), func(of *sample) bool { return !of.related || !p.hasOtherColumns(of) })
	byDigest := map[uint64][]*sampledRow{}
	for _, of := range samples {
		for _, r := range of.rows {
			if of.related || r.seen[aspectDate] != 0 || r.sketch.mayHave(column(dateField)) { // without a date, two tables may have it
				for _, digest := range append(r.sketch.digestsWithout(index.ID(r.key), of.name), r.digest) {
					byDigest[digest] = append(byDigest[digest], r)
				}
			}
		}
	}
	_, err := p.eachNewRow(ctx, s, func(r *row) {
		for _, digest := range slices.Concat(r.earlierDigests(), r.print.sketch().digestsWithout(r.id(), s.Name), []uint64{r.print.digest()}) {
			for _, was := range byDigest[digest] {
				was.found = true
			}
		}
		for _, of := range reread {
			of.look(r)
		}
	})
	for i := 0; i < len(samples) && err == nil; i++ {
		err = p.judge(ctx, s, samples[i])
	}
	return err
}

// digestsWithout returns hashes of a row's cells, but for one in which --dataset has written a name.
func (s sketch) digestsWithout(id []byte, dataset string) (digests []uint64) {
	name := cell(valueHash(nil, []byte(dataset)))
	for _, cells := range s.readings(id) {
		var kept []byte
		if !isHashed(id) { // so a cell may be known only as the end of the id
			kept = append(kept, id[bytes.LastIndexByte(id, ':')+1:]...)
		}
		for _, c := range cells {
			if !slices.ContainsFunc(datasetFieldNames[:], func(field record.Name) bool { return c == cell(columnOf(field))<<16|name }) {
				kept = binary.BigEndian.AppendUint32(kept, uint32(c))
			}
		}
		digests = append(digests, xxh3.Hash(kept))
	}
	return digests
}

// hasOtherColumns reports whether the input's fields are not those of a sample's import, as far as they are known.
func (p *plan) hasOtherColumns(of *sample) bool {
	fields := p.columns.filled.list()
	if of.fields != nil {
		return !slices.EqualFunc(fields, of.fields, func(a, b record.Name) bool { return bytes.Equal(a, b) })
	}
	return slices.ContainsFunc(fields, func(name record.Name) bool {
		return !slices.ContainsFunc(of.rows, func(r *sampledRow) bool { return r.sketch.mayHave(columnOf(name)) })
	})
}

// look finds the rows that agree with a new one wherever both have a value.
func (of *sample) look(r *row) {
	cells, seen := r.print.sketch(), r.print.observation()
	for _, was := range of.rows {
		if was.sketch != nil {
			was.found = was.found || cells.agreesWith(was.sketch)
		} else if was.seen[aspectName] != 0 && seen[aspectName] != 0 {
			was.found = was.found || seen != was.seen && seen.differsFrom(was.seen) == 0
		}
	}
}

// readSampled drops the rows whose records are known to be deleted, and gives the others the sketches that they lack.
func (p *plan) readSampled(ctx context.Context, of *sample) error {
	slices.SortFunc(of.rows, func(a, b *sampledRow) int { return bytes.Compare(a.key, b.key) })
	of.rows = slices.CompactFunc(of.rows, func(a, b *sampledRow) bool { return bytes.Equal(a.key, b.key) })
	keys := make([][]byte, len(of.rows))
	for i, r := range of.rows {
		keys[i] = r.key
	}
	states, reached, err := p.records.states(ctx, keys)
	rows := of.rows
	of.rows = nil
	for i, state := range states {
		if state.Live() && rows[i].sketch == nil {
			rows[i].sketch = appendSketch(sketch{}, index.ID(keys[i]), state.AppendShown(nil))
		}
		if state.Live() || !reached[i] {
			of.rows = append(of.rows, rows[i])
		}
	}
	return err
}

func (of *sample) isMostlyFound() bool {
	missed := slices.DeleteFunc(slices.Clone(of.rows), func(r *sampledRow) bool { return r.found })
	return 2*len(missed) < len(of.rows)
}

func (p *plan) judge(ctx context.Context, s Scope, of *sample) error {
	if !of.isMostlyFound() {
		return nil
	} else if err := p.readSampled(ctx, of); err != nil || !of.isMostlyFound() {
		return err
	}
	keep, undo := "give the options of that import", "revert that import"
	if of.name != s.Name {
		keep = fmt.Sprintf("give --dataset %q", of.name)
	}
	if !of.Hash.IsZero() {
		undo = "revert " + of.Hash.String()
	}
	example := of.rows[slices.IndexFunc(of.rows, func(r *sampledRow) bool { return r.found })]
	return op.BadInput("you seem to have imported these rows under other ids, such as %q. They would be there twice, so nothing was "+
		"imported; to keep those ids, %s; to have new ones, %s and import again; if they are different records, give a new --id-prefix",
		index.ID(example.key), keep, undo)
}
