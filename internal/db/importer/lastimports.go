package importer

import (
	"context"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A revert turns an import off for the ids that it edits, and a revert of that turns it on. The latest decides, and
// concurrent ones that disagree leave it in doubt. An id's last imports are those that are on or in doubt, and that
// no other such has seen. A last import is also in doubt if its reverts outnumber its redos, or if it only saw its row,
// and an import before it has since been turned off or on.

// A heldCommit is a note of the ledger whose commit the head holds.
type heldCommit struct {
	commitNote
	number int
	label  label
	writer []record.Writer // of its origin, alone, for the many ids that have no other
	apart  []int           // see ledgerState.Apart
	partly bool            // the head lacks some of its commits, which leaves all its rows in doubt
}

func (c *heldCommit) saw(earlier *heldCommit) bool {
	return earlier.number < c.number && !slices.Contains(c.apart, earlier.number) &&
		!slices.ContainsFunc(c.Behind, func(b writerSeq) bool { return b.Writer == earlier.Writer && b.Seq < earlier.First })
}

// An entry is what one commit did to an id.
type entry struct {
	*heldCommit
	op    record.Op
	print fingerprint
}

// An idHistory is what this member's imports have done to an id, as far as the head holds them.
type idHistory struct {
	last    []entry         // its last imports, newest first; if there is none, old.standing counts
	digest  uint64          // of their row, or 0 unless they agree and none is in doubt
	writers []record.Writer // whose values the next import replaces
	wrote   []entry         // the last imports among those that wrote the row
	first   record.Dot      // the command of its oldest import that is on; zero for the old log
	old     *oldEntry       // or nil

	lone     bool // its only entry is an import, which therefore listed no writer
	exists   bool // it has an entry
	known    bool // of an import that was not withdrawn, though it may have been reverted
	numbered bool // it may be an id that only numbers like rows
	// restsOnOld is set if an older build made the last import that wrote the row, or may have.
	restsOnOld bool
	// beforeLineage is set if the row may be as a build read it that gave no row its higher events.
	beforeLineage bool
	// mayBeBehind is set if the last import is one whose writer has no mark, as in folders of versions 1 to 3. If the
	// folder is a backup, the ledger can't find the imports that such a build made later, so only the record tells.
	mayBeBehind bool
}

// replaces reports whether the next import of the id removes a source.
func (h *idHistory) replaces(s record.Source) bool {
	return !s.Pinned && slices.Contains(h.writers, s.Origin.Writer)
}

// wasRemoved reports whether the id's last import deleted its record.
func (h *idHistory) wasRemoved() bool {
	return len(h.last) > 0 && (h.last[0].op == record.Delete || h.last[0].op == record.Withdraw)
}

// dataset returns the bytes that name the data set of the id's last row, if it has one and they are known.
func (h *idHistory) dataset() (_ string, known bool) {
	if len(h.last) == 0 || len(h.last[0].print) == 0 {
		return "", false
	}
	return string(h.last[0].print.dataset()), true
}

// historyOf works out an id's history from its entries, which ascend by number, and its entry in the old log.
func historyOf(entries []entry, old oldEntry) (h idHistory) {
	reverts := revertsAmong(entries)
	doubt, written := false, false
	for _, e := range slices.Backward(entries) {
		if e.Kind == history.Revert {
			continue
		}
		v := reverts.verdictOn(e.Command)
		h.exists, h.numbered = true, h.numbered || e.label.Numbered
		if h.known = h.known || !v.withdrawn; !v.withdrawn && e.op != record.Seen && (e.Kind != history.Old || e.op.Whole()) {
			h.addWriters(e.writer...)
		}
		if !v.on {
			continue
		}
		h.beforeLineage = h.beforeLineage || !written && !e.label.Lineage
		if h.first = e.Command; !written && e.op != record.Seen {
			written, h.restsOnOld = true, e.Kind == history.Old
		}
		if e.op.Whole() && !slices.ContainsFunc(h.wrote, func(later entry) bool { return later.saw(e.heldCommit) }) {
			h.wrote = append(h.wrote, e)
		}
		if !slices.ContainsFunc(h.last, func(later entry) bool { return later.saw(e.heldCommit) }) {
			h.last = append(h.last, e)
			doubt = doubt || v.off || e.partly || reverts.overtake(e) || reverts.outnumber(e) ||
				e.print.digest() != h.last[0].print.digest()
		}
	}
	if len(h.last) > 0 && !doubt {
		h.digest = h.last[0].print.digest()
	}
	if h.lone = len(entries) == 1 && entries[0].op == record.Import && entries[0].Kind == history.Import; old.exists() {
		h.lone = false
		h.addOld(old.after(reverts.undoneOutside()), written)
	}
	return h
}

// addOld counts the old log's entry as the oldest import.
func (h *idHistory) addOld(old oldEntry, writtenSince bool) {
	h.old, h.exists, h.known, h.numbered = &old, true, h.known || !old.takenBack(), h.numbered || old.numbered()
	h.addWriters(h.old.replaceable()...)
	standing := h.old.standing()
	if standing != 0 {
		h.first = record.Dot{}
	}
	if h.restsOnOld = h.restsOnOld || !writtenSince && standing != 0; len(h.last) == 0 && standing != unknownRow {
		h.digest = standing
	}
}

func (h *idHistory) addWriters(writers ...record.Writer) {
	if h.writers == nil && len(writers) == 1 {
		h.writers = slices.Clip(writers)
	}
	for _, w := range writers {
		if len(h.writers) < record.MaxReplaced && !slices.Contains(h.writers, w) {
			h.writers = append(h.writers, w)
		}
	}
}

// A word is an entry that turns a command on or off: one of its own, or of a revert that leads back to it.
type word struct {
	entry
	about record.Dot
	on    bool
}

// revertWords has the words about an id's commands, oldest first. It is nil if there is no revert.
type revertWords []word

func revertsAmong(entries []entry) (words revertWords) {
	if !slices.ContainsFunc(entries, func(e entry) bool { return e.Kind == history.Revert }) {
		return nil
	}
	said := map[record.Dot]word{}
	for _, e := range entries {
		w := word{entry: e, about: e.Command, on: true}
		if e.Kind == history.Revert {
			target, found := said[e.Target]
			if !found {
				target, found = said[record.Dot{Time: e.Target.Time, Writer: e.Target.Writer}]
			}
			if w.about, w.on = target.about, !target.on; !found { // it undoes a commit that only the old log knows of
				w.about, w.on = e.Target, false
			}
		}
		said[e.Command], words = w, append(words, w)
	}
	return words
}

// A verdict is what the latest words say of a command. With both on and off, it is in doubt.
type verdict struct{ on, off, withdrawn bool }

func (words revertWords) verdictOn(command record.Dot) verdict {
	if words == nil {
		return verdict{on: true}
	}
	v, latest := verdict{withdrawn: true}, make([]word, 0, 2)
	for _, w := range slices.Backward(words) {
		if w.about == command && !slices.ContainsFunc(latest, func(later word) bool { return later.saw(w.heldCommit) }) {
			latest = append(latest, w)
			v = verdict{on: v.on || w.on, off: v.off || !w.on, withdrawn: v.withdrawn && !w.on && w.op == record.Withdraw}
		}
	}
	return v
}

// overtake reports whether an import only saw its row, which a revert on behalf of an earlier import has since rewritten,
// and no redo has put back. An import that wrote the record would have kept that revert from it. So if one with an entry
// has, a revert of a command without one doesn't count.
func (words revertWords) overtake(e entry) bool {
	if e.op != record.Seen {
		return false
	}
	written := slices.ContainsFunc(words, func(o word) bool {
		return o.Kind == history.Import && o.op.Whole() && e.saw(o.heldCommit) && o.print.digest() == e.print.digest()
	})
	return slices.ContainsFunc(words, func(w word) bool {
		own := slices.IndexFunc(words, func(o word) bool { return o.Command == w.about })
		earlier := !slices.ContainsFunc(words, func(o word) bool { return o.Command == w.about && !e.saw(o.heldCommit) })
		return earlier && (own >= 0 || !written) &&
			words.balance(w.about, func(o word) bool { return o.op != record.Seen && !e.saw(o.heldCommit) }) != 0
	})
}

// outnumber reports whether an import has been turned off more often than on again, as when a repair has lost a redo.
// The latest redo restores only what its own target had changed, so the other revert's values may still show.
func (words revertWords) outnumber(e entry) bool {
	return words.balance(e.Command, func(word) bool { return true }) < 0
}

// balance returns how many more of some reverts turn a command on than off. Copies count once.
func (words revertWords) balance(command record.Dot, counts func(word) bool) (n int) {
	for i, w := range words {
		switch {
		case w.about != command || w.Kind != history.Revert || !counts(w):
		case slices.ContainsFunc(words[:i], func(o word) bool { return o.Command == w.Command && counts(o) }):
		case w.on:
			n++
		default:
			n--
		}
	}
	return n
}

// undoneOutside returns the commands that may be off, of those that have no entry for the id.
func (words revertWords) undoneOutside() (undone []record.Dot) {
	for _, w := range words {
		inside := slices.ContainsFunc(words, func(o word) bool { return o.Command == w.about })
		if !inside && !slices.Contains(undone, w.about) && words.verdictOn(w.about).off {
			undone = append(undone, w.about)
		}
	}
	return undone
}

// A ledgerReader reads the ledger as it counts at one head, from one goroutine.
type ledgerReader struct {
	tree, oldTree cursor
	ledger        *ledger
	head          *history.Past
	commits       map[int]*heldCommit // as far as they have been read; nil for those that the head lacks
	lastOld       func(record.Writer) uint64
	signer        history.Signer
	entries       []entry
}

func (l *ledger) at(head *history.Past, signer history.Signer) *ledgerReader {
	r := &ledgerReader{tree: cursor{store: l.store, root: l.Tree}, oldTree: cursor{store: l.store, root: l.old.Tree},
		ledger: l, head: head, commits: map[int]*heldCommit{}, signer: signer}
	known := map[record.Writer]uint64{}
	r.lastOld = func(w record.Writer) uint64 {
		if _, ok := known[w]; !ok {
			known[w] = l.old.lastKnown(l.store, w)
		}
		return known[w]
	}
	return r
}

// held returns nil if the head lacks the commit with that number.
func (r *ledgerReader) held(n int) (*heldCommit, error) {
	held, known := r.commits[n]
	if known {
		return held, nil
	}
	c, err := r.ledger.note(n)
	if err != nil {
		return nil, err
	}
	if seq := r.head.Seq(c.Writer); seq >= c.First {
		held = &heldCommit{commitNote: c, number: n, label: decodeLabel(c.Table), partly: seq < c.Last,
			writer: []record.Writer{c.Command.Writer}, apart: r.ledger.Apart[n]}
		if held.fields, err = r.ledger.fieldsOf(n); err != nil {
			return nil, err
		}
	}
	r.commits[n] = held
	return held, r.head.Err()
}

func (r *ledgerReader) history(ctx context.Context, id []byte) (idHistory, error) {
	value, err := r.tree.get(ctx, id)
	if err != nil {
		return idHistory{}, err
	}
	r.entries = r.entries[:0]
	for in := wire.NewReader(value); in.Len() > 0; {
		n, o, print := readEntry(&in)
		if in.Err() != nil {
			return idHistory{}, errDamaged
		} else if c, err := r.held(n); err != nil {
			return idHistory{}, err
		} else if c != nil {
			r.entries = append(r.entries, entry{c, o, print})
		}
	}
	// What is lost of the old log can't be read from the commits. Those rows count as new.
	if value, err = r.oldTree.get(ctx, id); err != nil && err != errDamaged {
		return idHistory{}, err
	}
	if len(r.entries) == 0 && value == nil {
		return idHistory{}, nil
	}
	old := readOldEntry(value)
	if old.exists() {
		old.lastSeq = r.lastOld(old.writer)
	}
	h := historyOf(r.entries, old)
	h.mayBeBehind = len(h.last) == 0 && h.digest != 0 && r.signer != nil && !core.HasMark(old.writer, r.signer.PublicKey())
	return h, nil
}
