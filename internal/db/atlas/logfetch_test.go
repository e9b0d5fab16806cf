package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A convoy is a link that lets no fetch through until several are waiting.
type convoy struct {
	Link
	lacking atomic.Int64
	full    chan struct{}
}

func (c *convoy) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if c.lacking.Add(-1) == 0 {
		close(c.full)
	}
	select {
	case <-c.full:
		return c.Link.Fetch(ctx, w, got)
	case <-time.After(time.Minute):
		return errors.New("runs are fetched one after another")
	}
}

func TestALogFetchesItsRunsSideBySide(t *testing.T) {
	const runs = 20
	sea := NewSea(t, 4)
	writer, reader := sea.Add(), sea.Add()
	for n := range runs {
		writer.Clock.Add(1)
		writer.CommitLines(Put(fmt.Sprint(n), ""))
		Check(t, writer.Commits.Seal())
	}
	Must(blame.Log(ctx, reader.DB, writer.Head(), 1)) // brings the base
	c := &convoy{Link: Link{Peer: reader}, full: make(chan struct{})}
	c.lacking.Store(runs - 1)
	reader.Cfg.Network = c
	reader.Restart()
	if log := Must(blame.Log(ctx, reader.DB, writer.Head(), 0)); len(log) != runs {
		t.Errorf("the log has %d of %d commits", len(log), runs)
	}
}

func TestRunsAreShelvedSideBySideHoweverFewTheCores(t *testing.T) {
	runs := atlas.StartsAtOnce + op.Workers()
	sea := NewSea(t, 4)
	writer, reader := sea.Add(), sea.Add()
	for n := range runs {
		writer.CommitLines(Put(fmt.Sprint(n), ""))
		Check(t, writer.Commits.Seal())
	}
	c := &convoy{Link: Link{Peer: reader}, full: make(chan struct{})}
	c.lacking.Store(atlas.StartsAtOnce)
	reader.Cfg.Network = c
	reader.Restart()
	held := Must(writer.Commits.HeldRuns([]history.Stretch{history.StretchTo(0, writer.Head().Tips[0])}))
	if Check(t, reader.Shelve(ctx, held)); len(held) != runs || !(history.RunIndex{Store: reader.Cfg.Store}).Has(held[runs-1]) {
		t.Errorf("of %d runs, %d were found, and the last is not shelved", runs, len(held))
	}
}

// A singleFile is a link on which a fetch of a run times out behind another.
type singleFile struct {
	Link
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
	return l.Link.Fetch(ctx, w, got)
}

func TestASearchFetchesLargeRunsOneAfterAnother(t *testing.T) {
	sea := NewSea(t, 7)
	writer, reader := sea.Add(), sea.Add()
	for run := range 3 {
		var edits []string
		for n := range 1100 {
			edits = append(edits, Put(fmt.Sprint(run, "-", n), ""))
		}
		writer.CommitLines(edits...)
		Check(t, writer.Commits.Seal())
	}
	reader.Cfg.Network = &singleFile{Link: Link{Peer: reader}}
	reader.Restart()
	if absent, err := blame.AbsentFrom(ctx, reader.DB, writer.Head(), map[string]bool{"0-0": true}, roots.MaxSearched); err != nil || absent["0-0"] {
		t.Errorf("the search gives %v, %v", absent, err)
	}
}
