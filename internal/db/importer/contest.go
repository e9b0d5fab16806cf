package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A corrected row must not bring back a field that a put has removed. The merge rule sees to that by their stamps,
// which old commits lack. So the peer that hands old commits over looks for such fields once they have settled, and
// unsets each in a commit that has seen nothing. That removes no value, and puts the field in conflict with null.
// A field that has that conflict is passed over, so the check can be repeated. See journal/old-imports-and-puts.md.

const (
	contestMessage = "Keep as conflicts the removed fields that an import brought back"
	// contestTimeout ends a wait for commits that nobody has, if the sync has no timeout of its own.
	contestTimeout = 10 * atlas.LookupTimeout
	// fieldsAtOnce bounds the memory of the suspects for which the commits are read together. Each counts as its own
	// fields and suspectFields more.
	fieldsAtOnce, suspectFields = 1 << 20, 16
)

// ContestRemovedFields comes after a port call that has settled. It checks the commits that were noted, and reports
// whether it has made a commit. If it fails it has changed nothing.
func (im *Importer) ContestRemovedFields(ctx context.Context) (committed bool, err error) {
	note, noted, err := history.ReadMeta[uncheckedNote](im.store, uncheckedKey)
	if err != nil || !noted || im.db.Config().Signer == nil {
		return false, history.SkipUnreadable(err)
	}
	if op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, contestTimeout)
	}
	defer im.db.Work()()
	current, release := im.db.HoldHead()
	defer release()
	unsets := im.db.Config().Space.NewSet()
	defer unsets.Close()
	c := contest{db: im.db, head: current, note: note, unsets: unsets.NewWriter(), earliest: math.MaxInt64}
	if err := cmp.Or(c.run(ctx), c.unsets.Close()); err != nil {
		return false, err
	}
	if unsets.Rows() == 0 {
		var b chunk.Batch
		b.Delete(uncheckedKey)
		return false, im.store.Apply(&b)
	}
	_, err = im.db.Write(ctx, head.Command{
		Parent: history.Settled(im.db.Empty().Hash), Writer: head.NewWriter, Header: history.Header{Kind: history.Edit},
		Time:    c.earliest - 1, // so that the file's value shows, as in any conflict of an import
		Message: contestMessage, Edits: patchesOf(unsets),
		Also: func(_ context.Context, b *chunk.Batch, _ []core.Logged) error { b.Delete(uncheckedKey); return nil },
	})
	return err == nil, err
}

// patchesOf returns a patch for each row of an id and fields.
func patchesOf(rows *extsort.Set) head.Edits {
	return func(f func(record.Edit) error) error {
		it := rows.Read(nil, nil)
		defer it.Close()
		for it.Next() {
			if err := f(record.Edit{Op: record.Patch, ID: it.Key(), Fields: it.Value()}); err != nil {
				return err
			}
		}
		return it.Err()
	}
}

// A contest gathers the fields to unset.
type contest struct {
	db       *atlas.DB
	head     history.Version
	note     uncheckedNote
	unsets   *extsort.Writer
	earliest int64 // of the times of their imports
}

// run picks out, by their states, the few records whose commits must be read, and has those judged.
func (c *contest) run(ctx context.Context) error {
	writes := c.db.Config().Space.NewSet()
	defer writes.Close()
	if err := c.readWholeWrites(ctx, writes); err != nil || writes.Rows() == 0 {
		return err
	}
	before, err := c.db.Views.Snapshot(ctx, c.earlierRoot(ctx), view.SnapshotOptions{Conflicts: true})
	if err != nil {
		return err
	}
	defer before.Close()
	now, err := c.db.Views.Snapshot(ctx, c.head, view.SnapshotOptions{Conflicts: true})
	if err != nil {
		return err
	}
	defer now.Close()
	suspects, fields := map[string]*suspect{}, 0
	err = view.EachKeys(writes, func(keys prolly.Keys) error {
		some, err := c.suspectsAmong(ctx, keys, writes, before, now)
		if err != nil {
			return err
		}
		for id, s := range some {
			suspects[id], fields = s, fields+len(s.lone)+suspectFields
		}
		if fields < fieldsAtOnce {
			return nil
		}
		defer clear(suspects)
		fields = 0
		return c.judge(ctx, suspects)
	})
	if err != nil {
		return err
	}
	return c.judge(ctx, suspects)
}

// earlierRoot returns the retained root of the note that clears most records: the last one that lacks this member's
// noted imports. The head will do too, but clears none.
func (c *contest) earlierRoot(ctx context.Context) history.Version {
	for i, h := range slices.Backward(c.note.Roots) {
		root := history.Settled(h)
		inRoot := history.NewPast(ctx, c.db.Reader(), root)
		late := i > 0 && slices.ContainsFunc(c.note.From, func(f writerSeq) bool {
			return core.HasMark(f.Writer, c.db.Config().Signer.PublicKey()) && inRoot.Seq(f.Writer) >= f.Seq
		})
		held, _ := history.NewPast(ctx, c.db.Reader(), c.head).HasRoot(h)
		if held && !late && !c.db.Roots.PartlyCollected(ctx, root) {
			return root
		}
	}
	return c.head
}

// readWholeWrites adds a row for each put and import of the noted commits: its record's key, and the writers that
// an import replaces.
func (c *contest) readWholeWrites(ctx context.Context, rows *extsort.Set) error {
	stretches, err := c.upToHead(ctx, c.note.From)
	if err != nil {
		return err
	}
	w := rows.NewWriter()
	err = blame.EachEdit(ctx, c.db, stretches, func(run history.Info, d record.Dot, e record.Edit) error {
		if !e.Op.Whole() {
			return nil
		}
		var writers []byte
		for _, writer := range replacedBy(run, d, e) {
			writers = append(writers, writer[:]...)
		}
		return w.Add(index.DocKey(nil, e.ID), writers)
	})
	return cmp.Or(err, w.Close())
}

// upToHead returns the head's commits of some writers, from the given ones on.
func (c *contest) upToHead(ctx context.Context, from []writerSeq) (stretches []history.Stretch, _ error) {
	inHead := history.NewPast(ctx, c.db.Reader(), c.head)
	for _, f := range from {
		if last := inHead.Seq(f.Writer); last >= f.Seq {
			stretches = append(stretches, history.Stretch{Writer: f.Writer, From: f.Seq, To: last})
		}
	}
	return stretches, inHead.Err()
}

// replacedBy returns the writers whose rows an import may correct, and nothing for any other edit.
func replacedBy(run history.Info, d record.Dot, e record.Edit) []record.Writer {
	if e.Op != record.Import {
		return nil
	}
	_, listed := record.CutReplaced(e.Fields)
	return append(listed, run.Origin(d).Writer)
}

// readAtTheHead names on the command's clock, by their first key, records that the earlier root could not give.
type readAtTheHead string

// suspectsAmong returns, by id, the records that may have met a put since their rows were first imported.
func (c *contest) suspectsAmong(ctx context.Context, keys prolly.Keys, writes *extsort.Set,
	before, now *view.Snapshot) (map[string]*suspect, error) {
	earlier := make([][]record.Source, len(keys))
	note := func(i int, state record.State) {
		earlier[i] = nil
		state.Sources(func(s record.Source) { earlier[i] = append(earlier[i], record.Source{Dot: s.Dot, Origin: s.Origin}) })
	}
	err := before.Visit(ctx, keys, note)
	if errors.Is(err, op.ErrUnreachable) || errors.Is(err, core.ErrCollected) { // that root only saves work
		op.Reached(ctx, readAtTheHead(keys[0]), 1)
		err = now.Visit(ctx, keys, note)
	}
	if err != nil {
		return nil, err
	}
	it := writes.Read(keys[0], nil)
	defer it.Close()
	var rewritten prolly.Keys
	var cleared [][]record.Source
	for i, groups := 0, settle.NewGroups(it); i < len(keys) && it.Err() == nil; i++ {
		groups.Peek() // which is keys[i]
		if _, rows := groups.Take(); len(earlier[i]) > 0 || len(rows) > 1 {
			rewritten, cleared = append(rewritten, keys[i]), append(cleared, c.clearedOf(earlier[i], rows))
		}
	}
	states, err := now.States(ctx, rewritten)
	suspects := map[string]*suspect{}
	for i, state := range states {
		// An edit that the noted commits had not seen leaves a source, or a later one does.
		doubtful := cleared[i] == nil || state.Crowded()
		state.Dots(func(d record.Dot) {
			doubtful = doubtful || !c.note.has(d) && !slices.ContainsFunc(cleared[i], func(s record.Source) bool { return s.Dot == d })
		})
		if doubtful && state.Live() && err == nil {
			suspects[string(index.ID(rewritten[i]))], err = readSuspect(ctx, now, rewritten[i], state)
		}
	}
	return suspects, cmp.Or(it.Err(), err)
}

// clearedOf returns a record's earlier sources if no put has come before them or among its noted writes, and else nil.
// A put would have left nothing of the row that is corrected.
func (c *contest) clearedOf(earlier []record.Source, writes [][]byte) []record.Source {
	remains := len(earlier) == 0 // the row is among the noted writes
	for _, writers := range writes {
		if len(writers) == 0 {
			return nil
		}
		remains = remains || slices.ContainsFunc(earlier, func(s record.Source) bool {
			return !c.note.has(s.Dot) && bytes.Contains(writers, s.Origin.Writer[:])
		})
	}
	if !remains {
		return nil
	}
	return append([]record.Source{}, earlier...)
}
