package blame

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A backSearch looks for the last edits of some records, where no root is left that has their effect.
// No root lists commits by record, so it may have to read them all. It never gives up, as its callers would have to guess.
type backSearch struct {
	forks   forks // of the version that is searched
	ids     map[string]bool
	atOnce  uint64            // edits, after which it sees whether it can leave out the rest
	isFinal func(Change) bool // says that the edits which a change had seen don't matter
}

const searchStage = "searching old commits"

// maxFinals is the most commits whose pasts a backSearch compares. Each costs a lookup for every writer.
const maxFinals = 64

// searchBack reads the parts from the newest on, and returns the records' edits by id. It may leave out those that a
// final one had seen.
func searchBack(ctx context.Context, db *atlas.DB, parts []history.Part, s backSearch) (map[string][]Change, error) {
	slices.SortStableFunc(parts, func(a, b history.Part) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.To, a.To)) })
	byID, ended, finals := map[string][]Change{}, map[string]bool{}, map[chunk.Hash]history.Version{}
	for read := 0; len(parts) > 0; {
		op.Report(ctx, op.Progress{Stage: searchStage, Unit: "runs", Done: int64(read), Total: int64(read + len(parts))})
		n, edits := 0, uint64(0)
		for ; n < len(parts) && edits <= s.atOnce; n++ {
			edits += min(parts[n].Edits, s.atOnce+1)
		}
		var changes []Change
		for rest := parts[:n]; len(rest) > 0; {
			k := fetchedTogether(rest)
			some, err := skim(ctx, db, rest[:k], s.ids, nil)
			if err = cmp.Or(err, context.Cause(ctx)); err != nil {
				return nil, err
			}
			changes, rest = append(changes, some...), rest[k:]
		}
		parts, read = parts[n:], read+n
		wasOpen := len(ended) < len(s.ids)
		for _, c := range changes {
			id := string(c.Edit.ID)
			if byID[id] = append(byID[id], c); !ended[id] && s.isFinal(c) {
				ended[id], finals[c.Hash] = true, c.Parent
			}
		}
		if wasOpen && len(ended) == len(s.ids) && len(finals) <= maxFinals {
			var err error
			if parts, err = unseenByAny(ctx, db, parts, finals, s.forks); err != nil {
				return nil, err
			}
		}
	}
	return byID, nil
}

// fetchedTogether returns how many of the parts are small enough to be asked for side by side, and at least one.
// On a slow link, a request behind megabytes of others would run out of time in every search.
func fetchedTogether(parts []history.Part) (n int) {
	const mostEdits = 2048
	for edits := uint64(0); n < len(parts); n++ {
		if edits += min(parts[n].Edits, mostEdits+1); edits > mostEdits {
			break
		}
	}
	return max(n, 1)
}

// skimmedAtOnce is how many runs are read at a time if they can't be fetched ahead. Each has several blocks in memory.
const skimmedAtOnce = 4

// skimEach fetches the parts, and has f read them with SkimRun.
func skimEach(ctx context.Context, db *atlas.DB, parts []history.Part, f func(context.Context, *history.Part) error) error {
	reader, atOnce := db.Reader().Skimming(), 1
	if reader.SparesDisk() {
		atOnce = skimmedAtOnce
	} else if err := fetchLogged(ctx, db, reader, history.RunsOf(parts), 0); err != nil {
		return err
	}
	return eachAtOnce(ctx, parts, atOnce, f)
}

// skim returns the edits of some records in the parts.
func skim(ctx context.Context, db *atlas.DB, parts []history.Part, ids map[string]bool, tab *tab) (changes []Change, err error) {
	var mu sync.Mutex
	err = skimEach(ctx, db, parts, func(ctx context.Context, p *history.Part) error {
		some, err := changesIn(ctx, db, *p, func(e record.Edit) bool { return ids[string(e.ID)] }, tab)
		mu.Lock()
		defer mu.Unlock()
		changes = append(changes, some...)
		return err
	})
	slices.SortFunc(changes, func(a, b Change) int { return newestFirst(a.Logged, b.Logged) })
	return changes, err
}

// unseenByAny leaves out the parts that all the versions hold. Those after a fork stay.
func unseenByAny(ctx context.Context, db *atlas.DB, parts []history.Part, versions map[chunk.Hash]history.Version,
	forks forks) (_ []history.Part, err error) {
	var pasts []*history.Past
	for _, v := range versions {
		pasts = append(pasts, history.NewPast(ctx, db.Reader(), v))
	}
	parts = slices.DeleteFunc(parts, func(p history.Part) bool {
		return err == nil && !forks.has(p.Writer, p.To) && !slices.ContainsFunc(pasts, func(past *history.Past) bool {
			lacks := past.Seq(p.Writer) < p.To
			err = past.Err()
			return lacks || err != nil
		})
	})
	return parts, err
}

// forks has the chains of the writers that have forked. After a fork, a number doesn't say whether a commit was seen.
type forks map[record.Writer]history.Chain

func (f forks) has(w record.Writer, seq uint64) bool {
	return f[w].Forked() && seq > f[w].Trunk.Seq
}

// forksIn returns the forks that the bases of a version show.
func forksIn(ctx context.Context, db *atlas.DB, version history.Version) (forks, error) {
	found := forks{}
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		forked := false
		if err == nil {
			forked, err = base.Forked(ctx, db.Reader())
		}
		if forked {
			err = history.DiffChains(ctx, db.Reader(), history.Root{}, base, func(_, c history.Chain) error {
				if len(c.Twigs) > len(found[c.Trunk.Writer].Twigs) {
					found[c.Trunk.Writer] = c
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// saw reports whether a's commit had seen b's. past is that of a's parent.
func saw(ctx context.Context, db *atlas.DB, forks forks, past *history.Past, a, b Change) (bool, error) {
	w := b.Dot.Writer
	chain, tip := forks[w], history.Tip{Writer: w, Seq: b.Dot.Seq, Hash: b.Hash}
	if held, _ := chain.Holds(tip); !past.Has(b.Dot) || !forks.has(w, tip.Seq) || !held {
		return past.Has(b.Dot), past.Err()
	}
	claims := []history.Tip{a.Parent.Tip(w)}
	for _, h := range a.Parent.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return false, err
		}
		c, err := history.NewLedger(ctx, db.Reader(), base).Chain(w)
		if claims = append(claims, c.Ends()...); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(claims, func(claim history.Tip) bool {
		held, _ := chain.Holds(claim) // or it is pending, and only its number is known
		return chain.LeadsTo(tip, claim) || !held && claim.Seq > tip.Seq
	}), nil
}

// scopeOf returns the origins whose marks an edit may remove.
func scopeOf(e record.Edit) record.Scope {
	if e.Op == record.Withdraw {
		return record.ScopeOf(e.Withdrawn())
	}
	return e.Scope()
}

// AbsentFrom returns those ids that had no live record in a version. It reads about atOnce edits at a time.
func AbsentFrom(ctx context.Context, db *atlas.DB, version history.Version, ids map[string]bool,
	atOnce uint64) (map[string]bool, error) {
	parts, err := Parts(ctx, db, version)
	if err != nil {
		return nil, err
	}
	forks, err := forksIn(ctx, db, version)
	if err != nil {
		return nil, err
	}
	// Any other edit may leave an earlier live mark standing, and be taken back by itself.
	isFinal := func(c Change) bool { return c.Edit.Op != record.Import && len(scopeOf(c.Edit).Origins) == 0 }
	byID, err := searchBack(ctx, db, parts, backSearch{forks: forks, ids: ids, atOnce: atOnce, isFinal: func(Change) bool { return true }})
	isScoped := func(c Change) bool { return len(scopeOf(c.Edit).Origins) > 0 }
	if err == nil && slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(byID))...), isScoped) {
		byID, err = searchBack(ctx, db, parts, backSearch{forks: forks, ids: ids, atOnce: atOnce, isFinal: isFinal})
	}
	if err != nil {
		return nil, err
	}
	absent := maps.Clone(ids)
	for id, all := range byID {
		unbeaten := slices.DeleteFunc(slices.Clone(all), func(c Change) bool { return c.Edit.Simplified().Op == record.Delete })
		for _, d := range all {
			if d.Edit.Simplified().Op != record.Delete {
				continue
			}
			scope := scopeOf(d.Edit)
			// An edit beats every delete that had not seen it.
			past := history.NewPast(ctx, db.Reader(), d.Parent)
			unbeaten = slices.DeleteFunc(unbeaten, func(c Change) bool {
				saw, sawErr := saw(ctx, db, forks, past, d, c)
				err = cmp.Or(err, sawErr)
				return saw && scope.Has(c.Origin())
			})
		}
		absent[id] = len(unbeaten) == 0
	}
	return absent, err
}
