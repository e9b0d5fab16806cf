//go:build linux

package aged

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

const (
	copies = 3 // of each segment
	// A station is quiet when it has made its copies, and then used less than quietShare of a core for quietFor.
	quietShare = 0.1
	quietFor   = 500 * time.Millisecond
)

// A world is the peers in one folder. Each has a machine to itself, whose link counts its bytes.
type world struct {
	*options
	dir      string
	network  netem.Network
	machines map[*fleet.Peer]*netem.Machine
	all      fleet.Fleet
	shore    fleet.Fleet
}

// inWorld calls f with the stations laid out, and ends all peers afterwards. The stations come first, and so have the
// same addresses in every run.
func (o *options) inWorld(dir string, f func(*world) error) (err error) {
	w := &world{options: o, dir: dir, machines: map[*fleet.Peer]*netem.Machine{}}
	defer func() {
		err = errors.Join(err, w.all.Kill())
		for _, m := range w.machines {
			err = errors.Join(err, m.Close())
		}
	}()
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for i := range o.stations {
		p, err := w.add(fmt.Sprint("station-", i), fleet.Station, netem.Link{})
		if err != nil {
			return err
		}
		w.shore = append(w.shore, p)
	}
	if err := f(w); err != nil {
		return errors.Join(err, w.shore.Crashes())
	}
	return nil
}

// add gives a folder, which may exist, a machine. It starts nothing.
func (w *world) add(name, role string, link netem.Link) (*fleet.Peer, error) {
	n := len(w.all)
	m, err := w.network.AddMachine(netip.AddrFrom4([4]byte{10, 1, byte(n / 250), byte(n%250 + 1)}), link)
	if err != nil {
		return nil, err
	}
	p := &fleet.Peer{
		Binary: w.binary, Dir: filepath.Join(w.dir, name), Role: role, Manual: role == fleet.Boat,
		Listen: m.Addr.String() + ":7400", Timeout: w.timeout, Within: m.Do,
	}
	if role == fleet.Station {
		p.Retention = w.retention
	}
	w.all, w.machines[p] = append(w.all, p), m
	return p, nil
}

// joining returns a new peer, and the command with which it joins.
func (w *world) joining(ctx context.Context, name, role string) (*fleet.Peer, []string, error) {
	p, err := w.add(name, role, netem.Link{})
	if err != nil {
		return nil, nil, err
	}
	invite, err := w.shore[0].Do(ctx, "invite", "--role", role)
	return p, []string{"join", invite.Token, "--peer", w.shore[0].Addr()}, err
}

// newBoat returns a member that is not served, and that keeps the given areas.
func (w *world) newBoat(ctx context.Context, name string, keep ...area) (*fleet.Peer, error) {
	p, join, err := w.joining(ctx, name, fleet.Boat)
	if err != nil {
		return nil, err
	}
	commands := [][]string{join, {"sync"}}
	for _, a := range keep {
		commands = append(commands, append([]string{"keep"}, a.filter().Args()...))
	}
	for _, args := range commands {
		if _, err := p.Do(ctx, args...); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// awaitQuiet waits until the stations have made their copies, and then until they have checked them, which only
// their CPU shows.
func (w *world) awaitQuiet(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, w.timeout, fmt.Errorf("the stations are not quiet after %v", w.timeout))
	defer cancel()
	for {
		if _, err := w.shore.AwaitReplicated(ctx, w.timeout); err != nil {
			return err
		}
		before := w.shoreCPU()
		if !cli.Sleep(ctx, quietFor) {
			return context.Cause(ctx)
		}
		if slices.Max(minus(w.shoreCPU(), before)) < quietShare*quietFor.Seconds() {
			return nil
		}
	}
}

// shoreCPU returns each station's CPU seconds.
func (w *world) shoreCPU() []float64 {
	return each(w.shore, func(p *fleet.Peer) float64 { return p.Usage().CPU })
}

// received returns the bytes that each station has received.
func (w *world) received() []float64 {
	return each(w.shore, func(p *fleet.Peer) float64 { return float64(w.machines[p].Traffic().Down.Bytes) })
}

func each[T any](items []T, of func(T) float64) []float64 {
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = of(item)
	}
	return values
}

// minus subtracts earlier readings, which may be fewer, from the first ones.
func minus(now, before []float64) []float64 {
	for i := range before {
		now[i] -= before[i]
	}
	return now[:len(before)]
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
