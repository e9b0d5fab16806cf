package ask_test

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/memory"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/index"
	. "tidewater/test/harness"
)

// These tests change what the whole process has, so they don't run in parallel.

func TestASlowQuestionLetsAnotherHaveItsWorker(t *testing.T) {
	f := NewFleet(t, 1, 16)
	newSurvey(7).load(f, 10_000)
	db := f.Stations[0].Core().DB
	top := Must(db.Base(Patient, db.Head())).Top
	var sifter *sift.Sifter
	ask := func(filter index.Filter) error {
		q := sift.Question{Top: top, Select: index.Selection{Range: index.Documents, Filter: filter}}
		_, err := sifter.Answer(Patient, db.Reader(), q, Must(q.Segments(Patient, db.Reader()))[:1], func() {})
		return err
	}
	var start sync.Once
	quick := make(chan error, 1)
	slowly := func() bool {
		start.Do(func() { go func() { quick <- ask(index.Filter{IDFrom: "!", IDTo: "!!"}) }() })
		if len(quick) == 0 {
			time.Sleep(500 * time.Millisecond)
		}
		return false
	}
	cores := runtime.GOMAXPROCS(1)
	sifter = sift.New(slowly)
	runtime.GOMAXPROCS(cores)
	if err := ask(index.Filter{Event: "haul1"}); err != nil || len(quick) == 0 {
		t.Errorf("the quick question has waited for all of the slow one's segment: %v", err)
	}
	Check(t, <-quick)
}

func TestLargeSummariesTakeTurnsWhileMemoryIsSpent(t *testing.T) {
	f := NewFleet(t, 1, 12)
	f.Load(20_000)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Query(Patient, Query{}, io.Discard))
	defer Must(new(memory.Share).Take(Patient, memory.Ceiling)).Release()
	large := SummaryQuery{By: []string{"occurrenceID"}, Sum: []string{"individualCount"}}

	answer, w := io.Pipe()
	go func() { _, err := boat.Summary(Patient, large, w); w.CloseWithError(err) }()
	Must(answer.Read(make([]byte, 1))) // its tally is whole, and stays until the rest is read
	ctx, cancel := context.WithTimeout(Patient, 3*time.Second)
	defer cancel()
	if _, err := boat.Summary(ctx, large, io.Discard); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second large summary has not waited: %v", err)
	}
	Must(boat.Summary(Patient, SummaryQuery{By: []string{"year"}}, io.Discard))

	second := make(chan error)
	go func() { _, err := boat.Summary(Patient, large, io.Discard); second <- err }()
	Must(io.Copy(io.Discard, answer))
	Check(t, <-second)
}
