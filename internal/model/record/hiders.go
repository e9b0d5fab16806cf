package record

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// Hiders has, for each writer, the number of its first Import that saw a source, both taken from that Import's
// origin. It is a list of writers and numbers that descends by writer, and is never changed in place.
type Hiders []byte

// MaxHiders is the most writers that a source keeps among its hiders. Without a limit, n imports by as many writers
// would store n² of them. The greatest are kept, which are the newest, as a writer starts with its day. It decides roots.
const MaxHiders = 256

// HiderOf returns the one hider that an Import with this origin is.
func HiderOf(origin Dot) Hiders { return Hiders(nil).append(origin.Writer, origin.Seq) }

func (h Hiders) append(w Writer, seq uint64) Hiders {
	return binary.AppendUvarint(append(h, w[:]...), seq)
}

// cut splits off the first hider. If there is none, or it is malformed, ok is false.
func (h Hiders) cut() (w Writer, seq uint64, rest Hiders, ok bool) {
	if len(h) <= len(w) {
		return w, 0, nil, false
	}
	seq, n := uvarint(h[len(w):])
	return Writer(h), seq, h[len(w)+n:], n > 0
}

// All yields each writer and its number.
func (h Hiders) All() iter.Seq2[Writer, uint64] {
	return func(yield func(Writer, uint64) bool) {
		for w, seq, rest, ok := h.cut(); ok && yield(w, seq); {
			w, seq, rest, ok = rest.cut()
		}
	}
}

func (h Hiders) valid() bool {
	var last Writer
	for n := 0; n < MaxHiders; n++ {
		w, seq, rest, ok := h.cut()
		if !ok || seq > MaxSeq || n > 0 && w.compare(last) >= 0 {
			return false
		} else if len(rest) == 0 {
			return true
		}
		h, last = rest, w
	}
	return false
}

// Union keeps each writer's lower number. The result may alias either.
func (h Hiders) Union(o Hiders) Hiders {
	if len(h) == 0 {
		return o
	} else if len(o) == 0 || bytes.Equal(h, o) {
		return h
	}
	both := make(Hiders, 0, len(h)+len(o))
	for range MaxHiders {
		hw, hSeq, hRest, hOK := h.cut()
		ow, oSeq, oRest, oOK := o.cut()
		switch order := hw.compare(ow); {
		case !hOK && !oOK:
			return both
		case !oOK || hOK && order > 0:
			both, h = both.append(hw, hSeq), hRest
		case !hOK || order < 0:
			both, o = both.append(ow, oSeq), oRest
		default:
			both, h, o = both.append(hw, min(hSeq, oSeq)), hRest, oRest
		}
	}
	return both
}

// imports has the highest number among each writer's import stamps, by their origins.
type imports map[Writer]uint64

func (im *imports) add(origin Dot) {
	if *im == nil {
		*im = imports{}
	}
	(*im)[origin.Writer] = max((*im)[origin.Writer], origin.Seq)
}

// hide reports whether one of the imports is among some hiders, or is a later one of such a writer.
func (im imports) hide(h Hiders) bool {
	for w, seq, rest, ok := h.cut(); ok; w, seq, rest, ok = rest.cut() {
		if latest, some := im[w]; some && latest >= seq {
			return true
		}
	}
	return false
}
