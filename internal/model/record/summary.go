package record

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"maps"
	"slices"

	"tidewater/internal/base/wire"
)

// Each edit is small, but concurrent values and fields add up without limit,
// and none may be dropped. A record whose shares weigh more than MaxState is
// crowded: its shares are stored one by one, and its State is only a summary,
// which serves queries and indexes. Both limits decide roots.
const (
	// MaxState is the greatest weight, in bytes of dots, origins, hiders and fields, of a record that is
	// stored whole. A whole state is never shorter than its weight.
	MaxState = 4 << 20
	// MaxShown is the most bytes of fields that a summary shows. Any later ones, by name, are conflicts.
	MaxShown = 16 << 20
)

// ErrCrowded says that a record must be worked on by its shares.
var ErrCrowded = errors.New("the record is too large to be worked on whole")

// Crowded reports whether s is a summary.
func (s State) Crowded() bool {
	_, history, _ := s.split()
	if len(history) < minDotSize+2+sha256.Size {
		return false
	}
	r := wire.NewReader(history)
	readDot(&r)
	return Mark(r.Byte()) == markSummary && r.Byte() == 0 && r.Len() == sha256.Size && r.Err() == nil
}

func (s State) whyUndecoded() error {
	if s.Crowded() {
		return ErrCrowded
	}
	return errMalformedState()
}

// Summarize makes a record's State from its shares, in bounded memory: its whole state, or a summary. each
// must pass on the shares in descending order. It is called again if they are too heavy, as any stamp may displace any share.
func Summarize(each func(func(Share) error) error) (State, error) {
	var z summarizer
	var whole []Share // all the shares, until they weigh too much
	weight := 0
	err := each(func(s Share) error {
		if weight == 0 || s.Dot.Compare(z.greatest) > 0 {
			z.greatest = s.Dot
		}
		unnamed := s.Source // a state may leave those bytes out
		unnamed.Rows, unnamed.Named = Rows{}, false
		z.buf = unnamed.appendAfterDot(s.Dot.append(z.buf[:0]), nil)
		if weight += len(z.buf) - 1 + len(s.Fields); weight <= MaxState {
			whole = append(whole, s.Clone())
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if weight <= MaxState {
		slices.Reverse(whole)
		return union(nil, whole), nil
	}
	if z.stamps, err = Survey(each); err != nil {
		return nil, err
	}
	z.digest, z.shown = sha256.New(), map[string]shownField{}
	if err := each(func(s Share) error { z.add(s); return nil }); err != nil {
		return nil, err
	}
	return z.summary(), nil
}

type summarizer struct {
	stamps        *Stamps
	greatest      Dot
	digest        hash.Hash // so that summaries differ whenever their shares do
	live, differs bool
	origin        Dot                   // of the last share
	origins       uint32                // how many there have been
	shown         map[string]shownField // by Name
	shownSize     int                   // in a list
	cut           Name                  // if not nil, the first field that is not shown
	buf           []byte
}

type shownField struct {
	Text
	imports    int32  // how many origins have the field, or -1 unless all are imports
	omitting   int32  // how many of those would have a null for it otherwise
	lastOrigin uint32 // by its number
}

// add takes the next share. It keeps none of its memory.
func (z *summarizer) add(s Share) {
	z.buf = wire.AppendBytes(s.appendMark(s.AppendKey(z.buf[:0]), nil), s.Fields)
	if z.digest.Write(z.buf); z.stamps.Idle(&s.Source) {
		return
	}
	s = z.stamps.Unyielded(s)
	z.live, z.differs = z.live || s.Mark == MarkLive, z.differs || z.stamps.Deletes(&s.Source)
	if z.stamps.Displaces(s.Source) {
		z.differs = z.differs || len(s.Fields) > 0 // comparing would take another pass
		return
	}
	if z.origins == 0 || s.Origin != z.origin {
		z.origin, z.origins = s.Origin, z.origins+1
	}
	by := z.stamps.of(s.Origin)
	for it := Iterate(s.Fields); it.Next() && (z.cut == nil || it.Name.Compare(z.cut) < 0); {
		z.addValue(it.Name, it.Value, &by)
	}
	if z.shownSize > MaxShown+MaxShown/2 {
		z.list()
	}
}

func (z *summarizer) addValue(name Name, value Text, by *stamp) {
	field, ok := z.shown[string(name)]
	if ok {
		z.differs = z.differs || !field.Equal(value)
	} else {
		field.Text = Text{bytes.Clone(value.Bytes), value.Quoted}
		z.buf = AppendField(z.buf[:0], name, value)
		z.shownSize += len(z.buf)
	}
	if field.lastOrigin == z.origins {
		return
	}
	if field.lastOrigin = z.origins; by.imported && field.imports >= 0 {
		field.imports++
	} else {
		field.imports = -1
	}
	if by.leavesOut(name) {
		field.omitting++
	}
	z.shown[string(name)] = field
}

// list returns the fields that are shown, and forgets the others. A field's first
// value is its last, so later shares can only move the cut to an earlier name.
func (z *summarizer) list() (list []byte) {
	full := false
	for _, name := range slices.Sorted(maps.Keys(z.shown)) {
		if !full {
			if longer := AppendField(list, Name(name), z.shown[name].Text); len(longer) <= MaxShown {
				list = longer
				continue
			}
			full, z.cut = true, Name(name)
		}
		delete(z.shown, name)
	}
	z.shownSize = len(list)
	return list
}

func (z *summarizer) summary() State {
	history := z.digest.Sum(append(z.greatest.append(nil), byte(markSummary), 0))
	if !z.live {
		return appendHead(nil, flagDeleted, history)
	}
	list := z.list()
	var flags byte
	if z.differs || z.cut != nil || z.hasOmission() {
		flags = flagConflict
	}
	return append(appendHead(nil, flags, history), list...)
}

// hasOmission reports whether a value that is shown has a [Stamps.Omission]. It counts origins, as there is no room to list them.
func (z *summarizer) hasOmission() bool {
	stamps, omitting, answered := z.stamps.byOrigin(), int32(0), map[string]int32{}
	for _, s := range stamps {
		if s.omits {
			omitting++
		}
		for it := Iterate(s.answered); it.Next(); {
			answered[string(it.Name)]++
		}
	}
	for name, field := range z.shown {
		if !field.IsNull() && (field.imports > 0 && int(field.imports) < len(stamps) || field.omitting+answered[name] < omitting) {
			return true
		}
	}
	return false
}
