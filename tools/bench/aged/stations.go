//go:build linux

package aged

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/tools/internal/fleet"
)

// restart times a station from its start until it has taken a boat's call.
func (t *trial) restart(ctx context.Context) error {
	p := t.shore[len(t.shore)-1]
	if err := errors.Join(t.commit(ctx, t.boat, t.tenEdits()), p.Stop()); err != nil {
		return err
	}
	began := time.Now()
	if err := p.Serve(ctx); err != nil {
		return err
	}
	if _, err := t.sync(ctx, t.boat, nil, "--peer", p.Addr()); err != nil {
		return err
	}
	t.note("restart", "s until a call has ended", time.Since(began).Seconds(), 5)
	if err := t.awaitQuiet(ctx); err != nil {
		return err
	}
	t.note("restart", "its CPU s until quiet", p.Usage().CPU, 0)
	return t.model.checkOn(ctx, t.boat, busyArea)
}

// newStation adds a station, and retires it once it has its share.
func (t *trial) newStation(ctx context.Context) error {
	p, join, err := t.joining(ctx, "newcomer", fleet.Station)
	if err != nil {
		return err
	}
	others, before, began := t.shore, t.shoreCPU(), time.Now()
	if _, err := p.Do(ctx, join...); err != nil {
		return err
	}
	if err := p.Serve(ctx); err != nil {
		return err
	}
	t.shore = append(slices.Clone(others), p)
	if err := t.awaitQuiet(ctx); err != nil {
		return err
	}
	used := p.Usage()
	t.peak = max(t.peak, used.PeakMemory)
	t.note("new station", "s until quiet", time.Since(began).Seconds(), 0)
	t.note("new station", "MB received", t.received()[len(others)]/1e6, 0)
	t.note("new station", "MB on its disk", float64(fleet.Measure(p.Dir).Bytes)/1e6, 0)
	t.note("new station", "its CPU s", used.CPU, 0)
	t.note("new station", "its peak MiB", float64(used.PeakMemory>>20), 700)
	t.note("new station", "others' CPU s", sum(minus(t.shoreCPU(), before)), 0)
	return t.retire(ctx, p, others)
}

func (t *trial) retire(ctx context.Context, p *fleet.Peer, others fleet.Fleet) error {
	cpu, received, began := t.shoreCPU(), t.received(), time.Now()
	if _, err := p.Do(ctx, "retire"); err != nil {
		return err
	}
	t.note("retire", "s", time.Since(began).Seconds(), 0)
	t.note("retire", "MB received by all", sum(minus(t.received(), received))/1e6, 0)
	t.note("retire", "stations' CPU s", sum(minus(t.shoreCPU(), cpu)), 0)
	t.peak, t.shore = max(t.peak, p.Usage().PeakMemory), others
	return p.Stop()
}

// scatteredCall corrects two records for every seven segments, as 200,000 edits would of 700,000 segments.
// The sequencer is also a station, so the median station's CPU shows how much of its own is the sequencing.
func (t *trial) scatteredCall(ctx context.Context) error {
	states, err := t.shore.Do(ctx, "status")
	if err != nil {
		return err
	}
	sequencer := slices.IndexFunc(states, func(s fleet.Report) bool { return s.Peer == s.Coordinator })
	if sequencer < 0 {
		return errors.New("by their status, none of the stations is the sequencer")
	}
	edits := min(t.Has.Segments*2/7, len(t.model[bulkArea]))
	if err := t.commit(ctx, t.keeper, t.model.correct(bulkArea, edits)); err != nil {
		return err
	}
	if _, err := t.keeper.Output(ctx, "release", "--all"); err != nil {
		return err
	}
	before := t.shoreCPU()
	c, err := t.sync(ctx, t.keeper, nil, "--peer", t.shore[(sequencer+1)%len(t.shore)].Addr())
	if err != nil {
		return err
	}
	used := minus(t.shoreCPU(), before)
	t.note("scattered call", "edits", float64(edits), 0)
	t.note("scattered call", "s", c.seconds, 0)
	t.note("scattered call", "sequencer's CPU s", used[sequencer], 5)
	t.note("scattered call", "median station's CPU s", median(used), 0)
	return nil
}
