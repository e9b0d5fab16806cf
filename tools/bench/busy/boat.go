//go:build linux

package busy

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A boat is the only writer of its plot.
type boat struct {
	*fleet.Peer
	world   *survey.World
	plot    *survey.Plot
	voyages int
	latest  []survey.Record // as it last put them
}

// rewrite commits a corrected version of every record of the plot. They are puts, for which it needs to keep nothing.
func (t *boat) rewrite(ctx context.Context) error {
	t.voyages++
	v, err := t.world.Voyage(survey.Plan{Voyage: uint64(t.voyages), Edits: len(t.plot.Serials), Corrections: 100, Plot: t.plot})
	if err != nil {
		return err
	}
	t.latest = t.latest[:0]
	for i := range v.Edits {
		v.Edits[i].Op, t.latest = survey.Put, append(t.latest, v.Edits[i].Record)
	}
	var text bytes.Buffer
	if err := t.world.WriteEdits(&text, v.Edits); err != nil {
		return err
	}
	_, err = t.Commit(ctx, text.Bytes())
	return err
}

// call syncs, and returns the seconds that that took. It then checks one of the plot's ranges at the new root.
func (t *boat) call(ctx context.Context) (seconds float64, err error) {
	start := time.Now()
	synced, err := t.Do(ctx, "sync")
	if seconds = time.Since(start).Seconds(); err != nil || t.latest == nil {
		return seconds, err
	}
	return seconds, checkQuery(ctx, t.Peer, synced.Root, t.plot.Keep[t.voyages%len(t.plot.Keep)], t.world, t.latest)
}

// handOver syncs without waiting for a root, and returns the seconds that that took.
func (t *boat) handOver(ctx context.Context) (seconds float64, err error) {
	start := time.Now()
	_, err = t.Do(ctx, "sync", "--no-wait")
	return time.Since(start).Seconds(), err
}

// checkQuery fails unless a peer's answer is exactly those of the records that match.
func checkQuery(ctx context.Context, p *fleet.Peer, root string, f survey.Filter, w *survey.World, records []survey.Record) error {
	answer, err := p.Answers(ctx, root)(f)
	if err != nil {
		return err
	}
	var got, want oracle.Tally
	for line := range bytes.Lines(answer) {
		got = got.Plus(oracle.TallyOf(line))
	}
	for i := range records {
		if w.Match(f, &records[i]) {
			want = want.Plus(oracle.TallyOf(w.AppendJSON(nil, &records[i])))
		}
	}
	if got != want {
		return fmt.Errorf("%s gave a wrong answer to %q at root %s: got %+v, want %+v", p.Name(), f.Args(), root, got, want)
	}
	return nil
}
