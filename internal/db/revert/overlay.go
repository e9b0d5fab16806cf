package revert

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// An interim is a record as the turns so far will leave it.
type interim struct {
	state, row record.State // as in a reading. A crowded state is as it was at the head
	whole      bool
	changed    bool // by some turn
	wasLive    bool // at the head
	ended      bool // it was so, is another member's, and a turn has deleted it

	// Only a preview has these, once it is changed.
	atHead record.State
	showed bool // some turn has made a difference to what it shows
}

func (m interim) append(dst []byte) []byte {
	for _, flag := range []bool{m.whole, m.changed, m.wasLive, m.ended, m.showed} {
		dst = append(dst, byte(compareBools(flag, false)))
	}
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(dst, m.state), m.row), m.atHead)
}

func decodeInterim(b []byte) interim {
	in := wire.NewReader(b)
	flag := func() bool { return in.Byte() == 1 }
	return interim{whole: flag(), changed: flag(), wasLive: flag(), ended: flag(), showed: flag(),
		state: stateIn(&in), row: stateIn(&in), atHead: stateIn(&in)}
}

// overlayBytes bounds what an overlay has in memory.
const overlayBytes = 32 << 20

// An overlay has the interim of each document, in bounded memory. It must be closed.
type overlay struct {
	space  *extsort.Space
	recent map[string][]byte
	size   int // of those
	layers []layer
}

// A layer has earlier rows. Those of the later layers count before them.
type layer struct {
	*extsort.Set
	it *extsort.Iter
}

func (o *overlay) close() {
	for _, l := range o.layers {
		l.it.Close()
		l.Close()
	}
}

func (o *overlay) put(key []byte, m interim) error {
	const entryBytes = 64 // of the map's own
	row := m.append(make([]byte, 0, len(m.state)+len(m.row)+len(m.atHead)+16))
	if old, has := o.recent[string(key)]; has {
		o.size -= len(key) + len(old) + entryBytes
	}
	if o.recent[string(key)], o.size = row, o.size+len(key)+len(row)+entryBytes; o.size < overlayBytes {
		return nil
	}
	set := o.space.NewSet()
	w, err := set.NewWriter(), error(nil)
	for key, row := range o.recent {
		err = cmp.Or(err, w.Add([]byte(key), row))
	}
	err = cmp.Or(err, w.Close())
	o.recent, o.size, o.layers = map[string][]byte{}, 0, append(o.layers, layer{set, set.Read(nil, nil)})
	return err
}

// get returns nil for a document that it lacks.
func (o *overlay) get(key []byte) (*interim, error) {
	row, err := o.find(key, o.layers)
	if row == nil {
		return nil, err
	}
	return new(decodeInterim(row)), nil
}

func (o *overlay) find(key []byte, layers []layer) ([]byte, error) {
	if row, has := o.recent[string(key)]; has {
		return row, nil
	}
	for _, l := range slices.Backward(layers) {
		if !l.MayHave(key) {
			continue
		} else if l.it.Seek(key, append(slices.Clip(key), 0)); l.it.Next() {
			return bytes.Clone(l.it.Value()), nil
		} else if l.it.Err() != nil {
			return nil, l.it.Err()
		}
	}
	return nil, nil
}

// each passes f every document, in no order. Its state is valid during the call.
func (o *overlay) each(f func(key []byte, state record.State) error) error {
	for key, row := range o.recent {
		if err := f([]byte(key), decodeInterim(row).state); err != nil {
			return err
		}
	}
	for i, l := range o.layers {
		for l.it.Seek(nil, nil); l.it.Next(); {
			later, err := o.find(l.it.Key(), o.layers[i+1:])
			if err == nil && later == nil {
				err = f(l.it.Key(), decodeInterim(l.it.Value()).state)
			}
			if err != nil {
				return err
			}
		}
		if l.it.Err() != nil {
			return l.it.Err()
		}
	}
	return nil
}
