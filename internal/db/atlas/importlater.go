package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// HasUncheckedRows reports whether ContestRemovedFields has anything to do.
func (db *DB) HasUncheckedRows() bool {
	_, some, _ := db.store.Meta(uncheckedRowsKey)
	return some
}

// NoteShoreRoot notes the head of a station that is about to be handed such rows. Their imports' parents may have been collected, and
// that root then has what they met. lacksAll says that it has none of the call's commits; if it has some, an earlier root is kept.
func (db *DB) NoteShoreRoot(root chunk.Hash, lacksAll bool) {
	if _, noted, _ := db.store.Meta(shoreRootKey); db.HasUncheckedRows() && (lacksAll || !noted) {
		var b chunk.Batch
		b.Set(shoreRootKey, history.Marshal(root))
		_ = db.store.Apply(&b) // a full disk is no reason to fail a call
	}
}

// ContestRemovedFields does for rows that were corrected at sea what checkRemovedFields does in port. It is too late to
// refuse them. So where one has brought back a field that a put had removed, it unsets the field concurrently with
// the import, which makes a conflict. It returns a zero root if there is none, and leaves all for later if it fails.
func (db *DB) ContestRemovedFields(ctx context.Context) (root chunk.Hash, err error) {
	return db.contestRemovedFields(ctx, maxSearched)
}

func (db *DB) contestRemovedFields(ctx context.Context, mostEdits uint64) (root chunk.Hash, err error) {
	if _, some, err := db.store.Meta(uncheckedRowsKey); err != nil || !some {
		return root, err
	}
	if op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, importTimeout)
	}
	if ctx, err = db.importMu.Take(ctx); err != nil {
		return root, err
	}
	defer db.importMu.Unlock()
	defer db.Work()()
	m, c := db.newImporter(ImportOptions{}), contester{rescue: newRescue(db), earliest: math.MaxInt64, mostEdits: mostEdits}
	defer m.close()
	defer c.close()
	var sealed Holdings
	if m.log, err = db.importLog(); err == nil {
		sealed, err = db.sealedHoldings(ctx)
	}
	if err != nil {
		return root, err
	}
	defer db.Hold(sealed.Head.Bases...)()
	m.was.Head, c.head, c.parents = sealed.Head, sealed.Head, map[string]history.Version{}
	entries := m.entries.NewWriter()
	var keys prolly.Keys
	var rows []importEntry
	err = m.log.each(ctx, entryUnchecked, func(id []byte, e importEntry) (err error) {
		if keys, rows = append(keys, index.DocKey(nil, id)), append(rows, e); len(keys) == lookupKeys {
			err, keys, rows = c.check(ctx, keys, rows), nil, nil
		}
		e.flags &^= entryUnchecked
		return cmp.Or(err, entries.Add(id, e.append(nil)))
	})
	if err = cmp.Or(err, entries.Close()); err == nil {
		err = c.check(ctx, keys, rows)
	}
	if err = cmp.Or(err, c.prepare(ctx, nil, nil)); err != nil {
		return root, err
	}
	err = m.save(ctx, c.rescue, func() (err error) {
		if len(c.sides) > 0 {
			// They are dated before the imports, so that the files' values are shown, as in any conflict of an import.
			root, err = c.commit(ctx, c.head, "Keep as conflicts the fields that an import at sea brought back", c.earliest-int64(len(c.sides)), m.in)
		}
		var b chunk.Batch
		if err == nil && m.entries.Rows() > 0 {
			err = m.updateLog(ctx, &b, record.Dot{})
		}
		b.Delete(shoreRootKey)
		if b.Delete(uncheckedRowsKey); err == nil {
			err = db.persist(&b)
		}
		return err
	})
	return root, err
}

// A contester gathers the edits of ContestRemovedFields, with a side for each commit of an import.
type contester struct {
	*rescue
	head      history.Version // at which the records are looked at
	earliest  int64           // of their times
	mostEdits uint64          // that it reads at a time to find a put
}

// A suspect is a record in which an import at sea may have brought fields back.
type suspect struct {
	key   []byte
	now   record.State
	last  record.Dot // of the row's last import
	since record.Dot // of the first that was not checked
}

// check looks at the records of rows, which have the entries at the same indexes.
func (c *contester) check(ctx context.Context, keys prolly.Keys, rows []importEntry) error {
	now, err := c.db.wholeStates(ctx, c.head, keys)
	if err != nil {
		return err
	}
	suspects := map[record.Dot][]suspect{}
	for i, state := range now {
		state.Dots(func(d record.Dot) {
			if d.Writer == rows[i].writer && state.Live() && !state.Crowded() {
				suspects[d] = append(suspects[d], suspect{keys[i], state, d, rows[i].since})
			}
		})
	}
	// A row may have been corrected several times, and any of those imports may have met the put.
	for len(suspects) > 0 {
		earlier := map[record.Dot][]suspect{}
		for dot, some := range suspects {
			if err := c.checkImport(ctx, dot, some, earlier); err != nil {
				return err
			}
		}
		suspects = earlier
	}
	return nil
}

// checkImport looks at what a commit of an import found in some records.
// It adds those in which that was another unchecked import to earlier.
func (c *contester) checkImport(ctx context.Context, dot record.Dot, suspects []suspect, earlier map[record.Dot][]suspect) error {
	run, _, err := c.db.RunOf(ctx, dot)
	if err != nil {
		return err
	}
	parent, ok, err := c.parentOf(ctx, run)
	if err != nil {
		return err
	} else if !ok {
		return c.checkByCommits(ctx, run, suspects)
	}
	slices.SortFunc(suspects, func(a, b suspect) int { return bytes.Compare(a.key, b.key) })
	var keys prolly.Keys
	for _, s := range suspects {
		keys = append(keys, s.key)
	}
	var before, after []record.State
	read := func(ctx context.Context) (err error) {
		if before, err = c.db.wholeStates(ctx, parent, keys); err == nil {
			after, err = c.db.wholeStates(ctx, parent.With(history.Tip{Writer: dot.Writer, Seq: run.Last(), Hash: run.Tip}), keys)
		}
		return err
	}
	// The root may be collected just now, so it asks again before it waits for the whole timeout.
	if err = read(op.Within(ctx, askTimeout)); errors.Is(err, op.ErrUnreachable) {
		if errors.Is(c.db.Explain(ctx, err, parent), ErrCollected) {
			return c.checkByCommits(ctx, run, suspects)
		}
		err = read(ctx)
	}
	if err = c.db.Explain(ctx, err, parent); errors.Is(err, ErrCollected) {
		return c.checkByCommits(ctx, run, suspects)
	} else if err != nil {
		return err
	}
	for i, s := range suspects {
		was := valuesOf(before[i])
		if !before[i].Live() || before[i].Crowded() || differ(was[record.DeletedField]) {
			continue // the import has met a delete, which is a conflict already
		}
		// An import removes only the values of earlier ones. If it found any, no put had come between.
		if found, ok := removedBy(dot, was, after[i]); !ok {
			err = c.contest(run, s, was)
		} else if s.isUnchecked(found) && (dot.Writer != s.since.Writer || dot.Time != s.since.Time) {
			earlier[found] = append(earlier[found], s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// parentOf returns an import's parent or, if that has been collected, a version that holds all of it and not the import.
func (c *contester) parentOf(ctx context.Context, run *history.Run) (parent history.Version, ok bool, err error) {
	if !c.db.partlyCollected(ctx, run.Parent) { // else to read it would take the whole timeout
		return run.Parent, true, nil
	}
	root, noted, _ := history.ReadMeta[chunk.Hash](c.db.store, shoreRootKey)
	if !noted || c.db.partlyCollected(ctx, history.Settled(root)) {
		return parent, false, nil
	}
	if parent, err = history.Join(ctx, c.db.reader, run.Parent, history.Settled(root)); err != nil {
		return parent, false, err
	}
	past := history.NewPast(ctx, c.db.reader, parent)
	ok = slices.Equal(parent.Bases, []chunk.Hash{root}) && past.Seq(run.Writer()) < run.First
	return parent, ok, past.Err()
}

// isUnchecked reports whether an import is the first that was not checked, or a later one. Only another writer's is told by the clock.
func (s suspect) isUnchecked(d record.Dot) bool {
	if d.Writer == s.since.Writer {
		return d.Seq >= s.since.Seq
	}
	return d.Time >= s.since.Time
}

// removedBy returns the latest commit of those whose values the import with a dot has removed.
func removedBy(dot record.Dot, was map[string][]record.Value, after record.State) (latest record.Dot, ok bool) {
	var remaining []record.Dot
	after.Dots(func(d record.Dot) { remaining = append(remaining, d) })
	for field, values := range was {
		for _, v := range values {
			// It removes anybody's mark of a live record.
			if (field != record.DeletedField || v.Dot.Writer == dot.Writer) && !slices.Contains(remaining, v.Dot) && (!ok || v.Dot.Compare(latest) > 0) {
				latest, ok = v.Dot, true
			}
		}
	}
	return latest, ok
}

// checkByCommits is checkImport where no root is left of what the import met. The records
// still have the values that it displaced, and their commits say whether a put wrote them.
func (c *contester) checkByCommits(ctx context.Context, run *history.Run, suspects []suspect) error {
	displaced := map[record.Dot]map[string]suspect{} // by id
	for _, s := range suspects {
		for _, field := range s.now.Values() {
			for _, v := range field.Values {
				if v.Displaced && displaced[v.Dot] == nil {
					displaced[v.Dot] = map[string]suspect{}
				}
				if v.Displaced {
					displaced[v.Dot][string(index.ID(s.key))] = s
				}
			}
		}
	}
	replaced, err := c.emptied(ctx, run.Parent, suspects)
	if err != nil {
		return err
	}
	for dot, byID := range displaced {
		err := c.db.eachEditOf(ctx, dot, func(e record.Edit) {
			if s, ok := byID[string(e.ID)]; ok && e.Op == record.Put {
				replaced[string(e.ID)] = s
			}
		})
		if err != nil {
			return err
		}
	}
	for _, s := range replaced {
		if err := c.contest(run, s, nil); err != nil {
			return err
		}
	}
	return nil
}

// emptied returns, by id, the suspects that a put has left with no field in a version. An import leaves no trace of such a put,
// so it reads the version's commits: back to the rows' last checked imports, and in a large atlas no further than the folder's first.
func (c *contester) emptied(ctx context.Context, version history.Version, suspects []suspect) (map[string]suspect, error) {
	found, byID, ids := map[string]suspect{}, map[string]suspect{}, map[string]bool{}
	parts, err := c.db.allParts(ctx, version)
	if start, noted, _ := history.ReadMeta[chunk.Hash](c.db.store, logStartKey); err == nil && noted && hasMoreEdits(parts, c.mostEdits) {
		before := history.NewPast(ctx, c.db.reader, history.Settled(start))
		parts = slices.DeleteFunc(parts, func(p history.Part) bool { return p.To <= before.Seq(p.Writer) })
		err = before.Err()
	}
	if err != nil {
		return nil, err
	}
	forks, err := c.db.forksIn(ctx, version)
	if err != nil {
		return nil, err
	}
	for _, s := range suspects {
		byID[string(index.ID(s.key))], ids[string(index.ID(s.key))] = s, true
	}
	isChecked := func(o Change) bool {
		return o.Edit.Op == record.Import && o.Author == c.db.cfg.Signer.PublicKey() && !byID[string(o.Edit.ID)].isUnchecked(o.Dot)
	}
	changes, err := c.db.searchBack(ctx, parts, backSearch{forks: forks, ids: ids, atOnce: c.mostEdits, isFinal: isChecked})
	saw := func(a, b Change) bool {
		has, sawErr := c.db.saw(ctx, forks, history.NewPast(ctx, c.db.reader, a.Parent), a, b)
		err = cmp.Or(err, sawErr)
		return has
	}
	for id, all := range changes {
		for _, put := range all {
			// It has removed all that the folder had imported, and no other put has replaced it.
			if put.Edit.Op == record.Put && len(put.Edit.Fields) == 0 && !slices.ContainsFunc(all, func(o Change) bool {
				return isChecked(o) && !saw(put, o) || o.Edit.Op == record.Put && saw(o, put)
			}) {
				found[id] = byID[id]
			}
		}
	}
	return found, err
}

// contest unsets, on the parent of an import, the fields that a record didn't have there, and now has from the row alone.
func (c *contester) contest(run *history.Run, s suspect, was map[string][]record.Value) error {
	e, is := record.Edit{Op: record.Patch, ID: index.ID(s.key)}, valuesOf(s.now)
	for it := record.Iterate(s.now.AppendShown(nil)); it.Next(); {
		if name := it.Name.String(); was[name] == nil && len(is[name]) == 1 && is[name][0].Dot == s.last {
			e.Fields = record.AppendField(e.Fields, it.Name, record.Text{})
		}
	}
	if len(e.Fields) == 0 {
		return nil
	}
	c.parents[run.Tip.String()], c.earliest = run.Parent, min(c.earliest, s.last.Time)
	return c.add(side{root: run.Tip.String()}, e)
}

// wholeStates returns the states of documents, with what pending imports displace. The keys must ascend.
func (db *DB) wholeStates(ctx context.Context, version history.Version, keys prolly.Keys) ([]record.State, error) {
	v, err := db.view(ctx, version)
	if err != nil {
		return nil, err
	}
	defer v.close()
	v.conflicts = true
	return v.states(ctx, keys)
}
