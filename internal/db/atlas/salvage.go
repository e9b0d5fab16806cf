package atlas

// A commit names those before it by their hashes. So when a disk loses a pending
// commit, the intact ones after it can be neither read nor settled as they are.
// This file commits their edits again, under a new writer, and says what was lost.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// salvageJournal seals the open run, and the intact ones of the entries that follow it, of which the first is lost.
func (db *DB) salvageJournal(ctx context.Context, entries [][]byte) error {
	var b chunk.Batch
	next, parent := db.state, db.state.Head
	if db.open != nil {
		if err := db.putOpen(&b, db.open); err != nil {
			return err
		}
		parent = db.open.version()
	}
	var rest *openRun
	lost := 0
	for _, data := range entries {
		entry, err := decodeJournalEntry(data)
		if entry.Start = nil; rest == nil {
			entry.Start = &history.Run{Author: db.cfg.Signer.PublicKey(), Nonce: history.NewNonce(db.cfg.Now()), First: 1, Parent: parent}
		}
		if with, withErr := rest.with(entry); err != nil || withErr != nil {
			lost++
		} else {
			rest = with
		}
	}
	if rest != nil {
		if err := db.putOpen(&b, rest); err != nil {
			return err
		}
		next.Head = next.Head.With(rest.info.LastTip())
	}
	next.Own = own{} // the lost commits' numbers must not be used again
	db.dropBorrowedRows(ctx, &b, next.Head, rest)
	db.store.NoteLoss(fmt.Sprintf("at least %d of the small commits in the journal are lost (found %s); the %d intact ones after them were committed again, with new roots",
		lost, db.today(), len(entries)-lost))
	if err := db.save(&b, next); err != nil {
		return err
	}
	db.open = nil
	return db.journal.Reset()
}

func (db *DB) today() string { return db.cfg.Now().UTC().Format(time.DateOnly) }

// A wreck sorts a head's pending commits by what damage has done to them.
type damageReport struct {
	sound    map[record.Writer]history.Tip // each writer's last commit that has all its past
	gaps     []history.Stretch             // commits that are not on the shelf
	broken   []history.Part                // those that lack a chunk
	stranded []history.Part                // intact ones that build on either
	carried  []history.Tip                 // the carried tips, as far as they are intact
	unsound  []history.Part                // the carried runs that lack a chunk
}

func (w *damageReport) isEmpty() bool { return len(w.gaps)+len(w.broken)+len(w.unsound) == 0 }

// head returns what is sound of v.
func (w *damageReport) head(v history.Version) history.Version {
	var tips []history.Tip
	for _, t := range v.Tips {
		if sound, known := w.sound[t.Writer]; known && sound.Seq < t.Seq {
			t = sound
		}
		if t.Seq > 0 {
			tips = append(tips, t)
		}
	}
	return history.Version{Bases: v.Bases, Tips: tips}
}

// lacksChunks reports whether a run is known to be incomplete. It reads no block.
func (db *DB) lacksChunks(ctx context.Context, p history.Part) (bool, error) {
	if p.Hash.IsZero() {
		return false, nil // it is in the journal
	}
	c, err := chunk.GetOne(ctx, db.store, p.Hash)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return true, nil
	} else if err != nil {
		return false, err
	}
	run, err := history.ParseRun(c)
	return err == nil && slices.ContainsFunc(run.Blocks, func(h chunk.Hash) bool { return !db.store.Has(h) }), err
}

// inspect asks only the store.
func (db *DB) inspect(ctx context.Context, s state, open *openRun) (*damageReport, error) {
	w := &damageReport{sound: map[record.Writer]history.Tip{}}
	if len(s.Head.Tips)+len(s.Carried) == 0 {
		return w, nil
	}
	bases, err := history.MaximalRoots(ctx, db.store, s.Head.Bases)
	if err != nil {
		return nil, err
	}
	aside := db.setAside(Holdings{Head: s.Head, Carried: s.Carried}) // they have no other author to make them again
	for _, tip := range slices.Concat(s.Head.Tips, aside) {
		held := history.Tip{Writer: tip.Writer}
		for _, base := range bases {
			if t, err := base.Tip(ctx, db.store, tip.Writer); err != nil {
				return nil, err
			} else if t.Seq > held.Seq {
				held = t
			}
		}
		w.sound[tip.Writer] = held
		runs, err := db.runsWith(tip.Writer, held.Seq+1, open)
		if err != nil {
			return nil, err
		}
		for _, p := range w.partsAroundGaps(runs, held.Seq, tip) {
			if lacks, err := db.lacksChunks(ctx, p); err != nil {
				return nil, err
			} else if lacks {
				w.broken = append(w.broken, p)
			} else {
				w.stranded = append(w.stranded, p)
			}
		}
	}
	ledger := history.NewLedger(ctx, db.store, bases[0])
	for _, tip := range history.WithoutTips(s.Carried, aside) {
		parts, err := db.carriedParts(ctx, ledger, tip, open)
		if err != nil {
			return nil, err
		}
		for i, p := range slices.Backward(parts) {
			if lacks, err := db.lacksChunks(ctx, p); err != nil {
				return nil, err
			} else if lacks {
				if w.unsound, tip = append(w.unsound, p), (history.Tip{}); i > 0 {
					tip = parts[i-1].EndTip()
				}
			}
		}
		if tip.Seq > 0 {
			w.carried = append(w.carried, tip)
		}
	}
	if w.isEmpty() {
		return &damageReport{}, nil
	}
	isSound := func(t history.Tip) bool { sound, pending := w.sound[t.Writer]; return !pending || t.Seq <= sound.Seq }
	for before := -1; before != len(w.stranded); {
		before = len(w.stranded)
		w.stranded = slices.DeleteFunc(w.stranded, func(p history.Part) bool {
			if p.From != w.sound[p.Writer].Seq+1 || slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return !isSound(t) }) {
				return false
			}
			w.sound[p.Writer] = p.EndTip()
			return true
		})
	}
	w.carried = append(w.carried, w.head(history.Version{Tips: aside}).Tips...)
	return w, nil
}

// partsAroundGaps returns, in order, what the runs have of a writer's commits after number held and up to tip.
func (w *damageReport) partsAroundGaps(runs []history.Info, held uint64, tip history.Tip) (parts []history.Part) {
	for tip.Seq > held {
		if tail := history.Tail(runs, held, tip); len(tail) > 0 {
			parts, tip = append(tail, parts...), tail[0].PrevTip()
			continue
		}
		before := history.Tip{Writer: tip.Writer, Seq: held}
		for _, r := range runs {
			if r.Writer == tip.Writer && r.Last < tip.Seq && r.Last > before.Seq {
				before = r.LastTip()
			}
		}
		w.gaps, tip = append(w.gaps, history.StretchTo(before.Seq, tip)), before
	}
	return parts
}

// ErrStranded says what to do about pending commits that the disk has lost.
var ErrStranded = errors.New("some commits aboard are damaged or lost, and hold up the others: run repair, which fetches them or else gives them up")

// Stranded reports whether damage is known to hold up the commits aboard, and returns the holdings that can still be described.
func (db *DB) Stranded(ctx context.Context) (h Holdings, stranded bool) {
	s, open := db.snapshot()
	h = Holdings{Head: s.Head, Carried: s.Carried}
	w, err := db.inspect(ctx, s, open)
	if now, nowOpen := db.snapshot(); err != nil || w.isEmpty() || !now.Head.Equal(s.Head) || nowOpen != open {
		return h, false // or it has looked at runs that have settled meanwhile
	}
	if len(w.gaps) > 0 {
		h.Head = w.head(h.Head)
	}
	return h, true
}

// sentPrefix and a writer name the note of the last of its commits that a boat has sent to any peer.
const sentPrefix = "sent/"

func (db *DB) lastSent(w record.Writer) uint64 {
	seq, _, _ := history.ReadMeta[uint64](db.store, sentPrefix+w.String()) // see noteSent
	return seq
}

func (db *DB) noteSent(run history.Info) {
	if !db.cfg.Ashore && db.lastSent(run.Writer) < run.Last {
		var b chunk.Batch
		b.Set(sentPrefix+run.Writer.String(), history.Marshal(run.Last))
		_ = db.store.Apply(&b) // without it, edits may settle twice, but none is lost
	}
}

// salvageTimeout bounds the wait for other peers to supply a lost commit.
const salvageTimeout = 30 * time.Second

// Salvage fetches the commits aboard that the store is known to have lost. It gives up those that no
// peer in reach has, and commits this peer's later ones again without them. The store's Lost says so.
//
// A commit that another peer has may settle, and the later ones with it. Their copies would then bring back
// values that have been replaced since. So such a commit is given up only once noStationHas has said so.
func (db *DB) Salvage(ctx context.Context, noStationHas func(context.Context, []history.Stretch) bool) error {
	defer db.Work()()
	if err := db.repairNotes(); err != nil {
		return err
	}
	s, open := db.snapshot()
	w, err := db.inspect(ctx, s, open)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return nil // it is a base that must be fetched first
	} else if err != nil || w.isEmpty() {
		return err
	}
	for _, p := range slices.Concat(w.broken, w.unsound) {
		if err := db.useSpare(ctx, p.Hash); err != nil {
			return err
		}
	}
	timeout := op.AtMost(ctx, salvageTimeout) / 3
	db.fetchLost(op.WithTimeout(ctx, timeout), w)
	s, open = db.snapshot()
	if w, err = db.inspect(ctx, s, open); err != nil || w.isEmpty() {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	notAshore := db.maybeElsewhere(ctx, w)
	if len(notAshore) > 0 && !noStationHas(asking, notAshore) {
		notAshore = nil
	}
	cancel()
	search := briefly(ctx)
	db.fetchPatched(search, s.Head, w.stranded)

	if ctx, err = db.importMu.Take(ctx); err != nil { // or an import under way would put the old log back
		return err
	}
	defer db.importMu.Unlock()
	ctx, unlock, err := db.takeBothTurns(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err := db.seal(); err != nil {
		return err
	}
	if w, err = db.inspect(ctx, db.state, nil); err != nil || w.isEmpty() {
		return err
	}
	if slices.ContainsFunc(db.maybeElsewhere(ctx, w), func(s history.Stretch) bool { return !slices.Contains(notAshore, s) }) {
		return op.Unreachable("some pending commits are damaged here, and another peer may have them; run repair again when all stations are in reach")
	}
	if err := db.checkDiskAnswers(ctx); err != nil {
		return err
	}
	for _, p := range slices.Concat(w.broken, w.unsound) {
		if lacks, err := db.lacksChunks(ctx, p); err != nil || !lacks {
			return cmp.Or(err, errFitfulDisk)
		}
	}
	next := db.state
	next.Head, next.Carried, next.Own, next.Imports = w.head(next.Head), w.carried, own{}, own{}
	again, err := db.commitAgain(ctx, search, w, next.Head)
	if err != nil {
		return err
	}
	defer again.moved.Close()
	b := again.batch
	next.Head, next.Carried = again.head, history.DistinctTips(next.Carried, again.aside)
	lost, mayBeImports := slices.Clone(w.gaps), map[record.Writer]bool{}
	for _, gap := range w.gaps {
		mayBeImports[gap.Writer] = true
	}
	for _, p := range slices.Concat(w.broken, w.unsound) {
		lost = append(lost, history.StretchTo(p.From-1, p.EndTip()))
		mayBeImports[p.Writer] = mayBeImports[p.Writer] || p.First == p.Last
	}
	for _, p := range slices.Concat(w.broken, w.unsound, w.stranded) {
		db.runIndex.Remove(b, p.Info)
	}
	if err := db.repairImportLog(ctx, b, next.Head, mayBeImports, again.moved); err != nil {
		return err
	}
	for _, l := range lost {
		db.store.NoteLoss(fmt.Sprintf("this disk has lost commits %d to %d of writer %s, the last with root %s (given up %s): "+
			"unless another peer has them, their edits must be made again; later commits have new roots", l.From, l.To, l.Writer, l.End.Short(), db.today()))
	}
	if err := db.save(b, next); err != nil {
		return err
	}
	if ids := again.apart; len(ids) > 0 {
		db.store.NoteLoss(fmt.Sprintf("%d records that later commits patch are not aboard, such as %q (found %s): a lost commit may have put them; "+
			"those patches are carried until the next sync, and are not in the head before that", len(ids), ids[:min(len(ids), 20)], db.today()))
	}
	if ids := db.unreadable(ctx, next.Head); len(ids) > 0 {
		db.store.NoteLoss(fmt.Sprintf("%d records that pending commits edit are not aboard, such as %q (found %s): "+
			"queries fail out of reach of a station, until each is put again with all its fields", len(ids), ids[:min(len(ids), 20)], db.today()))
	}
	return nil
}

var errFitfulDisk = errors.New("the disk fails reads now and then, so nothing was given up; check it, and run repair again")

// checkDiskAnswers must lie between two reads of a chunk that fail, before it is given up. Otherwise the
// whole disk may just have been away. It writes too, as a read may come from memory. The caller holds writeMu.
func (db *DB) checkDiskAnswers(ctx context.Context) error {
	if _, err := history.LoadRoot(ctx, db.store, db.state.Head.Bases[0]); err != nil {
		return err
	}
	return db.save(new(chunk.Batch), db.state)
}

// unreadable returns, in order, the records whose pending edits depend on a state that a boat lacks. It does what it can.
func (db *DB) unreadable(ctx context.Context, head history.Version) (ids []string) {
	if db.cfg.Ashore {
		return nil
	}
	ctx = Offline(ctx)
	v, err := db.view(ctx, head)
	if err != nil {
		return nil
	}
	defer v.close()
	_ = v.eachEdited(nil, func(batch []edited) error {
		keys := keysNeedingBase(batch)
		readable, _, err := db.heldKeys(ctx, v.base, keys)
		if err != nil {
			return err
		}
		readable = settle.SortKeys(readable)
		for _, key := range keys {
			if _, held := slices.BinarySearchFunc(readable, key, bytes.Compare); !held {
				ids = append(ids, string(index.ID(key)))
			}
		}
		return nil
	})
	return ids
}

// maybeElsewhere returns the lost pending commits that may settle by way of other peers:
// a station's, those that were sent, and another member's if later ones build on them.
func (db *DB) maybeElsewhere(ctx context.Context, w *damageReport) (lost []history.Stretch) {
	wasSent := func(writer record.Writer, seq uint64) bool { return db.cfg.Ashore || seq <= db.lastSent(writer) }
	for _, gap := range w.gaps {
		if wasSent(gap.Writer, gap.From) {
			lost = append(lost, gap)
		}
	}
	for _, p := range w.broken {
		run, err := db.LoadRun(Offline(ctx), p.Info)
		if wasSent(p.Writer, p.From) || len(w.stranded) > 0 && err == nil && run.Author != db.cfg.Signer.PublicKey() {
			lost = append(lost, history.StretchTo(p.From-1, p.EndTip()))
		}
	}
	return lost
}

// fetchLost gets what it can. Whatever it can't is still lost afterwards.
func (db *DB) fetchLost(ctx context.Context, w *damageReport) {
	if db.reader.Alone() {
		return
	}
	var wg sync.WaitGroup
	for _, p := range slices.Concat(w.broken, w.unsound) {
		wg.Go(func() { _ = db.secureRun(ctx, p.Info) })
	}
	if len(w.gaps) > 0 {
		runs, _ := db.cfg.Network.Runs(ctx, w.gaps)
		_ = db.Shelve(ctx, runs)
	}
	wg.Wait()
}

// fetchPatched gets what it can of the records that commitAgain will look for, so that writes need not wait meanwhile.
func (db *DB) fetchPatched(ctx context.Context, head history.Version, stranded []history.Part) {
	if db.cfg.Ashore || len(stranded) == 0 {
		return
	}
	v, err := db.view(ctx, history.Version{Bases: head.Bases})
	if err != nil {
		return
	}
	defer v.close()
	var keys prolly.Keys
	fetch := func() (err error) {
		_, err = v.priorPlaces(ctx, settle.SortKeys(keys))
		keys = nil
		return err
	}
	for _, p := range stranded {
		_, _, err := db.merger.ReadRun(ctx, p.Info, func(_ record.Dot, e record.Edit) error {
			if e.Op != record.Patch {
				return nil
			} else if keys = append(keys, index.DocKey(nil, e.ID)); len(keys) < lookupKeys {
				return nil
			}
			return fetch()
		})
		if err != nil {
			return
		}
	}
	_ = fetch()
}

// A recommit is the copies of this peer's stranded runs.
type recommit struct {
	batch *chunk.Batch // shelves them, with their notes
	runs  []history.Info
	head  history.Version
	apart []string      // the records whose edits are not in that head, in order
	aside []history.Tip // the commits that have those
	moved *extsort.Set  // the id of each edit that may be in the import log → its old writer and its new one; for each put, also those with its new number and digest
}

// commitAgain adds copies of this peer's stranded runs to the sound part of the head. A patch of a record that
// a lost commit had put now needs that record's state in the base, without which no query could be answered.
// If that is out of reach, the record's edits get commits of their own, to be carried ashore.
func (db *DB) commitAgain(ctx, search context.Context, w *damageReport, sound history.Version) (*recommit, error) {
	whole, err := db.copyStranded(ctx, w, sound, nil)
	if err != nil || db.cfg.Ashore {
		return whole, err
	}
	// They can be read only from the shelf, where they stay only if the head is saved with them.
	var lacked []string
	var list, unlist chunk.Batch
	for _, info := range whole.runs {
		db.runIndex.Add(&list, info)
		db.runIndex.Remove(&unlist, info)
	}
	if err = db.ShelveChecked(&list, nil); err == nil && db.fetchPriors(search, whole.head) != nil {
		lacked = db.unreadable(ctx, whole.head)
	}
	if err = cmp.Or(db.ShelveChecked(&unlist, nil), err); err == nil && len(lacked) == 0 {
		return whole, nil
	}
	if whole.moved.Close(); err != nil {
		return nil, err
	}
	return db.copyStranded(ctx, w, sound, lacked)
}

// copyStranded stores a copy of each of this peer's stranded runs, and a second with the edits of some records, if it has any.
// Other members' stranded runs are left to their authors, who hold all that they build on.
func (db *DB) copyStranded(ctx context.Context, w *damageReport, sound history.Version, apart []string) (_ *recommit, err error) {
	again := &recommit{batch: new(chunk.Batch), moved: db.cfg.Space.NewSet()}
	moves := again.moved.NewWriter()
	defer func() {
		if err = cmp.Or(err, moves.Close()); err != nil {
			again.moved.Close()
		}
	}()
	found := make([]bool, len(apart))
	isApart := func(e record.Edit) bool {
		i, is := slices.BinarySearch(apart, string(e.ID))
		if is {
			found[i] = true
		}
		return is
	}
	rest, aside := newCopier(db, w, moves), newCopier(db, w, moves)
	if len(apart) > 0 {
		rest.takes, aside.takes = func(e record.Edit) bool { return !isApart(e) }, isApart
	}
	var tips []history.Tip
	for left := slices.Clone(w.stranded); len(left) > 0; {
		i := max(0, slices.IndexFunc(left, func(p history.Part) bool {
			return !slices.ContainsFunc(left, func(q history.Part) bool {
				return q.From <= p.Parent.Seq(q.Writer) || q.Writer == p.Writer && q.From < p.From
			})
		}))
		p := left[i]
		left = slices.Delete(left, i, i+1)
		run, err := db.LoadRun(ctx, p.Info)
		if err != nil {
			return nil, err
		}
		if run.Author != db.cfg.Signer.PublicKey() {
			continue
		}
		info, err := rest.copy(ctx, again.batch, p, *run, history.Tip{})
		if err != nil {
			return nil, err
		}
		if again.runs, tips = append(again.runs, info), append(tips, info.LastTip()); info.Edits < p.Edits {
			if info, err = aside.copy(ctx, again.batch, p, *run, info.LastTip()); err != nil {
				return nil, err
			}
			again.aside = history.Version{Tips: again.aside}.With(info.LastTip()).Tips
		}
	}
	for i, id := range apart {
		if found[i] {
			again.apart = append(again.apart, id)
		}
	}
	again.head, err = history.Join(ctx, db.store, sound.With(tips...))
	return again, err
}

// A copier makes copies of stranded runs, each after those of its past. A copy has the same
// edits, on the same parent less what is lost, so it replaces no value that it had not seen.
type copier struct {
	db     *DB
	wreck  *damageReport
	moves  *extsort.Writer
	takes  func(record.Edit) bool      // nil for all edits
	made   map[record.Writer][]madeFor // by the stranded runs' writer
	nonces map[record.Writer]history.Nonce
	noted  map[history.Tip]bool // the ends of lost runs
}

type madeFor struct {
	last uint64 // of the stranded run
	tip  history.Tip
}

func newCopier(db *DB, w *damageReport, moves *extsort.Writer) *copier {
	return &copier{db: db, wreck: w, moves: moves, made: map[record.Writer][]madeFor{}, nonces: map[record.Writer]history.Nonce{}, noted: map[history.Tip]bool{}}
}

// copy stores a copy of p's run, and shelves and notes it as part of b.
func (c *copier) copy(ctx context.Context, b *chunk.Batch, p history.Part, run history.Run, beside history.Tip) (history.Info, error) {
	past := run.Parent
	if run.First > 1 {
		past = past.With(p.PrevTip())
	}
	note := copied{Original: history.StretchTo(p.First-1, p.LastTip()), Beside: beside}
	sound := c.wreck.head(past)
	run.Parent = sound
	for _, t := range past.Tips {
		if held := sound.Seq(t.Writer); held < t.Seq {
			note.Lacks = append(note.Lacks, history.StretchTo(held, t))
			for _, lost := range c.wreck.broken { // any may be the last that turns up, and is then known by its hash
				if end := lost.EndTip(); end.Writer == t.Writer && end.Seq < t.Seq && !c.noted[end] {
					note.Lacks, c.noted[end] = append(note.Lacks, history.StretchTo(held, end)), true
				}
			}
		}
		for _, m := range c.made[t.Writer] {
			if m.last <= t.Seq {
				run.Parent = run.Parent.With(m.tip)
			}
		}
	}
	var prev history.Tip
	if earlier := c.made[p.Writer]; len(earlier) > 0 {
		prev = earlier[len(earlier)-1].tip
	} else if c.nonces[p.Writer] = history.NewNonce(c.db.cfg.Now()); IsMarked(&run) {
		c.nonces[p.Writer] = withMark(c.nonces[p.Writer], run.Author)
	}
	run.Nonce, run.First, run.Prev, run.Tip = c.nonces[p.Writer], prev.Seq+1, prev.Hash, prev.Hash
	digests, err := c.copyEdits(ctx, p, &run)
	if err != nil {
		return history.Info{}, err
	}
	hashes := make([]chunk.Hash, len(digests))
	for i := range hashes {
		run.Tip = run.CommitHash(run.Writer(), i, run.Tip, digests[i].Sum())
		hashes[i] = run.Tip
	}
	signed := run.Sign(c.db.cfg.Signer)
	info := history.NewInfo(signed.Hash, &run, hashes)
	c.made[p.Writer], note.Copy = append(c.made[p.Writer], madeFor{p.Last, info.LastTip()}), history.StretchTo(prev.Seq, info.LastTip())
	c.db.runIndex.Add(b, info)
	noteMade(b, info.Writer, info.Last)
	return info, cmp.Or(c.db.noteCopy(b, note), c.db.store.PutInReserve(signed))
}

// copyEdits returns the digest of each commit of run, the copy of p. That gets blocks of its own if its edits differ.
func (c *copier) copyEdits(ctx context.Context, p history.Part, run *history.Run) ([]history.EditDigest, error) {
	writer, digests, counts := run.Writer(), make([]history.EditDigest, len(run.Commits)), make([]uint64, len(run.Commits))
	move, differs := slices.Concat(p.Writer[:], writer[:]), false
	_, _, err := c.db.merger.ReadRun(ctx, p.Info, func(d record.Dot, original record.Edit) error {
		e, taken := c.edit(p, original)
		if differs = differs || !taken || len(e.Fields) != len(original.Fields); !taken {
			return nil
		}
		counts[d.Seq-p.First]++
		if e.Op == record.Put {
			numbered := binary.BigEndian.AppendUint64(slices.Clip(move), run.First+d.Seq-p.First)
			if err := c.moves.Add(e.ID, binary.BigEndian.AppendUint64(numbered, xxh3.Hash(e.Fields))); err != nil {
				return err
			}
		}
		if digests[d.Seq-p.First].Add(e); len(digests) > 1 {
			return nil
		}
		return c.moves.Add(e.ID, move)
	})
	if err != nil || !differs {
		return digests, err
	}
	run.Blocks, run.Commits = nil, slices.Clone(run.Commits)
	for i, n := range counts {
		run.Commits[i].Edits = n
	}
	var block []record.Edit
	var size int
	flush := func() error {
		if len(block) == 0 {
			return nil
		}
		encoded := chunk.New(editblock.Encode(block))
		run.Blocks, block, size = append(run.Blocks, encoded.Hash), nil, 0
		return c.db.store.PutInReserve(encoded)
	}
	_, _, err = c.db.merger.ReadRun(ctx, p.Info, func(_ record.Dot, e record.Edit) (err error) {
		if e, taken := c.edit(p, e); taken {
			if size+e.Size() > blockBytes {
				err = flush()
			}
			block, size = append(block, e.Clone()), size+e.Size()
		}
		return err
	})
	return digests, cmp.Or(err, flush())
}

// edit returns an edit of p as its copy has it, if at all. An import replaces only the values
// of its own writer and of those that it lists, so it must list those of their copies too.
func (c *copier) edit(p history.Part, e record.Edit) (_ record.Edit, taken bool) {
	if taken = c.takes == nil || c.takes(e); e.Op != record.Import {
		return e, taken
	}
	fields, listed := record.CutReplaced(e.Fields)
	own := slices.Clip(listed)
	for _, w := range listed {
		if made := c.made[w]; len(made) > 0 && w != p.Writer {
			own = append(own, made[0].tip.Writer)
		}
	}
	e.Fields = fields
	return e.Replacing(own[:min(len(own), record.MaxReplaced)]...), taken
}

// repairImportLog gives, as part of b, the rows that were committed again their new writers.
// It forgets the other rows of the writers that have lost commits, so that they can be imported again.
func (db *DB) repairImportLog(ctx context.Context, b *chunk.Batch, next history.Version, lost map[record.Writer]bool, moved *extsort.Set) (err error) {
	m := &importer{db: db, entries: db.cfg.Space.NewSet()}
	defer m.entries.Close()
	if m.log, err = db.importLog(); err != nil {
		return err
	}
	entries, moves := m.entries.NewWriter(), moved.Read(nil, nil)
	defer moves.Close()
	inHead := history.NewPast(Offline(ctx), db.reader, next)
	err = prolly.Scan(ctx, db.store, history.Tree(m.log.root), nil, func(id, value []byte) error {
		before := readImportEntry(value)
		entry := before
		for moves.Seek(id, append(slices.Clip(id), 0)); moves.Next(); {
			from, to := record.Writer(moves.Value()), record.Writer(moves.Value()[len(record.Writer{}):])
			if put := moves.Value()[2*len(from):]; len(put) > 0 {
				entry = entry.lentAgain(inHead, record.Dot{Writer: to, Seq: binary.BigEndian.Uint64(put)}, binary.BigEndian.Uint64(put[8:]))
			} else if before.writer == from {
				entry.writer = to
			} else if before.undoer == from {
				entry.undoer = to
			}
		}
		// An entry doesn't say whose import its earlier row was. That may be lost too.
		if entry.earlier != unknownRow {
			entry.earlier = 0
		}
		if entry.lostLender(inHead) {
			entry = entry.withoutBorrowedRow()
		} else if lost[entry.writer] || lost[entry.undoer] || entry.flags&entryHeld != 0 && entry.undoer != before.undoer {
			entry.flags, entry.undoer = entry.flags&^entryHeld, record.Writer{} // whose undoing would have the log hold the row again
		}
		if entry == before || moves.Err() != nil {
			return moves.Err()
		}
		return entries.Add(id, entry.append(nil))
	})
	err = cmp.Or(err, entries.Close())
	if missing, is := errors.AsType[*chunk.MissingError](err); is {
		if err := db.checkDiskAnswers(ctx); err != nil || slices.ContainsFunc(missing.Hashes, db.store.Has) {
			return cmp.Or(err, errFitfulDisk)
		}
		b.Delete(importLogKey) // it is damaged too, and the next import compares its rows with the records
		return nil
	} else if err != nil || m.entries.Rows() == 0 {
		return err
	}
	return m.updateLog(ctx, b, record.Dot{})
}
