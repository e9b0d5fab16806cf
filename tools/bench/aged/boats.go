//go:build linux

package aged

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
)

const logEntries = 20

// portLink is the link of a port call.
var portLink = netem.Link{RTT: 150 * time.Millisecond, Down: 50, Up: 10, NAT: true}

func (t *trial) join(ctx context.Context) (err error) {
	var join []string
	if t.boat, join, err = t.joining(ctx, "boat", fleet.Boat); err != nil {
		return err
	}
	var c cost
	if _, err := t.run(ctx, &c, t.boat, join...); err != nil {
		return err
	}
	t.noteRead("join", c)
	_, err = t.sync(ctx, t.boat, nil)
	return err
}

func (t *trial) noteRead(request string, c cost) {
	t.note(request, "kB", c.kB(), 100)
	t.note(request, "boat's CPU s", c.cpu, 0)
}

// history asks for a record of a large import, which nothing has changed since.
func (t *trial) history(ctx context.Context) error {
	records := len(t.model[bulkArea])
	return errors.Join(t.historyOf(ctx, "history", records/2), t.historyOf(ctx, "a second history", records/3))
}

// historyAfterStart is the first since every station has started, once each has an index of ids.
func (t *trial) historyAfterStart(ctx context.Context) error {
	for _, p := range t.shore {
		if err := p.Stop(); err != nil {
			return err
		}
	}
	if err := t.shore.Serve(ctx); err != nil {
		return err
	} else if err := t.awaitQuiet(ctx); err != nil {
		return err
	}
	return t.historyOf(ctx, "history after a start", len(t.model[bulkArea])/4)
}

func (t *trial) historyOf(ctx context.Context, request string, i int) error {
	var c cost
	var answer struct {
		Changes []struct{ Edit struct{ Doc json.RawMessage } }
	}
	if err := t.ask(ctx, &c, t.boat, &answer, "history", bulkArea.id(i)); err != nil {
		return err
	}
	if len(answer.Changes) != 1 || oracle.TallyOf(answer.Changes[0].Edit.Doc) != oracle.TallyOf(t.model.doc(bulkArea, i)) {
		return fmt.Errorf("WRONG ANSWER: the history of %s is %s", bulkArea.id(i), answer.Changes)
	}
	t.noteRead(request, c)
	t.note(request, "s", c.seconds, 0)
	return nil
}

// log has a new boat list the newest commits, which start with those of the trial.
func (t *trial) log(ctx context.Context) error {
	p, err := t.newBoat(ctx, "reader")
	if err != nil {
		return err
	}
	var c cost
	var answer struct{ Commits []struct{ Root string } }
	if err := t.ask(ctx, &c, p, &answer, "log", "--limit", strconv.Itoa(logEntries)); err != nil {
		return err
	}
	if want := min(logEntries, t.Has.Commits+len(t.made)); len(answer.Commits) != want {
		return fmt.Errorf("WRONG ANSWER: the log lists %d commits, and not %d", len(answer.Commits), want)
	}
	for i, listed := range answer.Commits[:min(logEntries, len(t.made))] {
		if want := t.made[len(t.made)-1-i]; listed.Root != want {
			return fmt.Errorf("WRONG ANSWER: commit %d of the log is %s, and not %s", i+1, listed.Root, want)
		}
	}
	t.noteRead("log -n 20", c)
	return nil
}

// portCalls has each caller hand in its work, refresh its area, and query another that it has never seen.
func (t *trial) portCalls(ctx context.Context) error {
	for i, caller := range callers {
		p, err := t.add(callerFolder(i), fleet.Boat, portLink)
		if err != nil {
			return err
		}
		own, n := area(i), t.small
		if caller.large {
			n = t.large
		}
		corrections := min(n*3/10, t.records)
		before := t.shoreCPU()
		c, err := t.sync(ctx, p, append(t.model.correct(own, corrections), t.model.add(own, n-corrections, asPut)...))
		if err != nil {
			return err
		}
		synced := c
		answer, err := t.run(ctx, &c, p, append([]string{"query"}, coldArea.filter().Args()...)...)
		if err != nil {
			return err
		}
		ashore := sum(minus(t.shoreCPU(), before))
		if err := errors.Join(t.model.check(coldArea, answer), t.model.checkOn(ctx, p, own), t.awaitQuiet(ctx)); err != nil {
			return err
		}
		t.Figures = append(t.Figures, figure{Request: caller.name, Unit: "s", Value: c.seconds, mostRatio: 1.2})
		t.note(caller.name, "kB", c.kB(), 0)
		t.note(caller.name, "its sync's s", synced.seconds, 0)
		t.note(caller.name, "its sync's kB", synced.kB(), 0)
		t.note(caller.name, "boat's CPU s", c.cpu, 0)
		t.note(caller.name, "stations' CPU s", ashore, 0)
	}
	return nil
}

// smallSyncs counts round trips as the time that a delay adds.
func (t *trial) smallSyncs(ctx context.Context) error {
	if _, err := t.sync(ctx, t.boat, t.tenEdits()); err != nil { // catches up with the port calls
		return err
	}
	var near, far []cost
	var received []float64
	for range t.repeats {
		before := t.received()
		c, err := t.sync(ctx, t.boat, t.tenEdits())
		if err = errors.Join(err, t.awaitQuiet(ctx)); err != nil {
			return err
		}
		near, received = append(near, c), append(received, slices.Max(minus(t.received(), before)))
		if c, err = t.syncDelayed(ctx); err != nil {
			return err
		}
		far = append(far, c)
	}
	seconds := func(c cost) float64 { return c.seconds }
	added := slices.Min(each(far, seconds)) - slices.Min(each(near, seconds))
	// TCP's handshake takes one more, which a boat that stays connected doesn't pay.
	t.note("sync of ten edits", "round trips", math.Round(added/t.rtt.Seconds())-1, 2)
	t.noteSyncs("sync of ten edits", near, 10, 0)
	t.note("sync of ten edits", "most kB to a station", median(received)/1e3, 0)
	return t.model.checkOn(ctx, t.boat, busyArea)
}

func (t *trial) syncDelayed(ctx context.Context) (cost, error) {
	boat := t.machines[t.boat].Addr
	t.network.SetDistance(func(a, b netip.Addr) time.Duration {
		if a == boat || b == boat {
			return t.rtt
		}
		return 0
	})
	defer t.network.SetDistance(nil)
	return t.sync(ctx, t.boat, t.tenEdits())
}

func (t *trial) noteSyncs(request string, costs []cost, mostKB, mostCPU float64) {
	t.note(request, "kB", median(each(costs, cost.kB)), mostKB)
	t.note(request, "boat's CPU s", median(each(costs, func(c cost) float64 { return c.cpu })), mostCPU)
}

// emptySync has a boat that keeps the bulk of the records sync, when nothing has changed.
func (t *trial) emptySync(ctx context.Context) (err error) {
	if t.keeper, err = t.newBoat(ctx, "keeper", bulkArea); err != nil {
		return err
	}
	costs := make([]cost, t.repeats)
	for i := range costs {
		if costs[i], err = t.sync(ctx, t.keeper, nil); err != nil {
			return err
		}
	}
	t.note("sync with nothing to do", "records kept", float64(len(t.model[bulkArea])), 0)
	t.noteSyncs("sync with nothing to do", costs, 0, 0.1)
	return t.model.checkOn(ctx, t.keeper, bulkArea)
}

// idleBoats watches two serving boats, while another makes roots that change nothing in their area.
func (t *trial) idleBoats(ctx context.Context) (err error) {
	const roots = 4
	var idlers fleet.Fleet
	defer func() { err = errors.Join(err, idlers.Stop()) }()
	modes := []string{"manual", "auto"}
	for _, mode := range modes {
		p, err := t.newBoat(ctx, mode, coldArea)
		if err != nil {
			return err
		}
		p.Manual, idlers = mode == "manual", append(idlers, p)
	}
	if err := errors.Join(idlers.Serve(ctx), idlers.Sync(ctx)); err != nil {
		return err
	}
	carried := func() []float64 {
		return each(idlers, func(p *fleet.Peer) float64 {
			link := t.machines[p].Traffic()
			return float64(link.Up.Bytes + link.Down.Bytes)
		})
	}
	cli.Sleep(ctx, t.idle/10) // for what follows a start
	before, began := carried(), time.Now()
	for i := range time.Duration(roots) {
		if _, err := t.sync(ctx, t.boat, t.tenEdits()); err != nil {
			return err
		}
		cli.Sleep(ctx, time.Until(began.Add(t.idle*(i+1)/roots)))
	}
	for i, bytes := range minus(carried(), before) {
		t.note("idle boat, --sync "+modes[i], "kB an hour", bytes/1e3/time.Since(began).Hours(), []float64{nothing, 30}[i])
	}
	t.boatPeak = max(t.boatPeak, idlers.Usage().PeakMemory)
	return errors.Join(t.model.checkOn(ctx, idlers[0], coldArea), t.model.checkOn(ctx, idlers[1], coldArea))
}
