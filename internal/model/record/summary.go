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
	// MaxState is the greatest weight, in bytes of dots and fields, of a record that is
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
	return mark(r.Byte()) == markSummary && r.Byte() == 0 && r.Len() == sha256.Size && r.Err() == nil
}

func (s State) whyUndecoded() error {
	if s.Crowded() {
		return ErrCrowded
	}
	return errMalformedState()
}

// A Summarizer makes a record's State from its shares, in bounded memory. The zero value is ready.
type Summarizer struct {
	weight int
	whole  []Share // all the shares, until they weigh too much

	greatest               Dot
	digest                 hash.Hash // so that summaries differ whenever their shares do
	live, deleted, differs bool
	shown                  map[string]Text // by Name
	shownSize              int             // in a list
	cut                    Name            // if not nil, the first field that is not shown
	buf                    []byte
}

// Add takes the next share, in descending order of dot. It keeps none of its memory.
func (z *Summarizer) Add(s Share) {
	if z.weight > MaxState {
		z.summarize(s)
		return
	}
	z.buf = s.Dot.append(z.buf[:0])
	z.weight += len(z.buf) + len(s.Fields)
	s.Fields = bytes.Clone(s.Fields)
	if z.whole = append(z.whole, s); z.weight > MaxState {
		z.greatest, z.digest, z.shown = z.whole[0].Dot, sha256.New(), map[string]Text{}
		for _, s := range z.whole {
			z.summarize(s)
		}
		z.whole = nil
	}
}

func (z *Summarizer) summarize(s Share) {
	z.buf = wire.AppendBytes(append(s.AppendKey(z.buf[:0]), byte(s.mark)), s.Fields)
	z.digest.Write(z.buf)
	if s.Displaced() {
		z.differs = true // comparing would take a second pass
		return
	}
	z.live, z.deleted = z.live || s.mark == markLive, z.deleted || s.mark == markDeleted
	for it := Iterate(s.Fields); it.Next() && (z.cut == nil || it.Name.Compare(z.cut) < 0); {
		if shown, ok := z.shown[string(it.Name)]; ok {
			z.differs = z.differs || !shown.Equal(it.Value)
			continue
		}
		z.shown[string(it.Name)] = Text{bytes.Clone(it.Value.Bytes), it.Value.Quoted}
		z.buf = AppendField(z.buf[:0], it.Name, it.Value)
		z.shownSize += len(z.buf)
	}
	if z.shownSize > MaxShown+MaxShown/2 {
		z.list()
	}
}

// list returns the fields that are shown, and forgets the others. A field's first
// value is its last, so later shares can only move the cut to an earlier name.
func (z *Summarizer) list() (list []byte) {
	full := false
	for _, name := range slices.Sorted(maps.Keys(z.shown)) {
		if !full {
			if longer := AppendField(list, Name(name), z.shown[name]); len(longer) <= MaxShown {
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

// State returns the whole state of the shares, or their summary.
func (z *Summarizer) State() State {
	if z.weight <= MaxState {
		return union(z.whole)
	}
	history := z.digest.Sum(append(z.greatest.append(nil), byte(markSummary), 0))
	if !z.live {
		return appendHead(nil, flagDeleted, history)
	}
	var flags byte
	list := z.list()
	if z.deleted || z.differs || z.cut != nil {
		flags = flagConflict
	}
	return append(appendHead(nil, flags, history), list...)
}
