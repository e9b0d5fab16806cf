package importer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// For each row:
//
//  1. If its id has last imports, all with this row and none in doubt, write nothing. Replace skips this.
//  2. If it may be of another table or data set than those, refuse it, unless the import corrects or replaces.
//  3. If its record is in reach, has no pending edits, and shows this row by this member's imports alone, write that it was seen.
//  4. Otherwise write an import that lists the writers of the id's earlier imports, or a put for Replace.

// leavesOut reports whether the ledger alone says that a row is unchanged.
func (p *plan) leavesOut(r *row) bool {
	return !p.Replace && !r.surplus && !r.rewritten && r.isLastOf(&r.past)
}

// spares reports whether a row that an earlier build misread is left out, as to mend it may cover an edit or a deletion.
func (p *plan) spares(r *row) bool {
	edited := r.contested || r.unchecked && r.replaced == nil || !r.unchecked && !r.live
	return edited && !p.Replace && !p.Corrects && !r.surplus && !r.isLastOf(&r.past) && r.wasMisread(&r.past) &&
		len(r.past.wrote) > 0 && r.past.wrote[0].label.Reading < readingNow
}

// isOnlySeen reports whether a row's record shows it, and will go on doing so whatever else is undone or given up.
// A row that is too large for one edit can't be written beside others' values.
func (r *row) isOnlySeen() bool {
	return r.same && (r.marks&markLarge != 0 || !r.pending && !r.agreed && !r.rewritten)
}

// refusal returns why a row that has been looked up stops the import, if it does.
func (p *plan) refusal(r *row) error {
	if p.Replace || p.leavesOut(r) || p.spares(r) {
		return nil
	}
	dropped := r.surplus && r.past.old != nil && r.past.old.spare() // by an import that has passed this check
	if !p.Corrects && r.marks&markMade != 0 && !dropped && !p.isOfSameTable(&r.past) {
		why := "whose ids start alike"
		if len(r.past.last) == 0 || r.past.last[0].Kind == history.Old {
			why = "which an older build imported"
		}
		return op.BadInput("record %q may be from another file or sheet, %s, so nothing was imported; "+
			"if this is another table, give --dataset a new name; if it corrects that one, give --corrects", r.id(), why)
	}
	if r.same {
		return nil
	}
	if why := p.otherDataset(r); why != "" && !p.Corrects {
		return op.BadInput("you have imported a record %q of another data set (%s), so nothing was imported; "+
			"if they are different records, give --id-prefix; to change only these columns, give --update; "+
			"if this one replaces it whole, give --corrects", r.id(), why)
	}
	switch large := r.marks&markLarge != 0; {
	case r.surplus:
	case r.others:
		return op.BadInput("another member has written a record %q that differs from this one, so nothing was imported; "+
			"if they are different records, give --id-prefix; to change only these columns, give --update; "+
			"to overwrite theirs, give --replace", r.id())
	case r.unchecked && r.past.restsOnOld:
		return op.Unreachable("record %q was last imported by an older build, and its correction must be checked against it, "+
			"so nothing was imported; import the file with a station in reach", r.id())
	// Merges can make a record too large for one edit. Patches write most of it, and would replace values without a conflict.
	case large && r.unchecked:
		return op.Unreachable("line %d: record %q is larger than %d MiB, which it may be only if it is known to be new; "+
			"import it with a station in reach", r.line, r.id(), record.MaxSize>>20)
	case large && (r.live || r.contested):
		return op.BadInput("line %d: record %q is larger than %d MiB, which it may be only if it is new or you give --replace",
			r.line, r.id(), record.MaxSize>>20)
	}
	return nil
}

// isOfSameTable reports whether all of an id's last imports are known to have had this one's version and sheet.
func (p *plan) isOfSameTable(h *idHistory) bool {
	if len(h.last) == 0 {
		return h.old == nil || h.old.standing() == 0 || h.old.standingTable() == p.oldHash
	}
	return !slices.ContainsFunc(h.last, func(e entry) bool {
		return e.op != record.Delete && e.op != record.Withdraw && (e.Kind == history.Old || e.label.Version != p.Table.Version || e.label.Sheet != p.Table.Sheet)
	})
}

// otherDataset says what shows that a row is of another data set than its id's last imports, or returns "".
func (p *plan) otherDataset(r *row) string {
	if !r.past.known {
		return ""
	}
	is := provenance{r.print.names(), p.Table}
	for was := range r.lastRows() {
		if why := is.differsFrom(was.provenance); why != "" {
			return why
		}
	}
	return ""
}

// decide counts a row, and notes its edit. The caller holds mu.
func (p *plan) decide(r *row) error {
	switch p.compare(r); {
	case r.surplus:
		return p.decideCopy(r)
	case p.spares(r):
		p.result.Unchanged, p.result.NotMended = p.result.Unchanged+1, p.result.NotMended+1
		return p.amender.Drop(r.line)
	case p.leavesOut(r):
		if p.result.Unchanged++; !p.relabels(r) {
			return cmp.Or(p.noteLeftOut(r), p.amender.Drop(r.line))
		}
		// The digest may be that of an older build's reading, which the record then still has.
		r.print = append(binary.BigEndian.AppendUint64(nil, r.past.digest), r.print[digestSize:]...)
	default:
		if p.count(r); !r.isOnlySeen() {
			return p.write(r)
		}
	}
	if err := p.amender.Replace(r.line, record.NewSeen(r.id(), r.print.brief())); err != nil {
		return err
	}
	return p.addEntry(r, record.Seen, r.print)
}

// relabels reports whether an unchanged row is to be noted as this table's, so that it needs Corrects, or its record, only once.
// It is if its data set has a new name, as an embargo goes by the commits under that.
func (p *plan) relabels(r *row) bool {
	renamed := p.Table.Dataset != "" && slices.ContainsFunc(r.past.last, func(e entry) bool { return e.label.Dataset != p.Table.Dataset })
	return r.past.mayBeBehind || renamed || p.Corrects && (r.marks&markMade != 0 && !p.isOfSameTable(&r.past) || p.otherDataset(r) != "")
}

func (p *plan) count(r *row) {
	if !r.same && r.past.stands() && !r.isLastOf(&r.past) && !r.wasMisread(&r.past) {
		p.result.Replaced.add(r.id())
	}
	switch n := &p.result; {
	case r.same:
		n.Unchanged++
	case r.unchecked:
		n.Unchecked++
	case r.contested:
		n.Changed, n.Contested = n.Changed+1, n.Contested+1
	case r.live:
		n.Changed++
	default:
		n.New++
	}
}

func (p *plan) write(r *row) error {
	o, writers := record.Import, r.past.writers
	if p.beside {
		writers = nil
	}
	if p.Replace && !(r.same && r.agreed) { // a put of what shows would only take its credit away
		o, writers = record.Put, nil
	}
	if r.shown != nil {
		if err := p.amender.Replace(r.line, record.Edit{Op: o, ID: r.id(), Fields: r.shown}.Replacing(writers...)); err != nil {
			return err
		}
	} else if len(writers) > 0 || r.moved || r.agreed {
		if err := p.amender.Redirect(r.line, o, r.id(), writers); err != nil {
			return err
		}
	}
	if r.oldFinds != nil && r.oldFinds.replacedBy != nil {
		now := record.Edit{Op: record.Patch, ID: r.id(), Fields: r.oldFinds.replacedBy}
		if err := p.newReplaced.Add(binary.BigEndian.AppendUint64(nil, r.line), now.Append(nil)); err != nil {
			return err
		}
	}
	return p.addEntry(r, o, r.print)
}

// decideCopy deletes a surplus copy. A delete leaves no conflict, so it must be sure to hide nobody's edit.
// A copy that is out of reach and can't be withdrawn stays in the ledger, so the next import finds it again.
func (p *plan) decideCopy(r *row) error {
	e := record.Edit{Op: record.Delete, ID: r.id()}
	switch {
	case r.withdraws != nil && !p.Replace:
		e = record.NewWithdraw(r.id(), *r.withdraws)
	case r.unchecked && !p.Replace:
		p.result.NotRemoved++
		return nil
	case !r.unchecked && (r.contested || !r.live):
		return nil
	}
	p.result.Removed++
	if err := p.newRemovals.Add(r.id(), e.Append(nil)); err != nil {
		return err
	}
	return p.addEntry(r, e.Op, nil)
}

func (p *plan) addEntry(r *row, o record.Op, print fingerprint) error {
	p.edits, p.numbered = p.edits+1, p.numbered || r.repeat
	p.extent.add(r.id())
	p.entry = appendEntry(p.entry[:0], 0, o, print)
	return p.newEntries.Add(r.id(), p.entry)
}
