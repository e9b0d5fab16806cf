//go:build linux

package aged

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"time"

	"tidewater/tools/internal/fleet"
)

// A trial puts every request to one fleet.
type trial struct {
	*world
	*column
	model *model

	boat     *fleet.Peer // joins first, keeps nothing, and makes the small syncs
	keeper   *fleet.Peer // keeps the bulk of the records
	made     []string    // the roots of the trial's commits, oldest first
	boatPeak int64       // bytes of memory
	peak     int64       // of any station
}

// measure returns a fleet's figures. A request that fails is noted in the column; if the model then can't tell
// what the atlas holds, the rest are left out.
func (o *options) measure(ctx context.Context, dir string, m manifest) (*column, error) {
	c := &column{Has: m.Has}
	return c, o.inWorld(dir, func(w *world) error {
		t := &trial{world: w, column: c, model: m.Model}
		if err := t.shore.Serve(ctx); err != nil {
			return err
		}
		for _, step := range []struct {
			name   string
			do     func(context.Context) error
			needed bool // by the later ones
		}{
			{"join", t.join, true}, {"history", t.history, false}, {"history after a start", t.historyAfterStart, true},
			{"port calls", t.portCalls, true}, {"small syncs", t.smallSyncs, true},
			{"log", t.log, false}, {"sync with nothing to do", t.emptySync, true}, {"idle boats", t.idleBoats, true},
			{"restart", t.restart, true}, {"new station", t.newStation, false}, {"scattered call", t.scatteredCall, true},
			{"last check", t.checkAll, false},
		} {
			began := time.Now()
			err := t.awaitQuiet(ctx)
			if err == nil {
				err = step.do(ctx)
			}
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			t.peak = max(t.peak, t.shore.Usage().PeakMemory)
			log.Printf("%s took %.0f s", step.name, time.Since(began).Seconds())
			if err != nil {
				log.Print(err)
				if c.Failures = append(c.Failures, fmt.Sprintf("%s: %v", step.name, err)); step.needed {
					break
				}
			}
		}
		t.note("any boat", "peak MiB", float64(t.boatPeak>>20), 700)
		t.note("any station", "peak MiB", float64(t.peak>>20), 700)
		return nil
	})
}

// A cost is that of some commands on a boat that is not served. Each opens its own connection.
type cost struct{ seconds, cpu, up, down float64 }

func (c cost) kB() float64 { return (c.up + c.down) / 1e3 }

// run runs a command, adds to c what it cost, and returns its output.
func (t *trial) run(ctx context.Context, c *cost, p *fleet.Peer, args ...string) ([]byte, error) {
	var out bytes.Buffer
	var used fleet.Usage
	before, began := t.machines[p].Traffic(), time.Now()
	err := p.Run(ctx, fleet.Command{Args: args, Stdout: &out, Used: &used})
	link := t.machines[p].Traffic().Since(before)
	*c = cost{c.seconds + time.Since(began).Seconds(), c.cpu + used.CPU, c.up + float64(link.Up.Bytes), c.down + float64(link.Down.Bytes)}
	t.boatPeak = max(t.boatPeak, used.PeakMemory)
	return out.Bytes(), err
}

// ask is run for a command that answers in JSON.
func (t *trial) ask(ctx context.Context, c *cost, p *fleet.Peer, answer any, args ...string) error {
	out, err := t.run(ctx, c, p, append(args, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(out, answer)
}

// sync commits the edits, if there are any, and returns the cost of the sync alone.
func (t *trial) sync(ctx context.Context, p *fleet.Peer, edits []byte, flags ...string) (c cost, err error) {
	if err := t.commit(ctx, p, edits); err != nil {
		return c, err
	}
	var synced fleet.Report
	if err = t.ask(ctx, &c, p, &synced, append([]string{"sync"}, flags...)...); err == nil && !synced.Settled {
		err = fmt.Errorf("sync on %s exited 0, but says that %s is not settled", p.Name(), synced.Root)
	}
	return c, err
}

func (t *trial) commit(ctx context.Context, p *fleet.Peer, edits []byte) error {
	if len(edits) == 0 {
		return nil
	}
	made, err := p.Commit(ctx, edits)
	t.made = append(t.made, made.Root)
	return err
}

func (t *trial) tenEdits() []byte { return t.model.add(busyArea, 10, asPut) }

// checkAll compares every record with the model, as a station answers.
func (t *trial) checkAll(ctx context.Context) error {
	for a := range areas {
		if err := t.model.checkOn(ctx, t.shore[0], a); err != nil {
			return err
		}
	}
	return t.shore.Crashes()
}
