//go:build linux

package portcall

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A mooring is one row of --moored: new boats on one LAN, behind one link, that each run a cold query.
type mooring struct {
	name    string
	boats   int
	gap     time.Duration // between their starts
	overlap bool          // each box lies a little further east, and the last has half of the first
	roots   bool          // the atlas moves on between their syncs
	warm    bool          // all have run another query before, and so have measured the link
	first   mishap        // of one more boat, which starts before them and is not timed
}

type mishap int

const (
	noMishap mishap = iota
	slowLink        // it has a link of its own, a two-hundredth as fast
	vanishes        // it leaves the LAN and the link as they have begun to take from it
)

const (
	searchTime = 3 * time.Second // in which new boats find each other
	headStart  = 300 * time.Millisecond
)

func (b *bench) runMoored(ctx context.Context) error {
	n := b.Moored
	fmt.Println("boats and queries      boats  time, median/worst  MB down  of one boat's")
	var one float64
	for number, m := range []mooring{
		{name: "alone", boats: 1},
		{name: "same, at once", boats: n},
		{name: "same, staggered", boats: n, gap: 150 * time.Millisecond},
		{name: "same, second query", boats: n, warm: true},
		{name: "overlapping, at once", boats: n, overlap: true},
		{name: "overlapping, staggered", boats: n, overlap: true, gap: 150 * time.Millisecond},
		{name: "a root each", boats: n, roots: true},
		{name: "slow neighbour", boats: 1, first: slowLink},
		{name: "slow neighbour", boats: n, first: slowLink},
		{name: "vanished neighbour", boats: 1, first: vanishes},
		{name: "vanished neighbour", boats: n, first: vanishes},
	} {
		times, down, err := b.runMooring(ctx, number*(n+1), m)
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		if slices.Sort(times); number == 0 {
			one = down
		}
		fmt.Printf("%-22s %5d %12.2f / %5.2f %8.2f %14.2f\n", m.name, m.boats, times[len(times)/2], times[len(times)-1], down/1e6, down/one)
	}
	return nil
}

// runMooring returns the boats' times, and the bytes that came down the harbour's link.
func (b *bench) runMooring(ctx context.Context, serial int, m mooring) (times []float64, down float64, err error) {
	link := b.boatLink(b.RTT.spread(0, 1))
	harbour, err := b.network.AddHarbour(link)
	if err != nil {
		return nil, 0, err
	}
	var afloat group
	defer func() { err = errors.Join(err, afloat.close(b.logs, false), harbour.Close()) }()
	boats, err := b.moor(ctx, harbour, &afloat, serial, m)
	if err != nil {
		return nil, 0, err
	}
	wave, err := b.begin([]survey.Plan{{Edits: len(boats) * b.EarlierEdits, Corrections: b.Corrections}})
	if err != nil {
		return nil, 0, err
	}
	if err := b.giveRoots(ctx, wave, boats, m); err != nil {
		return nil, 0, err
	}
	cli.Sleep(ctx, searchTime)
	if m.warm {
		if err := b.warmUp(ctx, boats); err != nil {
			return nil, 0, err
		}
	}

	before := harbour.Traffic()
	if m.first != noMishap {
		defer startMishap(ctx, boats[m.boats], m.first)()
	}
	boats = boats[:m.boats]
	if err := queryAll(ctx, boats, m.gap); err != nil {
		return nil, 0, err
	}
	down = float64(harbour.Traffic().Since(before).Down.Bytes)
	for _, t := range boats {
		if times = append(times, t.Seconds); err == nil {
			err = b.checkMoored(ctx, wave, t)
		}
	}
	return times, down, errors.Join(err, b.end(ctx, wave))
}

// moor enrols the boats, with that of the mishap last, and gives each its query.
func (b *bench) moor(ctx context.Context, harbour *netem.Harbour, afloat *group, serial int, m mooring) (boats []*boat, err error) {
	for i := range m.boats + min(int(m.first), 1) {
		if err := b.add(afloat, b.scratch, fleet.Boat, serial+i, netem.Link{NAT: true}); err != nil {
			return nil, err
		}
		t := &boat{Peer: afloat.Fleet[i], call: &call{}, machine: afloat.machines[i]}
		t.Listen = fmt.Sprint("0.0.0.0:", peerPort)
		if t.query, err = b.world.Query(survey.ShapeBox, 0, b.Results); err != nil {
			return nil, err
		}
		if box := t.query.Box; m.overlap {
			east := (box.East - box.West) / int32(2*m.boats) * int32(i)
			box.West, box.East = box.West+east, box.East+east
		}
		if err := harbour.Moor(t.machine, i == m.boats && m.first == slowLink); err != nil {
			return nil, err
		}
		boats = append(boats, t)
	}
	return boats, afloat.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) error {
		return p.Enrol(ctx, b.shore.Fleet[0], b.shore.Fleet[i%b.Stations].Addr())
	})
}

// giveRoots has a station commit a wave, and the boats sync: after all of it, or each after another part.
func (b *bench) giveRoots(ctx context.Context, wave *oracle.Wave, boats []*boat, m mooring) error {
	station, script, sent := b.shore.Fleet[0], wave.Scripts[0], 0
	for i, t := range boats {
		upTo := script.Lines()
		if m.roots {
			upTo = upTo * (i + 1) / len(boats)
		}
		if upTo > sent {
			if _, err := station.Commit(ctx, script.Text(sent, upTo)); err != nil {
				return err
			} else if _, err := station.Do(ctx, "sync"); err != nil {
				return err
			}
		}
		synced, err := t.Do(ctx, "sync")
		if sent, t.Root = upTo, synced.Root; err != nil {
			return err
		}
	}
	_, err := b.quiet(ctx)
	return err
}

// warmUp has each boat in turn bring down some documents, of which a box reads none.
func (b *bench) warmUp(ctx context.Context, boats []*boat) error {
	for i, t := range boats {
		other, err := b.world.Query(survey.ShapeIDs, uint64(i), b.Results/4)
		if err == nil {
			err = t.Query(ctx, t.Root, other, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startMishap starts a boat's query, and returns when the others are to follow it.
func startMishap(ctx context.Context, t *boat, m mishap) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if m == slowLink {
		t.machine.Replace(netem.Link{RTT: 50 * time.Millisecond, Down: 0.25, Up: 0.25, Queue: 10, NAT: true})
	} else {
		time.AfterFunc(2*headStart, func() { _ = t.machine.CastOff() }) // it fails only once the row is over
	}
	go t.Query(ctx, t.Root, t.query, nil)
	cli.Sleep(ctx, headStart)
	return stop
}

func queryAll(ctx context.Context, boats []*boat, gap time.Duration) error {
	var queries errgroup.Group
	for i, t := range boats {
		queries.Go(func() error {
			answer, err := os.Create(t.answerPath())
			if err != nil {
				return err
			}
			defer answer.Close()
			cli.Sleep(ctx, time.Duration(i)*gap)
			return timed(&t.Seconds, func() error { return t.Query(ctx, t.Root, t.query, answer) })
		})
	}
	return queries.Wait()
}

func (b *bench) checkMoored(ctx context.Context, wave *oracle.Wave, t *boat) error {
	held, err := wave.Held(b.shore.Fleet[0].Answers(ctx, t.Root))
	if err != nil {
		return err
	}
	answer, err := os.Open(t.answerPath())
	if err != nil {
		return err
	}
	defer answer.Close()
	if _, err := wave.Check(held, t.query, answer); err != nil {
		return fmt.Errorf("%s, at root %s: %w", t.Name(), t.Root, err)
	}
	return os.Remove(t.answerPath())
}
