package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Reverted describes the undoing of a commit or import.
type Reverted struct {
	Written
	// Ended has the first records in which it had ended conflicts, which a commit can't bring back.
	Ended      []RecordFields
	EndedCount int64
}

// RecordFields are some fields of one record.
type RecordFields struct {
	ID     string
	Fields []string
}

const maxEnded = 1000

// Revert commits, on the head, the undoing of the commit or import whose root is target. It reads each of its records
// before it, after it and at the head. It passes leftAlone the fields that it doesn't touch, as they have values
// that were written since or are in conflict. If there is nothing to undo, it commits nothing, and the root is zero.
func Revert(ctx context.Context, db *DB, target history.Named, text string, leftAlone func(id string, fields []string)) (Reverted, error) {
	message, err := revertMessage(target.Hash, text)
	if err := cmp.Or(db.MayWrite(message), err); err != nil {
		return Reverted{}, err
	}
	undone, _ := tipOf(target)
	_ = db.catchUpImportLog(Offline(ctx), undone.Writer) // or the log would learn of an import only after its revert
	head, release := db.HoldHead()
	defer release()
	defer db.Work()()
	r := &reverter{db: db, head: head, authors: NewAuthors(db), leftAlone: leftAlone, touched: db.cfg.Space.NewSet(), restored: credit.Tally{}, reverts: map[record.Dot]string{}, imports: db.newImporter(ImportOptions{})}
	defer r.touched.Close()
	defer r.imports.close()
	tip, err := r.commitOf(ctx, target)
	if err == nil {
		r.first, r.last, err = r.readCommits(ctx, tip)
	}
	if err == nil && r.inferred && !r.displaces {
		err = errNoOneCommit(target.Hash)
	}
	if err != nil {
		return Reverted{}, err
	}
	message, _ = revertMessage(r.last.Hash, text) // as other peers can't tell which import a settled root stands for
	inHead := history.NewPast(ctx, db.reader, head)
	if !inHead.Has(r.last.Dot) {
		return Reverted{}, cmp.Or(inHead.Err(), op.BadInput("this peer's head doesn't hold commit %s yet; sync first", r.last.Hash.Short()))
	}
	if err := r.checkIsLast(ctx, inHead.Seq(tip.Writer)); err != nil {
		return Reverted{}, err
	}
	before, err := db.Trusted(ctx, r.first.Parent)
	if err != nil {
		return Reverted{}, err
	}
	after := before.With(tip)
	views, closeViews, err := openViews(ctx, db, before, after, head)
	if err != nil {
		return Reverted{}, err
	}
	defer closeViews()
	r.past = history.NewPast(ctx, db.reader, after)
	dataset, _ := credit.Parse(r.last.Message)
	r.credited, r.imports.undoing = dataset != credit.Credit{}, true
	if r.imports.log, err = db.importLog(); err != nil {
		return Reverted{}, err
	}
	lines := db.cfg.Space.NewSet()
	defer lines.Close()
	r.lines, r.entries, r.edits = lines.NewWriter(), r.imports.entries.NewWriter(), r.touched.Read(nil, nil)
	defer r.edits.Close()
	err = EachKeys(r.touched, func(keys prolly.Keys) error { return r.undo(ctx, views, keys) })
	if err == nil {
		err = r.keepSpareCopies(ctx, views[2])
	}
	if err := cmp.Or(err, r.lines.Close(), r.entries.Close(), r.edits.Err(), r.past.Err()); err != nil || lines.Rows() == 0 {
		return r.result, err
	}
	// Restored values get this commit's dot, so its message takes over their credits.
	r.credits, err = credit.Finder{Reader: db.reader, FindRuns: db.FindRuns, Past: inHead}.PassOn(ctx, r.restored, message)
	if err != nil {
		return Reverted{}, err
	}
	longest := r.credits.Messages(record.Writer{}, record.MaxSeq) // the commits have no numbers yet
	message = longest[len(longest)-1]
	it := lines.Read(nil, nil)
	defer it.Close()
	// On the head that was read, so that whatever is written meanwhile conflicts, and isn't replaced.
	r.result.Written, err = db.commit(ctx, &valueReader{it: it}, &head, false, message, r)
	return r.result, err
}

type reverter struct {
	db          *DB
	head        history.Version
	authors     *Authors
	leftAlone   func(id string, fields []string)
	first, last Logged        // the commits to undo: the same one, unless it is a large import
	inferred    bool          // from a settled root, so they must be an import
	credited    bool          // they have a credit
	displaces   bool          // they have a record.Import
	past        *history.Past // of the last of them, itself included
	touched     *extsort.Set  // key of a document that they edit → the op, and the digest of its fields
	edits       *extsort.Iter // over touched
	restored    credit.Tally  // the commits whose values come back
	credits     credit.Passed // of those
	imports     *importer     // has the import log's new entries

	reverts map[record.Dot]string // what later commits name, if they are
	blind   bool                  // one of those was out of reach
	later   laterReverts          // once they are needed

	lines, entries *extsort.Writer // by id
	result         Reverted
}

// readCommits fills touched, and returns the first and last commit of the command that returned tip.
func (r *reverter) readCommits(ctx context.Context, tip history.Tip) (first, last Logged, err error) {
	w := r.touched.NewWriter()
	defer func() { err = cmp.Or(err, w.Close()) }()
	var later history.Info
	for whole := true; tip.Seq > 0; tip = first.Parent.Tip(tip.Writer) {
		runs, err := r.db.FindRuns(ctx, []history.Stretch{history.StretchTo(tip.Seq-1, tip)})
		parts, found := history.Cover(runs, tip.Seq-1, tip)
		if notAboard(ctx, err) && !whole {
			break // a patch is no import's, unless the commit before it shows that
		} else if err != nil || !found {
			return first, last, cmp.Or(err, op.Unreachable("no peer in reach has commit %s", tip.Hash.Short()))
		}
		if !last.Hash.IsZero() {
			if same, err := r.sameImport(ctx, parts[0].Info, later); !same {
				return first, last, err
			}
		}
		edits, imported := 0, true
		commits, err := r.db.ReadRun(ctx, parts[0].Info, func(d record.Dot, e record.Edit) error {
			if d.Seq != tip.Seq {
				return nil
			}
			if edits++; edits == 1 {
				whole = e.Op != record.Patch
			} else if e.Op == record.Patch {
				imported = false
			}
			r.displaces = r.displaces || e.Op == record.Import
			fields, _ := record.CutReplaced(e.Fields)
			return w.Add(index.DocKey(nil, e.ID), binary.BigEndian.AppendUint64([]byte{byte(e.Op)}, xxh3.Hash(fields)))
		})
		if err != nil {
			return first, last, err
		}
		if first, later = commits[tip.Seq-commits[0].Dot.Seq], parts[0].Info; last.Hash.IsZero() {
			last = first
		}
		if !imported || len(commits) > 1 {
			break
		}
	}
	return first, last, nil
}

// sameImport reports whether two runs, one after the other, are of one import. Its commits have one time and message.
// Each but the last is full, or ends amid a record that is too large for one edit, so that the next starts with a patch of it.
func (r *reverter) sameImport(ctx context.Context, earlier, later history.Info) (bool, error) {
	if earlier.First != earlier.Last || later.First != later.Last || earlier.Time != later.Time || earlier.Tip != later.Prev {
		return false, nil
	}
	a, errA := r.db.LoadRun(ctx, earlier)
	b, errB := r.db.LoadRun(ctx, later)
	if err := cmp.Or(errA, errB); err != nil || a.Commits[0].Time != b.Commits[0].Time || a.Commits[0].Message != b.Commits[0].Message {
		return false, err
	} else if len(a.Blocks) == partBlocks {
		return true, nil
	}
	var ends, starts record.Edit
	_, errA = r.db.ReadRun(ctx, earlier, func(_ record.Dot, e record.Edit) error { ends.ID = append(ends.ID[:0], e.ID...); return nil })
	_, errB = r.db.ReadRun(ctx, later, func(_ record.Dot, e record.Edit) error {
		if starts.Op == 0 {
			starts = e.Clone()
		}
		return nil
	})
	err := cmp.Or(errA, errB)
	return err == nil && starts.Op == record.Patch && bytes.Equal(starts.ID, ends.ID), err
}

// checkIsLast refuses a commit that is only part of an import. held is the number of its writer's last commit in the head.
func (r *reverter) checkIsLast(ctx context.Context, held uint64) error {
	dot := r.last.Dot
	run, info, err := r.db.RunOf(ctx, dot)
	for same := err == nil && len(run.Commits) == 1; same && info.Last < held; {
		var next history.Info
		if _, next, err = r.db.RunOf(ctx, record.Dot{Writer: dot.Writer, Seq: info.Last + 1}); err != nil {
			if notAboard(ctx, err) && len(run.Blocks) < partBlocks {
				err = nil // the runs of an import come aboard together
			}
			break
		}
		if same, err = r.sameImport(ctx, info, next); same {
			info = next
		}
	}
	if err == nil && info.First > dot.Seq {
		err = op.BadInput("commit %s is only a part of an import, so nothing was undone; to undo that import, revert %s", r.last.Hash.Short(), info.Tip)
	}
	return err
}

func tipOf(named history.Named) (history.Tip, bool) {
	if i := slices.IndexFunc(named.Version.Tips, func(t history.Tip) bool { return t.Hash == named.Hash }); i >= 0 {
		return named.Version.Tips[i], true
	}
	return history.Tip{}, false
}

// commitOf returns the commit that a root stands for. The only station of an atlas settles an import at
// once, so that may be a settled root: one that it noted or, on another peer, that of one station's import and its past.
// Any other settled root is that of a sync, and its newest commit need not be the one that is meant.
func (r *reverter) commitOf(ctx context.Context, target history.Named) (history.Tip, error) {
	if tip, ok := tipOf(target); ok {
		return tip, nil
	}
	newest, err := r.db.Log(ctx, target.Version, 1)
	if errors.Is(err, ErrPartial) {
		err = errNotAboard
	}
	if len(newest) == 1 && r.authors.Of(ctx, newest[0].Dot).Role != member.Boat {
		c := newest[0]
		if all, err := history.NewPast(ctx, r.db.reader, c.Parent.With(c.Tip())).HasVersion(target.Version); all || err != nil {
			r.inferred = true
			return c.Tip(), err
		}
	}
	return history.Tip{}, cmp.Or(err, errNoOneCommit(target.Hash))
}

func errNoOneCommit(root chunk.Hash) error {
	return op.BadInput("root %s is not that of one commit or import; find the one to undo with log", root.Short())
}

// undo adds the line that undoes the commits' edit of each record.
func (r *reverter) undo(ctx context.Context, views []*view, keys prolly.Keys) (err error) {
	var states [3][]record.State
	for i, v := range views {
		if states[i], err = r.statesAt(ctx, v, keys); err != nil {
			return err
		}
	}
	// This reads more states, which may be too large, so it comes before anything is done.
	all, t := make([]undoing, len(keys)), &trails{reverter: r, keys: keys, found: map[record.Dot]map[int]foundState{}}
	for i := range keys {
		all[i] = undoing{reverter: r, before: states[0][i], after: states[1][i], now: states[2][i]}
		if all[i].again, err = all[i].rewritten(ctx, t, i); err != nil {
			return err
		}
	}
	for i, key := range keys {
		id, u := index.ID(key), all[i]
		if u.now.Crowded() && !bytes.Equal(u.after, u.now) {
			if u.dots, err = r.db.dots(ctx, r.head, string(id), u.now); err != nil {
				return err
			}
		}
		e, left, ended := u.inverse(ctx)
		if e.ID = id; len(left) > 0 {
			r.leftAlone(string(id), left)
		}
		if len(ended) > 0 {
			if r.result.EndedCount++; len(r.result.Ended) < maxEnded {
				r.result.Ended = append(r.result.Ended, RecordFields{string(id), ended})
			}
		}
		if e.Op == 0 {
			continue
		}
		if len(e.Fields) > 0 {
			r.restored.Add(u.before)
		}
		if err := cmp.Or(r.lines.Add(id, append(e.AppendJSON(nil), '\n')), r.noteUndone(ctx, key, u, e.Op == record.Delete, len(left) == 0)); err != nil {
			return err
		}
	}
	return nil
}

// statesAt reads records with their tombstones and conflicts.
func (r *reverter) statesAt(ctx context.Context, v *view, keys prolly.Keys) ([]record.State, error) {
	v.tombstones, v.conflicts = []prolly.Selector{keys}, true
	states, err := v.states(ctx, keys)
	// What a pending import displaced need not be aboard. Only the undoing of an import could write over that.
	if notAboard(ctx, err) && !r.displaces {
		v.conflicts = false
		return v.states(ctx, keys)
	}
	return states, err
}

// noteUndone has the import log no longer hold a row if it is this folder's import of it that is undone,
// so that the row counts when it comes again. Undoing that revert has the log hold it again.
// The row before it stands again only if all of it is undone, which whole says, and no import or revert is undone out of turn.
func (r *reverter) noteUndone(ctx context.Context, key []byte, u undoing, deletes, whole bool) error {
	entry, err := r.imports.log.get(ctx, index.ID(key))
	if r.edits.Seek(key, append(slices.Clip(key), 0)); err != nil || !entry.exists() || !r.edits.Next() {
		return err
	}
	did, digest := record.Op(r.edits.Value()[0]), binary.BigEndian.Uint64(r.edits.Value()[1:])
	for r.edits.Next() { // the record was too large for one edit
		did, digest, whole = record.Put, entry.digest, false
	}
	was, writer := entry, r.last.Dot.Writer
	var forgotten uint64 // for earlier. A record that stays must still be checked for fields that a put removes
	if entry.earlier != 0 && !deletes {
		forgotten = unknownRow
	}
	// The earlier row's own import may be the one to undo, unless this one wrote that row again with --replace.
	again := did == record.Put && u.before.Live() && entry.holds(digest) && u.remains()
	if !whole && (writer == entry.writer || writer == entry.undoer) || did.Whole() && digest == entry.earlier && !again {
		entry.earlier = forgotten
	}
	switch {
	case entry.undoer == writer && (entry.flags&entryHeld == 0 || did != record.Delete):
		entry.flags = entry.flags&^entrySpare ^ entryHeld | entryUndone
		if entry.earlier == entry.digest { // an import that wrote nothing has taken the place of the one that was undone
			entry.earlier = forgotten
		}
	case (entry.writer == writer || u.takesAlong(ctx, entry.writer)) && did.Whole() && entry.holds(digest):
		// The next import may replace what comes back only if this one did so without --replace, and left no conflict.
		entry.flags, entry.restores = entry.flags&^(entryHeld|entrySpare)|entryUndone, u.after.HasConflict() || did != record.Import && len(u.before) > 0
		if !u.remains() { // the entry may be that of a later import of the same row
			entry.earlier = forgotten
		}
	case HasMark(writer, r.db.cfg.Signer.PublicKey()) || entry.writer == writer && entry.flags&entryApart != 0:
		if entry.earlier = forgotten; deletes && entry.flags&entryHeld != 0 {
			entry.flags, entry.restores = entry.flags&^(entryHeld|entrySpare)|entryUndone, false
		}
	case entry == was:
		return nil
	}
	return r.entries.Add(index.ID(key), entry.append(nil))
}

// remains reports whether the record still has a value of the commits to undo.
func (u undoing) remains() (has bool) {
	u.now.Dots(func(d record.Dot) { has = has || u.made(d) })
	return has
}

// takesAlong reports whether the record is to be deleted with values that one of this member's writers has written again since.
func (u undoing) takesAlong(ctx context.Context, w record.Writer) (takes bool) {
	u.now.Dots(func(d record.Dot) { takes = takes || d.Writer == w && !u.past.Has(d) })
	return takes && !u.before.Live() && u.authors.IsOwn(ctx, u.last.Dot)
}

// keepSpareCopies has the next sync leave the copies that the import was to remove once they were in reach.
// It brings back those that a sync has removed already.
func (r *reverter) keepSpareCopies(ctx context.Context, head *view) error {
	if !r.displaces {
		return nil
	}
	var keys prolly.Keys
	var removed []importEntry
	revive := func() error {
		head.tombstones = []prolly.Selector{keys}
		states, err := head.states(ctx, keys)
		for i := 0; i < len(keys) && err == nil; i++ {
			id, e, marks := index.ID(keys[i]), removed[i], valuesOf(states[i])[record.DeletedField]
			if len(marks) != 1 || marks[0].Dot.Writer != e.undoer || states[i].Live() {
				r.leftAlone(string(id), []string{record.DeletedField})
				continue
			}
			e.flags |= entryHeld | entryUndone
			err = cmp.Or(r.lines.Add(id, append(record.Edit{Op: record.Patch, ID: id}.AppendJSON(nil), '\n')), r.entries.Add(id, e.append(nil)))
		}
		keys, removed = nil, nil
		return err
	}
	err := r.imports.log.each(ctx, entrySpare, func(id []byte, e importEntry) error {
		if e.since != r.first.Dot {
			return nil
		} else if e.flags &^= entrySpare; e.flags&entryHeld != 0 {
			return r.entries.Add(id, e.append(nil))
		} else if keys, removed = append(keys, index.DocKey(nil, id)), append(removed, e); len(keys) == lookupKeys {
			return revive()
		}
		return nil
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return revive()
}

// made reports whether a dot is that of one of the commits to undo.
func (r *reverter) made(d record.Dot) bool {
	return d.Writer == r.last.Dot.Writer && r.first.Dot.Seq <= d.Seq && d.Seq <= r.last.Dot.Seq
}

// A valueReader reads the values of a set, end to end.
type valueReader struct {
	it   *extsort.Iter
	rest []byte
}

func (r *valueReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if !r.it.Next() {
			return 0, cmp.Or(r.it.Err(), io.EOF)
		}
		r.rest = r.it.Value()
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
