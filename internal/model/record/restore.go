package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
)

// A Restoration is what a Restore says. It removes the marks that its commit has seen, and some fields. Then it
// writes values as an earlier state had them, so that they are shown, hidden and in conflict as they were then.
type Restoration struct {
	Names  []Name  // the fields to remove; Edit adds those of Shares
	Stamps bool    // whether to remove the stamps; Edit sets it if a share has one
	Shares []Share // their dots and parts are the commit's to give
	// Besides are more shares, which have no mark. Edit doesn't name their fields or stamps.
	Besides []Share
	Scope   Scope // its rows are the live mark's
}

// MaxRestore is the most bytes of fields in a Restore. That has room for a whole state in base64, and fits in a block.
const MaxRestore = 7 << 20

// The edit's plain fields are the names, with the values of its largest share, so that they are
// packed by column. Its data has the rest, and is the same for the records of one earlier commit:
//
//	data  = flags, the scope if it has one, the number of named shares unless all are, that of the largest, share ...
//	share = mark, origin unless the mark is live, bytes(fields)
//
// The fields of the largest share are only its nulls there. It is among those besides only if the edit names no field.
const (
	namesStamps = 1 << iota
	hasScope
	hasBesides
)

type restoreHead struct {
	stamps         bool
	scope          Scope
	named, largest uint64
}

func readRestoreHead(in *wire.Reader) restoreHead {
	flags := in.Byte()
	h := restoreHead{stamps: flags&namesStamps != 0, named: math.MaxUint64}
	if flags&hasScope != 0 {
		h.scope = readScope(in.Bytes())
	}
	if flags&hasBesides != 0 {
		h.named = in.Uvarint()
	}
	h.largest = in.Uvarint()
	return h
}

func (h restoreHead) bytes(shares int) []byte {
	scope, besides := h.scope.bytes(), h.named < uint64(shares)
	data := []byte{bitIf(h.stamps, namesStamps) | bitIf(scope != nil, hasScope) | bitIf(besides, hasBesides)}
	if scope != nil {
		data = wire.AppendBytes(data, scope)
	}
	if besides {
		data = binary.AppendUvarint(data, h.named)
	}
	return binary.AppendUvarint(data, h.largest)
}

// Edit returns the Restore. It gives each mark a share of its own, and makes one of all live marks. That
// one is pinned, and gets the commit's origin. Errors are op.ErrBadInput.
func (r Restoration) Edit(id []byte) (Edit, error) {
	shares, marked := separate(r.Shares)
	if !marked {
		return Edit{}, op.BadInput("a restore of record %q must say whether it is deleted", clip(id))
	}
	names, stamps, named := slices.Clone(r.Names), r.Stamps, len(shares)
	for _, s := range shares {
		stamps = stamps || s.Stamp != 0
		for it := Iterate(s.Fields); it.Next(); {
			names = append(names, it.Name)
		}
	}
	besides, _ := separate(r.Besides)
	shares = append(shares, slices.DeleteFunc(besides, func(s Share) bool { return s.Mark.Stands() })...)
	largest := 0
	for i, s := range shares {
		if len(s.Fields) > len(shares[largest].Fields) && (i < named || len(names) == 0) {
			largest = i
		}
	}
	scope := Scope{Origins: r.Scope.Origins, Undoes: r.Scope.Undoes, Rows: r.Scope.Rows}
	data := restoreHead{stamps, scope, uint64(named), uint64(largest)}.bytes(len(shares))
	for i, s := range shares {
		if data = s.appendMark(data, nil); s.Mark != MarkLive {
			data = s.Origin.append(data)
		}
		if i == largest {
			s.Fields = appendIf(nil, s.Fields, func(_ Name, v Text) bool { return v.IsNull() })
		}
		data = wire.AppendBytes(data, s.Fields)
	}
	e := Edit{Op: Restore, ID: id, Fields: withData(overlay(nulls(names), shares[largest].Fields), data)}
	return e, e.checkRestoreSize()
}

// separate returns the shares as a Restore has them, and whether any has a mark.
func separate(given []Share) (shares []Share, marked bool) {
	live := false
	for _, s := range given {
		if s.Dot, s.Origin, s.Part = (Dot{}), s.Origin.untwinned(), 1; s.Copy {
			s.Copy, s.Original, s.Lost = false, Dot{}, nil
		}
		if s.Mark == MarkLive && !live {
			shares, live = append(shares, Share{Source: Source{Part: 1, Mark: MarkLive, Pinned: true, Behind: s.Behind}}), true
		} else if s.Mark.Stands() && s.Mark != MarkLive {
			shares = append(shares, Share{Source: Source{Origin: s.Origin, Part: 1, Mark: s.Mark, Pinned: s.Pinned, Behind: s.Behind, Rows: s.Rows}})
		}
		marked = marked || s.Mark.Stands()
		if s.Source = s.Unmark(); s.tidy(len(s.Fields) > 0) {
			shares = append(shares, s)
		}
	}
	return shares, marked
}

// nulls returns the list that has a null for each of the names. It sorts them.
func nulls(names []Name) (list []byte) {
	slices.SortFunc(names, Name.Compare)
	for _, name := range slices.CompactFunc(names, func(a, b Name) bool { return bytes.Equal(a, b) }) {
		list = AppendField(list, name, Text{})
	}
	return list
}

func (e Edit) checkRestoreSize() error {
	if len(e.Fields) > MaxRestore {
		return op.BadInput("restoring record %q takes %d bytes; the most is %d", clip(e.ID), len(e.Fields), MaxRestore)
	}
	return nil
}

// Restoration returns what a Restore says, with its parts numbered. It aliases e, and checks only the framing.
func (e Edit) Restoration() (r Restoration, ok bool) {
	plain, data := cutData(e.Fields)
	in := wire.NewReader(data)
	head := readRestoreHead(&in)
	r.Stamps, r.Scope = head.stamps, head.scope
	for it := Iterate(plain); head.largest < head.named && it.Next(); {
		r.Names = append(r.Names, it.Name)
	}
	for in.Len() > 0 && in.Err() == nil {
		s := Share{Source: Source{Part: uint32(len(r.Shares) + 1)}}
		if s.readMark(&in, nil); s.Mark != MarkLive {
			s.Origin = readOrigin(&in)
		}
		if s.Fields = in.Bytes(); uint64(len(r.Shares)) == head.largest {
			s.Fields = overlay(appendSet(nil, plain), s.Fields)
		}
		r.Shares, ok = append(r.Shares, s), ok || s.Mark.Stands()
	}
	if head.named < uint64(len(r.Shares)) {
		r.Shares, r.Besides = r.Shares[:head.named:head.named], r.Shares[head.named:]
	}
	return r, ok && e.Op == Restore && in.Close() == nil
}

// validateRestore checks that e is what Restoration.Edit makes of shares that valid edits could have written.
func (e Edit) validateRestore() error {
	if err := e.checkRestoreSize(); err != nil {
		return err
	}
	r, ok := e.Restoration()
	ok = ok && !slices.ContainsFunc(slices.Concat(r.Shares, r.Besides), func(s Share) bool { return s.Validate() != nil })
	if !ok || slices.ContainsFunc(r.Names, func(n Name) bool { return checkField(n, Text{}) != nil }) {
		return e.malformed()
	}
	if again, err := r.Edit(e.ID); err != nil || !bytes.Equal(again.Fields, e.Fields) {
		return e.malformed()
	}
	return nil
}

// restored returns the shares that commit c writes with a Restore. A malformed one, which no
// station takes in, writes a live mark, as every record must be left with some mark.
func restored(c Commit, e Edit) []Share {
	r, ok := e.Restoration()
	if r.Shares = append(r.Shares, r.Besides...); !ok {
		r.Shares = []Share{{Source: Source{Part: 1, Mark: MarkLive}}}
	}
	for i := range r.Shares {
		if r.Shares[i].Dot = c.Dot; r.Shares[i].Mark == MarkLive {
			r.Shares[i].Origin, r.Shares[i].Rows = c.Origin(), r.Scope.Rows
		}
		r.Shares[i].writtenBy(&c)
	}
	return r.Shares
}
