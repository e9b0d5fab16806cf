package atlas

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A convoy is a link that lets no fetch through until several are waiting.
type convoy struct {
	link
	lacking atomic.Int64
	full    chan struct{}
}

func (c *convoy) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if c.lacking.Add(-1) == 0 {
		close(c.full)
	}
	select {
	case <-c.full:
		return c.link.Fetch(ctx, w, got)
	case <-time.After(time.Minute):
		return errors.New("runs are fetched one after another")
	}
}

func TestALogFetchesItsRunsSideBySide(t *testing.T) {
	const runs = 20
	sea := newSea(t, 4)
	writer, reader := sea.add(), sea.add()
	for n := range runs {
		writer.clock.Add(1)
		writer.commit(put(fmt.Sprint(n), ""))
		check(t, writer.Seal())
	}
	must(reader.Log(ctx, writer.Head(), 1)) // brings the base
	c := &convoy{link: link{reader}, full: make(chan struct{})}
	c.lacking.Store(runs - 1)
	reader.cfg.Network = c
	reader.restart()
	if log := must(reader.Log(ctx, writer.Head(), 0)); len(log) != runs {
		t.Errorf("the log has %d of %d commits", len(log), runs)
	}
}

func TestRunsAreShelvedSideBySideHoweverFewTheCores(t *testing.T) {
	runs := startsAtOnce + op.Workers()
	sea := newSea(t, 4)
	writer, reader := sea.add(), sea.add()
	for n := range runs {
		writer.commit(put(fmt.Sprint(n), ""))
		check(t, writer.Seal())
	}
	c := &convoy{link: link{reader}, full: make(chan struct{})}
	c.lacking.Store(startsAtOnce)
	reader.cfg.Network = c
	reader.restart()
	held := must(writer.HeldRuns([]history.Stretch{history.StretchTo(0, writer.Head().Tips[0])}))
	if check(t, reader.Shelve(ctx, held)); len(held) != runs || !reader.runIndex.Has(held[runs-1]) {
		t.Errorf("of %d runs, %d were found, and the last is not shelved", runs, len(held))
	}
}

// A singleFile is a link on which a fetch of a run times out behind another.
type singleFile struct {
	link
	busy atomic.Int64
}

func (l *singleFile) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if w.Depth == fetch.Single && w.From[0].Anchor != nil {
		defer l.busy.Add(-1)
		if l.busy.Add(1) > 1 {
			return op.Unreachable("it was behind another")
		}
		time.Sleep(20 * time.Millisecond)
	}
	return l.link.Fetch(ctx, w, got)
}

func TestASearchFetchesLargeRunsOneAfterAnother(t *testing.T) {
	sea := newSea(t, 7)
	writer, reader := sea.add(), sea.add()
	for run := range 3 {
		var edits []string
		for n := range 1100 {
			edits = append(edits, put(fmt.Sprint(run, "-", n), ""))
		}
		writer.commit(edits...)
		check(t, writer.Seal())
	}
	reader.cfg.Network = &singleFile{link: link{reader}}
	reader.restart()
	if absent, err := reader.absentFrom(ctx, writer.Head(), map[string]bool{"0-0": true}, maxSearched); err != nil || absent["0-0"] {
		t.Errorf("the search gives %v, %v", absent, err)
	}
}
