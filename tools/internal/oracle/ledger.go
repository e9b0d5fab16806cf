// Package oracle says exactly what a query must return, from the generator and the rules
// of the command line alone. It shares no code with the product.
//
// History is a series of waves. The scripts of one wave are all committed on roots that
// hold every earlier wave and nothing of the wave's other scripts, so they are concurrent.
// A root made during a wave holds some prefix of each script; marker records tell which.
package oracle

import (
	"cmp"
	"slices"

	"tidewater/tools/internal/survey"
)

// A Ledger is the base records and the waves that have ended.
type Ledger struct {
	world     *survey.World
	corrected map[int64]state // base records, by serial number
	created   [][]survey.Record
	displaced bitset          // base records that a boat can't count on finding in its area
	markers   map[string]bool // whether the atlas has each marker of those waves
	voyages   uint64
}

type state struct {
	record survey.Record
	live   bool
}

// NewLedger returns the ledger of an atlas that holds just the world's base records.
func NewLedger(w *survey.World) *Ledger {
	return &Ledger{world: w, corrected: map[int64]state{}, displaced: newBitset(w.Records), markers: map[string]bool{}}
}

func (l *Ledger) state(serial int64) state {
	if s, ok := l.corrected[serial]; ok {
		return s
	}
	if serial >= l.world.Records {
		return state{} // one that the current wave creates
	}
	return state{l.world.Record(serial), true}
}

// A Wave is concurrent scripts on top of a ledger. Its methods may run concurrently, except End.
type Wave struct {
	Scripts []*Script

	ledger  *Ledger
	touched bitset  // base records that some script corrects
	touches []touch // those corrections, by record and then by script
}

type touch struct {
	serial       int64
	script, edit int32
}

// Begin plans the next wave; the last one must have ended. It numbers the voyages, and has
// only contested ones correct the same records. Those must be committed one after the
// other, in the order given, as the latest value of a field is the one shown.
func (l *Ledger) Begin(plans []survey.Plan) (*Wave, error) {
	w := &Wave{ledger: l, touched: newBitset(l.world.Records)}
	alone := newBitset(l.world.Records) // corrected by a voyage that isn't contested
	contest := l.voyages
	for i, p := range plans {
		p.Voyage, p.Contest = l.voyages, contest
		l.voyages++
		taken := w.touched
		if p.Contested {
			taken = alone
		}
		p.Avoid = func(serial int64) bool { return l.displaced.has(serial) || taken.has(serial) }
		v, err := l.world.Voyage(p)
		if err != nil {
			return nil, err
		}
		w.Scripts = append(w.Scripts, &Script{Voyage: v, number: p.Voyage, world: l.world})
		for j := range v.Edits {
			if serial := v.Edits[j].Record.Serial; serial < l.world.Records {
				w.touches = append(w.touches, touch{serial, int32(i), int32(j)})
				w.touched.add(serial)
				if !p.Contested {
					alone.add(serial)
				}
			}
		}
	}
	slices.SortFunc(w.touches, func(a, b touch) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.script, b.script))
	})
	return w, nil
}

// End adds to the ledger what the atlas has kept of the wave.
func (w *Wave) End(held Held) {
	l := w.ledger
	w.eachCorrected(held, func(serial int64, s state) { l.corrected[serial] = s })
	for i, s := range w.Scripts {
		var created []survey.Record
		for _, e := range s.edits(held[i]) {
			if e.Record.Serial >= l.world.Records {
				created = append(created, e.Record)
			} else if e.Displaces() {
				l.displaced.add(e.Record.Serial)
			}
		}
		l.created = append(l.created, slices.Clip(created))
		l.markers[s.marker(opening)], l.markers[s.marker(closing)] = held[i] > 0, held[i] == s.Lines()
	}
}

// eachCorrected calls f with the state, at a root, of each base record that the wave corrects.
func (w *Wave) eachCorrected(held Held, f func(serial int64, s state)) {
	for rest := w.touches; len(rest) > 0; {
		serial := rest[0].serial
		s := w.ledger.state(serial)
		edited, deleted := false, false
		for ; len(rest) > 0 && rest[0].serial == serial; rest = rest[1:] {
			t := rest[0]
			edits := w.Scripts[t.script].edits(held[t.script])
			if int(t.edit) >= len(edits) {
				continue
			}
			switch e := &edits[t.edit]; e.Op {
			case survey.Put:
				s.record, edited = e.Record, true
			case survey.Patch:
				s.record.Patch(&e.Record, e.Parts)
				edited = true
			case survey.Delete:
				deleted = true
			}
		}
		s.live = edited || s.live && !deleted // an edit beats a concurrent delete
		f(serial, s)
	}
}

// each calls f for every record that matches at a root, in no order.
func (w *Wave) each(held Held, filter survey.Filter, f func(*survey.Record)) {
	l := w.ledger
	offer := func(r *survey.Record) {
		if l.world.Match(filter, r) {
			f(r)
		}
	}
	l.world.Scan(0, l.world.Records, filter, func(r *survey.Record) {
		if _, ok := l.corrected[r.Serial]; !ok && !w.touched.has(r.Serial) {
			f(r)
		}
	})
	var s state // one for all, as f may let a pointer to it escape
	var serial int64
	for serial, s = range l.corrected {
		if s.live && !w.touched.has(serial) {
			offer(&s.record)
		}
	}
	w.eachCorrected(held, func(_ int64, now state) {
		if s = now; s.live {
			offer(&s.record)
		}
	})
	for _, records := range l.created {
		for i := range records {
			offer(&records[i])
		}
	}
	for i, script := range w.Scripts {
		edits := script.edits(held[i])
		for j := range edits {
			if r := &edits[j].Record; r.Serial >= l.world.Records {
				offer(r)
			}
		}
	}
}

type bitset []uint64

func newBitset(n int64) bitset    { return make(bitset, n/64+1) }
func (b bitset) add(i int64)      { b[i/64] |= 1 << (i % 64) }
func (b bitset) has(i int64) bool { return b[i/64]>>(i%64)&1 == 1 }
