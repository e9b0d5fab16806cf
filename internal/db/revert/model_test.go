package revert

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/rowmodel"
)

var depth = flag.Int("depth", 5, "the most edits in a history of TestEveryHistoryIsAsInTheModel, up to 7")

// A mirror makes the commits of the model's histories with the real edits, reverts and merge rule.
type mirror struct{ world }

// origin gives each commit a writer of its own.
func origin(n int) record.Dot {
	return record.Dot{Time: int64(n + 1), Writer: record.Writer{byte(n)}, Seq: 1}
}

func (m *mirror) edit(h rowmodel.History) record.Edit {
	n := len(h) - 1
	s, row := h[n], fmt.Sprintf("x=%d y=%d z=%d", n, n, n)
	now, scope := m.at(uint64(s.Past)), record.Scope{}
	if s.Verb == rowmodel.PatchAtSea || s.Verb == rowmodel.DeleteAtSea {
		scope = record.Scope{Origins: originsOf(h.RowAlone(s.Past)), Undoes: true}
	}
	switch s.Verb {
	case rowmodel.Put:
		return editOf(record.Put, row)
	case rowmodel.Import:
		return editOf(record.Import, row)
	case rowmodel.Correct:
		var writers []record.Writer
		for _, o := range originsOf(s.Past & h.Where(rowmodel.Step.Imports)) {
			writers = append(writers, o.Writer)
		}
		return editOf(record.Import, row).Replacing(writers...)
	case rowmodel.Delete, rowmodel.DeleteAtSea:
		return editOf(record.Delete, "").Within(scope)
	case rowmodel.Keep:
		if e, ok := now.Keeping([]byte("r")); ok {
			return e
		}
		return must(editOf(record.Patch, "").Naming(now, nil))
	case rowmodel.UndoAtSea:
		return record.NewWithdraw([]byte("r"), origin(s.Target))
	case rowmodel.Undo:
		if o := m.undoing(s.Target, uint64(s.Past)).undo(); o.restore != nil {
			return must(o.restore.WithCredits().Edit([]byte("r")))
		}
		return record.Edit{}
	}
	return must(editOf(record.Patch, fmt.Sprintf("%c=%d", 'x'+s.Field(), n)).Within(scope).Naming(now, nil))
}

func originsOf(set rowmodel.Set) (origins []record.Dot) {
	for n := range rowmodel.MaxDepth {
		if set.Has(n) {
			origins = append(origins, origin(n))
		}
	}
	return origins
}

// viewOf returns what a user can see of a record, in the model's terms.
func viewOf(s record.State) (v rowmodel.View) {
	if v.Live = s.Live(); !v.Live {
		return v
	}
	conflicts := s.Conflicts()
	v.Contested = len(conflicts) > 0 && conflicts[0].Field == record.DeletedField
	for _, field := range s.Values()[1:] {
		for _, value := range field.Values {
			if f, by := field.Field[0]-'x', rowmodel.Set(1)<<(value.Origin.Time-1); string(value.JSON) != "null" {
				if v.Values[f] |= by; value.Displaced {
					v.Displaced[f] |= by
				}
			}
		}
	}
	return v
}

func TestEveryHistoryIsAsInTheModel(t *testing.T) {
	var differing atomic.Int64
	counts := rowmodel.Explore(*depth, 4, func() rowmodel.Visitor {
		m, wrongAt := &mirror{world{t: t}}, rowmodel.MaxDepth
		return func(h rowmodel.History, model rowmodel.View, _ error) {
			n := len(h) - 1
			if n > wrongAt {
				return
			}
			m.commits, wrongAt = m.commits[:n], rowmodel.MaxDepth
			e := m.edit(h)
			m.add(played{record.Commit{Dot: origin(n), Exact: true, Hides: true}, e, uint64(h[n].Past), &person{}})
			state := m.at(1<<len(h) - 1)
			if got, want := viewOf(state), model.Visible(); got != want || e.Validate() != nil || state.Validate() != nil {
				if wrongAt = n; differing.Add(1) <= 3 {
					t.Errorf("the record is\n%+v, and the model's is\n%+v, after%v", got, want, h)
				}
			}
		}
	})
	t.Logf("histories by length: %v, of which %d differ", counts[1:*depth+1], differing.Load())
}
