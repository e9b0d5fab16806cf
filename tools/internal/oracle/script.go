package oracle

import (
	"bytes"
	"fmt"
	"io"
	"sort"

	"tidewater/tools/internal/survey"
)

// A Script is the lines that one peer commits, in one commit or in many: an opening
// marker, a voyage's edits, and a closing marker. A marker is a record with only an id,
// which sorts after all generated ids, so no generated query matches it.
type Script struct {
	*survey.Voyage
	number uint64
	world  *survey.World
}

const (
	markerPrefix = "~marker:"
	opening      = "opening"
	closing      = "closing"
)

func (s *Script) marker(which string) string {
	return fmt.Sprintf(`{"occurrenceID":"%s%d:%s"}`, markerPrefix, s.number, which)
}

// Lines is the length of the script.
func (s *Script) Lines() int { return len(s.Edits) + 2 }

// edits returns the edits among the script's first lines.
func (s *Script) edits(lines int) []survey.Edit { return s.Edits[:min(max(lines-1, 0), len(s.Edits))] }

// Text returns the lines from lo up to hi, as input for `tidewater commit`.
func (s *Script) Text(lo, hi int) []byte {
	var b []byte
	for i := lo; i < hi; i++ {
		switch i {
		case 0:
			b = fmt.Appendf(b, `{"op":"put","doc":%s}`, s.marker(opening))
		case s.Lines() - 1:
			b = fmt.Appendf(b, `{"op":"put","doc":%s}`, s.marker(closing))
		default:
			b = s.world.AppendEdit(b, &s.Edits[i-1])
		}
		b = append(b, '\n')
	}
	return b
}

// Held is how many lines of each of a wave's scripts a root holds.
type Held []int

// All is a root that holds the whole wave.
func (w *Wave) All() Held {
	held := make(Held, len(w.Scripts))
	for i, s := range w.Scripts {
		held[i] = s.Lines()
	}
	return held
}

// A Root answers queries, as NDJSON, at one root.
type Root func(survey.Filter) ([]byte, error)

// Held finds out what a root holds. It fails if the root differs on an earlier wave. Of a
// contested script, a root must hold all or nothing.
func (w *Wave) Held(root Root) (Held, error) {
	answer, err := root(survey.Filter{IDFrom: markerPrefix})
	if err != nil {
		return nil, err
	}
	markers := map[string]bool{}
	for line := range bytes.Lines(answer) {
		markers[string(bytes.TrimSpace(line))] = true
	}
	for m, settled := range w.ledger.markers {
		if settled && !markers[m] {
			return nil, fmt.Errorf("the root lacks %s, which was settled earlier", m)
		}
		if !settled && markers[m] {
			return nil, fmt.Errorf("the root holds %s, which the stations lacked when its interrupted wave was closed", m)
		}
	}
	held := make(Held, len(w.Scripts))
	for i, s := range w.Scripts {
		switch opened, closed := markers[s.marker(opening)], markers[s.marker(closing)]; {
		case opened && closed:
			held[i] = s.Lines()
		case closed:
			return nil, fmt.Errorf("the root holds %s but not the line that was committed first", s.marker(closing))
		case opened:
			if held[i], err = w.prefix(root, s); err != nil {
				return nil, err
			}
		}
	}
	return held, nil
}

// prefix finds how far into a script of many commits a root reaches. Every edit changes
// its record, so the first one not held is the first whose record is as it was.
func (w *Wave) prefix(root Root, s *Script) (lines int, err error) {
	edits := sort.Search(len(s.Edits), func(i int) bool {
		if err != nil {
			return true
		}
		r := &s.Edits[i].Record
		id := s.world.ID(r)
		var answer []byte
		answer, err = root(survey.Filter{IDFrom: id, IDTo: id + "!"})
		before := w.ledger.state(r.Serial)
		if !before.live {
			return len(answer) == 0
		}
		return digest(answer) == digest(s.world.AppendJSON(nil, &before.record))
	})
	return 1 + edits, err
}

// WriteChangedByOthers writes, as NDJSON, the records in the area that script `own` keeps
// that the wave's other scripts have changed at a root. A record that has left the area
// counts too: the boat must learn of that.
func (w *Wave) WriteChangedByOthers(out io.Writer, held Held, own int) error {
	l := w.ledger
	kept := func(r *survey.Record) bool {
		for _, f := range w.Scripts[own].Keep {
			if l.world.Match(f, r) {
				return true
			}
		}
		return false
	}
	var b []byte
	for i, s := range w.Scripts {
		if i == own {
			continue
		}
		b = b[:0]
		for _, e := range s.edits(held[i]) {
			if before := l.state(e.Record.Serial); kept(&e.Record) || before.live && kept(&before.record) {
				b = append(l.world.AppendJSON(b, &e.Record), '\n')
			}
		}
		if _, err := out.Write(b); err != nil {
			return err
		}
	}
	return nil
}
