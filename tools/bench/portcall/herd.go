//go:build linux

package portcall

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// runHerd has two herds of new boats sync with nothing to hand in, and run a
// cold query: in the first all the same one, and in the second each its own.
func (b *bench) runHerd(ctx context.Context) error {
	fmt.Println("queries    time, median/worst  sync, worst  CPU s a query: stations  boat  commands  MB a query: down  lost  ashore  busiest/mean  peak MiB: station  boat")
	for number, name := range []string{"same", "different"} {
		if err := b.runOneHerd(ctx, number, name); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) runOneHerd(ctx context.Context, number int, name string) (err error) {
	var afloat group
	defer func() { err = errors.Join(err, afloat.close(b.logs, false)) }()
	wave, err := b.begin([]survey.Plan{{Edits: smallEdits, Corrections: b.Corrections}})
	if err != nil {
		return err
	}
	boats, err := b.musterHerd(ctx, &afloat, number)
	if err != nil {
		return err
	}
	if _, err := b.shore.Fleet[0].Commit(ctx, wave.Scripts[0].Text(0, wave.Scripts[0].Lines())); err != nil {
		return err
	}
	root, err := b.quiet(ctx)
	if err != nil {
		return err
	}

	log.Printf("herd of %s queries: go", name)
	meter, commands := startMeter(&b.shore), fleet.CommandsCPU()
	digests := make([]uint64, len(boats))
	var calls errgroup.Group
	for i, t := range boats {
		calls.Go(func() (err error) {
			digests[i], err = b.herdCall(ctx, t, root)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	printHerd(name, boats, meter.read(), (fleet.CommandsCPU() - commands).Seconds())
	if err := checkHerd(ctx, wave, root, boats, digests); err != nil {
		return err
	}
	return b.end(ctx, wave)
}

// musterHerd enrols the boats and gives each its query.
func (b *bench) musterHerd(ctx context.Context, afloat *group, number int) ([]*boat, error) {
	boats := make([]*boat, b.Herd)
	for i := range boats {
		link := b.boatLink(b.RTT.spread(i, b.Herd))
		if err := b.add(afloat, b.scratch, fleet.Boat, number*b.Herd+i, link); err != nil {
			return nil, err
		}
		query, err := b.world.Query(b.shapeOf(number*i), uint64(number*(i+1)), b.Results)
		if err != nil {
			return nil, err
		}
		boats[i] = &boat{Peer: afloat.Fleet[i], call: &call{}, machine: afloat.machines[i], query: query}
	}
	return boats, afloat.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) error {
		return p.Enrol(ctx, b.shore.Fleet[0], b.shore.Fleet[i%b.Stations].Addr())
	})
}

// herdCall is the part on the clock. It keeps only a digest of the answer.
func (b *bench) herdCall(ctx context.Context, t *boat, root string) (uint64, error) {
	usage, traffic, start := t.Peer.Usage(), t.machine.Traffic(), time.Now()
	synced, err := t.Do(ctx, b.syncArgs(t.query)...)
	if err != nil {
		return 0, err
	}
	if t.SyncSeconds = time.Since(start).Seconds(); synced.Root != root || !synced.Fresh {
		return 0, fmt.Errorf("%s got root %s (fresh: %v), not a fresh %s", t.Name(), synced.Root, synced.Fresh, root)
	}
	digest := xxh3.New()
	err = t.Query(ctx, root, t.query, digest)
	t.Seconds, t.call.Usage, t.Link = time.Since(start).Seconds(), t.Peer.Usage().Since(usage), t.machine.Traffic().Since(traffic)
	return digest.Sum64(), err
}

// checkHerd has the model check an answer with each boat's digest.
func checkHerd(ctx context.Context, wave *oracle.Wave, root string, boats []*boat, digests []uint64) error {
	var checks errgroup.Group
	checks.SetLimit(8)
	for i, t := range boats {
		if i > 0 && digests[i] == digests[0] && slices.Equal(t.query.Args(), boats[0].query.Args()) {
			continue
		}
		checks.Go(func() error {
			in, out := io.Pipe()
			defer in.Close()
			go func() { out.CloseWithError(t.Query(ctx, root, t.query, out)) }()
			digest := xxh3.New()
			if _, err := wave.Check(wave.All(), t.query, io.TeeReader(in, digest)); err != nil {
				return fmt.Errorf("%s: %w", t.Name(), err)
			}
			if digest.Sum64() != digests[i] {
				return fmt.Errorf("%s gave a wrong answer on the clock, and a right one afterwards", t.Name())
			}
			return nil
		})
	}
	return checks.Wait()
}

func printHerd(name string, boats []*boat, stations []stationReport, commands float64) {
	var times []float64
	var afloat, ashore fleet.Usage
	var syncing float64
	var down, arrived, sent, busiest int64
	for _, t := range boats {
		times, syncing, down = append(times, t.Seconds), max(syncing, t.SyncSeconds), down+t.Link.Down.SentBytes
		arrived += t.Link.Down.Bytes
		afloat.Add(t.call.Usage)
	}
	var each []int64
	for _, s := range stations {
		each = append(each, s.SentBytes/1e6)
		sent, busiest = sent+s.SentBytes, max(busiest, s.SentBytes)
		ashore.Add(s.Usage)
	}
	log.Printf("MB sent by each station: %d", each)
	slices.Sort(times)
	n := float64(len(boats))
	fmt.Printf("%-10s %11.1f / %4.1f %12.1f %24.2f %5.2f %9.2f %17.1f %5.1f %7.1f %13.2f %18d %5d\n", name,
		times[len(times)/2], times[len(times)-1], syncing, ashore.CPU/n, afloat.CPU/n, commands/n,
		float64(arrived)/n/1e6, float64(down-arrived)/n/1e6, float64(sent-down)/n/1e6, float64(busiest)*float64(len(stations))/float64(sent),
		ashore.PeakMemory>>20, afloat.PeakMemory>>20)
}
