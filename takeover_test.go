package tidewater

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/station/epoch"
)

// A buildLog collects what a station logs of epochs. A job logs that it is built just before it
// reports so, which lets the log hold a large epoch in its last stage.
type buildLog struct {
	slog.Handler
	held    chan struct{}
	release func()

	mu      sync.Mutex
	jobs    []builtJob
	settled []uint64 // the edits of each epoch that the station has assembled
}

type builtJob struct {
	epoch    string
	stage    epoch.Stage
	segments int64
}

func (l *buildLog) Enabled(context.Context, slog.Level) bool { return true }

func (l *buildLog) Handle(ctx context.Context, r slog.Record) error {
	attrs := map[string]slog.Value{}
	r.Attrs(func(a slog.Attr) bool { attrs[a.Key] = a.Value; return true })
	l.mu.Lock()
	if r.Message == "built" {
		l.jobs = append(l.jobs, builtJob{fmt.Sprint(attrs["epoch"]), attrs["stage"].Any().(epoch.Stage), attrs["segments"].Int64()})
	} else if r.Message == "settled" {
		l.settled = append(l.settled, attrs["edits"].Uint64())
	}
	l.mu.Unlock()
	if r.Message == "built" && attrs["stage"].Any() == epoch.Indexes {
		<-l.held
	}
	if !l.Handler.Enabled(ctx, r.Level) {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

// drain returns what has been logged since it was last called.
func (l *buildLog) drain() (jobs []builtJob, settled []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	jobs, settled, l.jobs, l.settled = l.jobs, l.settled, nil, nil
	return jobs, settled
}

func (l *buildLog) holds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.jobs, func(j builtJob) bool { return j.stage == epoch.Indexes })
}

func TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime(t *testing.T) {
	t.Parallel()
	const loaded, large = 4000, 20_000
	f := newFleet(t, 4, 8)
	f.load(loaded)
	f.awaitAllCopies()
	first, caller := f.stations[0], f.stations[3]
	bulky, nimble := f.join("boat"), f.join("boat")
	logs := map[*testPeer]*buildLog{}
	for _, s := range f.stations {
		held := make(chan struct{})
		logs[s] = &buildLog{Handler: s.options().Log.Handler(), held: held, release: sync.OnceFunc(func() { close(held) })}
		s.reopen(Options{Log: slog.New(logs[s])})
		defer logs[s].release()
		f.awaitAllCopies()
	}
	for _, s := range f.stations {
		eventually(t, "all followed the founder", func() bool { return must(s.Status(patient)).Coordinator == first.self.ID().String() })
	}

	bulky.commit(puts(loaded/2, loaded/2+large)...)
	answered := make(chan SyncResult, 1)
	go func() {
		result, err := bulky.Sync(patient, SyncOptions{Peer: caller.addr()})
		if err != nil {
			t.Error(err)
		}
		answered <- result
	}()
	for _, s := range f.stations {
		eventually(t, "every station had built its indexes", logs[s].holds)
	}
	// One edit is of a record that the large epoch also writes, and the other of a record that it doesn't.
	nimble.commit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"tag":"meanwhile"}}`, idOf(loaded)), put(100_000))
	if nimble.syncWith(caller.addr()); nimble.has(idOf(loaded + 1)) {
		t.Fatal("the large epoch was not held")
	}

	var name string
	var lost int64 // the segments of documents whose rows go with the sequencer
	for _, s := range f.stations {
		jobs, _ := logs[s].drain()
		for _, j := range jobs {
			if name = j.epoch; s == first && j.stage == epoch.Documents {
				lost += j.segments
			}
		}
	}
	logs[first].release()
	check(t, first.Close())
	// A call that settles now is one that the new sequencer knows of, unlike the one before.
	nimble.commit(put(100_001))
	if nimble.syncWith(caller.addr()); nimble.has(idOf(loaded + 1)) {
		t.Fatal("the large epoch did not outlive its sequencer")
	}
	for _, l := range logs {
		l.release()
	}

	result := <-answered
	if t.Failed() || !result.Fresh || !bulky.has(idOf(100_000)) || !bulky.has(idOf(100_001)) || !bulky.has(idOf(loaded+1)) {
		t.Fatalf("the root lacks a call, or is not fresh: %+v", result)
	}
	if !nimble.isRight(result.Root) {
		t.Errorf("root %s is not what its commits make", result.Root)
	}
	var again int64
	var settled []uint64
	for _, s := range f.stations[1:] {
		jobs, edits := logs[s].drain()
		settled = append(settled, edits...)
		for _, j := range jobs {
			if j.epoch != name {
				t.Errorf("epoch %s was made in place of %s", j.epoch, name)
			} else if j.stage == epoch.Documents {
				again += j.segments
			}
		}
	}
	if again > lost {
		t.Errorf("%d segments of documents were built again, though only %d were lost", again, lost)
	}
	// The large epoch's root lacks both small calls, and the very next epoch must bring them in.
	if at := slices.Index(settled, large); at < 0 || !slices.Equal(settled[at+1:], []uint64{3}) {
		t.Errorf("the new sequencer's epochs had %v edits", settled)
	}
}
