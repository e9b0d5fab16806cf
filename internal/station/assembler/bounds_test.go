package assembler_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// begin starts an epoch, and answers its orders to sort. It returns those, and its request for the tasks of documents.
func begin(e assembler.Epoch) (w *world, sorts []*epoch.Order, divide epoch.Divide) {
	w = &world{Script: new(scenario.Script), Roster: "abcdefghij"}
	e.Plan.Parts = append(e.Plan.Parts, scenario.Runs("1", 1)[0].Whole())
	w.assembler = assembler.New(0, e, w, &w.out)
	for actions := w.out.Take(); len(actions) > 0; actions = append(actions[1:], w.out.Take()...) {
		switch a := actions[0].(type) {
		case epoch.SendDown:
			sorts = append(sorts, a.Order)
			w.assembler.Report(0, a.To, epoch.Report{Name: a.Order.Name, Result: &epoch.Result{Rows: epoch.Rows{Name: a.Order.Name}}})
		case epoch.Divide:
			divide = a
		}
	}
	return w, sorts, divide
}

func numberedRun(writer, n int) (run history.Info) {
	run.First, run.Last = uint64(n+1), uint64(n+1)
	binary.BigEndian.PutUint32(run.Writer[:], uint32(writer))
	run.Hash = chunk.Sum(fmt.Append(nil, writer, n))
	return run
}

func TestTheInlineRowsOfAnEpochAreBounded(t *testing.T) {
	var e assembler.Epoch
	block := make([]byte, 2<<20)
	for n := range 50 {
		e.Lots = append(e.Lots, epoch.Lot{Runs: []history.Info{numberedRun(n, 0)}, Sorted: &epoch.Result{Rows: epoch.Rows{Inline: [][]byte{block}}}})
	}
	w, _, divide := begin(e)
	edits := 0
	for _, in := range divide.Inputs {
		edits += in.Rows.InlineBytes()
	}
	if len(divide.Inputs) != len(e.Lots) || edits > epoch.MaxInline {
		t.Errorf("%d inputs have %d bytes of edits inline", len(divide.Inputs), edits)
	}
	divided := epoch.Divided{Stage: epoch.Documents, Touches: make([]epoch.Bits, len(divide.Inputs))}
	for _, id := range w.Roster {
		divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte{byte(id)}}})
		divided.Weights = append(divided.Weights, 1)
	}
	divided.Weights[0] = 1000
	w.assembler.Divided(0, divided)
	derived, most := 0, 0
	for _, a := range w.out.Take() {
		share := a.(epoch.SendDown).Order.InlineShare
		derived, most = derived+share, max(most, share)
	}
	if most < epoch.MaxInline/2 {
		t.Errorf("the job that has all the rows may return only %d bytes inline", most)
	}
	if derived == 0 || derived > epoch.MaxInline {
		t.Errorf("the jobs may return %d bytes inline", derived)
	}
}

func TestNoOrderGrowsWithTheHistory(t *testing.T) {
	e := assembler.Epoch{Commits: epoch.Commits{PackedPlan: epoch.PackedPlan{Stored: []chunk.Hash{{1}}}}}
	marks := make([]byte, 4<<10)
	for n := range 3000 {
		long := numberedRun(0, n)
		long.Marks = marks
		e.Unsorted = append(e.Unsorted, long, numberedRun(n+1, 0))
	}
	w, sorts, divide := begin(e)
	runs := 0
	for _, order := range sorts {
		if runs += len(order.Runs); len(order.Runs)*len(marks) > 5<<20 {
			t.Errorf("an order has %d runs", len(order.Runs))
		}
	}
	if runs != len(e.Unsorted) || len(sorts) > 1100 {
		t.Errorf("%d runs are sorted in %d jobs", runs, len(sorts))
	}
	w.assembler.Divided(0, epoch.Divided{Stage: epoch.Documents, Tasks: prolly.ListTasks(prolly.Task{Span: prolly.Span{Lo: []byte("a")}}), Weights: []int{1}, Touches: make([]epoch.Bits, len(divide.Inputs))})
	if c := w.out.Take()[0].(epoch.SendDown).Order.Commits; len(c.Plan.Parts) > 0 || len(c.Stored) == 0 {
		t.Errorf("the order for documents has %+v", c)
	}
}

func TestOneWritersManyEditsAreSortedInManyJobs(t *testing.T) {
	var e assembler.Epoch
	for n := range 6000 {
		run := numberedRun(0, n)
		run.Edits = 500_000
		e.Unsorted = append(e.Unsorted, run)
	}
	_, sorts, _ := begin(e)
	runs := 0
	for _, order := range sorts {
		if runs += len(order.Runs); len(order.Runs) > 6 {
			t.Fatalf("one job sorts %d edits", epoch.Offer{Runs: order.Runs}.Edits())
		}
	}
	if runs != len(e.Unsorted) || len(sorts) > 1100 {
		t.Errorf("%d runs are sorted in %d jobs", runs, len(sorts))
	}
}
