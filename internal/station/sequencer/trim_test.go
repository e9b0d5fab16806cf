package sequencer_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/prolly"
)

func TestAnAnswerListsNoMoreIDsOfConflictsThanFit(t *testing.T) {
	w := newWorld(new(scenario.Script))
	w.Do(strings.Fields("offer b 1"))
	order, ids := w.orders["E1documents"], slices.Repeat([]string{strings.Repeat("x", 1<<15)}, settle.MaxConflictIDs)
	w.report(order, epoch.Report{Result: &epoch.Result{
		Rows: epoch.Rows{Name: order.Order.Name}, Segments: []prolly.Subtree{{Anchor: order.Order.Tasks[0].Span.Lo}},
		Conflicts: []settle.Conflicts{{Writer: scenario.Runs("1", 1)[0].Writer, Count: 500, IDs: ids}},
	}})
	w.carryOut()
	w.Do(strings.Fields("indexes E1"))
	w.learn(w.ballot.Root)
	w.sequencer.Voted(w.Now, epoch.Voted{Number: w.ballot.Number, Safe: true, Fresh: true, Hopeful: true})
	for _, action := range w.out.Take() {
		if sent, ok := action.(epoch.SendDown); ok && sent.Answer != nil && len(sent.Answer.Calls) > 0 {
			if c := sent.Answer.Calls[0].Conflicts[0]; c.Count != 500 || len(c.IDs) == 0 || len(c.IDs) == len(ids) {
				t.Errorf("the answer counts %d conflicts, and lists %d", c.Count, len(c.IDs))
			}
			return
		}
	}
	t.Fatal("the call was not answered")
}
