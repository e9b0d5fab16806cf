package atlas

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// caughtUpKey holds the hash of the log of a settled root, all of whose imports the import log knows of.
const caughtUpKey = "imported-until"

// CatchUpImportLog adds to the log the head's imports, and their reverts, that this member made in another copy of the folder.
// If it fails, it goes on from there the next time.
func (db *DB) CatchUpImportLog(ctx context.Context) error {
	return db.catchUpImportLog(ctx, record.Writer{})
}

// catchUpImportLog starts a log, if there is none, only for the revert of a commit whose writer may make this member's imports.
func (db *DB) catchUpImportLog(ctx context.Context, reverted record.Writer) error {
	log, err := db.importLog()
	if err != nil || db.cfg.Signer == nil {
		return err
	} else if log.root.IsZero() && (reverted == record.Writer{} || !HasMark(reverted, db.cfg.Signer.PublicKey())) {
		return nil
	}
	if op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, importTimeout)
	}
	defer db.Work()()
	head, release := db.HoldHead()
	defer release()
	until, _, _ := history.ReadMeta[chunk.Hash](db.store, caughtUpKey)
	base, err := history.LoadRoot(ctx, db.reader, head.Bases[0])
	if err != nil {
		return err
	}
	tips := slices.Clone(head.Tips)
	since := func(log chunk.Hash) error {
		return history.DiffLogs(Offline(ctx), db.reader, history.Root{Log: log}, base, func(_, tip history.Tip) error {
			if HasMark(tip.Writer, db.cfg.Signer.PublicKey()) {
				tips = append(tips, tip)
			}
			return nil
		})
	}
	if err = since(until); err != nil { // that log may be lost
		err = since(chunk.Hash{})
	}
	var runs, marked []history.Info
	var left error
	older := until.IsZero() // an older build has left the log
	if err == nil && older && !IsOffline(ctx) {
		if runs, left = db.importedByOlderBuilds(ctx, head); left != nil { // they must wait, but the others need not
			runs = nil
		}
	}
	if err == nil {
		marked, err = db.madeElsewhere(ctx, history.Version{}.With(tips...).Tips)
		runs = append(runs, marked...)
	}
	if err != nil && log.root.IsZero() { // settled imports are out of reach, and must wait
		left = err
		runs, err = db.madeElsewhere(ctx, head.Tips)
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		err = db.logRun(ctx, runs[i])
	}
	if err = cmp.Or(err, left); err != nil || until == base.Log || older && IsOffline(ctx) {
		return err
	}
	var b chunk.Batch
	b.Set(caughtUpKey, history.Marshal(base.Log))
	return db.store.Apply(&b)
}

// importedByOlderBuilds returns, oldest first, this member's imports that have seen the folder's last one, and whose writers have no mark.
// That takes asking about every writer. But only a log that an older build has left can lack them, so it is done once.
func (db *DB) importedByOlderBuilds(ctx context.Context, head history.Version) (runs []history.Info, err error) {
	s, _ := db.snapshot()
	last := s.Imports.Tip
	if last.Seq == 0 {
		return nil, nil
	}
	parts, err := db.allParts(ctx, head)
	at := slices.IndexFunc(parts, func(p history.Part) bool { return p.Writer == last.Writer && p.From <= last.Seq && last.Seq <= p.To })
	if err != nil || at < 0 {
		return nil, err
	}
	since := parts[at].Time
	later := slices.DeleteFunc(history.RunsOf(parts), func(run history.Info) bool { return run.First != run.Last || run.Time < since })
	slices.SortFunc(later, func(a, b history.Info) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.First, b.First)) })
	found := make([]bool, len(later))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(logFetches)
	for i, info := range later {
		g.Go(func() error {
			run, err := db.LoadRun(ctx, info)
			if err != nil || run.Author != db.cfg.Signer.PublicKey() || IsMarked(run) {
				return err
			} else if past := history.NewPast(ctx, db.reader, info.Parent); past.Seq(last.Writer) < last.Seq {
				return past.Err()
			}
			_, err = db.ReadRun(ctx, info, func(_ record.Dot, e record.Edit) error { found[i] = found[i] || e.Op == record.Import; return nil })
			return err
		})
	}
	err = g.Wait()
	for i, info := range later {
		if found[i] {
			runs = append(runs, info)
		}
	}
	return runs, err
}

// madeElsewhere returns, oldest first, those runs up to some tips that change this member's import log, and that it doesn't know of.
func (db *DB) madeElsewhere(ctx context.Context, tips []history.Tip) (runs []history.Info, err error) {
	author := db.cfg.Signer.PublicKey()
	s, _ := db.snapshot()
	for _, tip := range tips {
		if !HasMark(tip.Writer, author) || tip.Writer == s.Own.Tip.Writer { // whose commits may not be in a run yet
			continue
		}
		made, _, _ := history.ReadMeta[uint64](db.store, madePrefix+tip.Writer.String())
		if tip.Seq <= made {
			continue
		}
		run, _, err := db.RunOf(ctx, record.Dot{Writer: tip.Writer, Seq: tip.Seq})
		if err != nil {
			return nil, err
		} else if run.Author != author || !IsMarked(run) {
			continue
		}
		found, err := db.FindRuns(ctx, []history.Stretch{history.StretchTo(made, tip)})
		parts, whole := history.Cover(found, made, tip)
		if err != nil || !whole {
			return nil, cmp.Or(err, op.Unreachable("no peer in reach has commit %s", tip.Hash.Short()))
		}
		runs = append(runs, history.RunsOf(parts)...)
	}
	// A clock may have gone back, but a writer's runs must stay in order.
	times := map[chunk.Hash]int64{}
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		times[run.Tip] = max(run.Time, times[run.Prev])
	}
	slices.SortStableFunc(runs, func(a, b history.Info) int { return cmp.Compare(times[a.Tip], times[b.Tip]) })
	return runs, nil
}

// logRun has the log hold the rows that a run imported, and let go of any other that it edits, as only
// a revert or the removal of a copy does. It leaves an entry alone if the run had not seen its import or revert.
func (db *DB) logRun(ctx context.Context, run history.Info) error {
	ctx, err := db.importMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.importMu.Unlock()
	m := db.newImporter(ImportOptions{})
	defer m.close()
	if m.lastMade(run.Writer) >= run.Last { // another command has caught up meanwhile
		return nil
	}
	if m.log, err = db.importLog(); err != nil {
		return err
	}
	past, entries := history.NewPast(ctx, db.reader, run.Parent), m.entries.NewWriter()
	unseen := func(w record.Writer) bool { return w != (record.Writer{}) && past.Seq(w) == 0 }
	undoes, stands := m.undoneBy(ctx, run, past), db.cfg.Space.NewSet()
	defer stands.Close()
	patched := stands.NewWriter()
	_, caughtUp, _ := history.ReadMeta[chunk.Hash](db.store, caughtUpKey)
	_, err = db.ReadRun(ctx, run, func(_ record.Dot, e record.Edit) error {
		entry, err := m.log.get(ctx, e.ID)
		if err != nil || unseen(entry.writer) || unseen(entry.undoer) {
			return err
		}
		switch fields, _ := record.CutReplaced(e.Fields); {
		case e.Op.Whole() && !HasMark(run.Writer, db.cfg.Signer.PublicKey()):
			// An older build's revert of this import would not be found, so neither row may be left out.
			entry = importEntry{flags: entry.flags&entryRepeat | entryWritten, earlier: unknownRow}
		case e.Op.Whole():
			entry = importEntry{flags: entry.flags&entryRepeat | entryHeld | entryWritten, digest: xxh3.Hash(fields), earlier: entry.standing(), earlierVariant: entry.standingVariant()}
			if !caughtUp { // the folder has gone back, and reads its own imports again
				entry.variant = entry.earlierVariant
			}
		case entry.earlier != 0 && undoes(e.ID, entry): // the earlier row stands again
			entry.flags, entry.restores = entry.flags&(entryRepeat|entryApart)|entryUndone, true
			if e.Op != record.Delete { // a patch doesn't show what it left alone
				return patched.Add(index.DocKey(nil, e.ID), entry.append(nil))
			}
		case entry.exists():
			entry.flags = entry.flags&(entryRepeat|entryApart) | entryUndone
			// That may be the undoing of a revert, so to undo it need not bring the row back. A delete over an earlier row may put back another's.
			if entry.digest, entry.earlier, entry.restores = 0, 0, e.Op != record.Delete || entry.earlier != 0; entry.restores {
				entry.earlier = unknownRow
			}
		default:
			return nil
		}
		return entries.Add(e.ID, entry.append(nil))
	})
	if err = cmp.Or(err, patched.Close()); err == nil && stands.Rows() > 0 {
		err = db.logPatched(ctx, stands, past, entries)
	}
	if err = cmp.Or(err, entries.Close(), past.Err()); err != nil {
		return err
	}
	if _, err := db.writeMu.Take(ctx); err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	if log, err := db.importLog(); err != nil || log.root != m.log.root {
		return cmp.Or(err, errors.New("an import was undone meanwhile"))
	}
	var b chunk.Batch
	if m.entries.Rows() > 0 {
		err = m.updateLog(ctx, &b, record.Dot{Writer: run.Writer})
	}
	if noteMade(&b, run.Writer, run.Last); err != nil {
		return err
	}
	return db.persist(&b)
}

// logPatched adds the entries of the records that a revert has patched. past is the revert's. The earlier row doesn't
// stand if the head has a value of the undone import in conflict, as the revert may have left that, or if it is out of reach.
func (db *DB) logPatched(ctx context.Context, patched *extsort.Set, past *history.Past, entries *extsort.Writer) error {
	head, release := db.HoldHead()
	defer release()
	v, unread := db.view(ctx, head)
	if unread == nil {
		defer v.close()
		v.conflicts, v.piecemeal = true, true
	}
	it := patched.Read(nil, nil)
	defer it.Close()
	return EachKeys(patched, func(keys prolly.Keys) error {
		var states []record.State
		if unread == nil {
			states, unread = v.states(ctx, keys)
		}
		if large, ok := errors.AsType[tooLarge](unread); ok && len(keys) > 1 {
			unread = nil
			return large
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		for i, key := range keys {
			if it.Seek(key, append(slices.Clip(key), 0)); !it.Next() {
				return cmp.Or(it.Err(), io.ErrUnexpectedEOF)
			}
			entry := readImportEntry(it.Value())
			undone := func(v record.Value) bool { return v.Dot.Writer == entry.writer && past.Has(v.Dot) }
			left := func(c record.Conflict) bool { return slices.ContainsFunc(c.Values, undone) }
			if unread != nil || states[i].HasConflict() && (states[i].Crowded() || slices.ContainsFunc(states[i].Conflicts(), left)) {
				entry.digest, entry.earlier = 0, unknownRow
			}
			if err := entries.Add(index.ID(key), entry.append(nil)); err != nil {
				return err
			}
		}
		return nil
	})
}

// undoneBy returns a function that reports whether a run is known to revert the import that wrote an entry's row, and none before that.
func (m *importer) undoneBy(ctx context.Context, revert history.Info, past *history.Past) func(id []byte, e importEntry) bool {
	since := map[record.Writer][]history.Info{}
	return func(id []byte, e importEntry) bool {
		if e.flags&entryHeld == 0 || e.writer == (record.Writer{}) {
			return false
		}
		runs, found := since[e.writer]
		if !found {
			runs = m.runsSinceUndone(ctx, revert, e.writer, past.Seq(e.writer))
			since[e.writer] = runs
		}
		for _, run := range slices.Backward(runs) {
			digest, wrote, err := m.importedAs(ctx, record.Dot{Time: run.Time, Writer: e.writer, Seq: run.Last}, id, e.flags&entryApart != 0)
			if wrote || err != nil {
				return wrote && digest == e.digest && run.Time == runs[0].Time
			}
		}
		return false
	}
}

// runsSinceUndone returns a writer's runs up to a commit, from the first of the import that a revert names. It returns none if that isn't found.
func (m *importer) runsSinceUndone(ctx context.Context, revert history.Info, w record.Writer, to uint64) []history.Info {
	run, err := m.db.LoadRun(ctx, revert)
	if err != nil {
		return nil
	}
	target := revertedBy(run.Commits[0].Message)
	if target == "" {
		return nil
	}
	runs, err := m.db.FindRuns(ctx, []history.Stretch{{Writer: w, From: 1, To: to}})
	i := slices.IndexFunc(runs, func(run history.Info) bool { return run.Tip.String()[:12] == target })
	if err != nil || i < 0 {
		return nil
	}
	last := runs[i] // the commits of one import have one time
	runs = slices.DeleteFunc(runs, func(run history.Info) bool { return run.Last > to || run.Last < last.Last && run.Time != last.Time })
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Compare(a.First, b.First) })
	return runs
}
