package atlas

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/op"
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
	if check(t, reader.Shelve(ctx, held)); len(held) != runs || !reader.shelf.Has(held[runs-1]) {
		t.Errorf("of %d runs, %d were found, and the last is not shelved", runs, len(held))
	}
}
