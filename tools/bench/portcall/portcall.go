//go:build linux

// Package portcall is the port-call benchmark: real peers, each in its own network
// namespace, over emulated packet links, with every answer checked. See README.md.
package portcall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/slow"
	"tidewater/tools/internal/survey"
)

// A bench is one run of the benchmark.
type bench struct {
	*options
	world    *survey.World
	ledger   *oracle.Ledger
	network  netem.Network
	shore    group
	history  history
	disks    []*slow.Disk // of the stations, if a fault needs them
	killed   *fleet.Peer  // the station that is down on purpose
	scratch  string       // holds the boats, their answers and a built binary; never kept
	report   report
	profiler profiler
}

// Run runs the benchmark with the given flags.
func Run(ctx context.Context, args []string) error {
	o, err := parseOptions(args)
	if err != nil {
		return err
	}
	if _, err := exec.LookPath("zstd"); err != nil {
		return fmt.Errorf("the link floor is defined by zstd -3, so install zstd: %w", err)
	}
	builds := []*options{o}
	if o.beside != "" {
		builds = append(builds, o.besideOptions())
	}
	digests := make([]*digest, len(builds))
	for i, build := range builds {
		digests[i] = &digest{name: filepath.Base(cmp.Or(build.binary, "this"))}
	}
	for run := range o.repeat {
		for i, build := range slices.Backward(builds) {
			if err := measure(ctx, build.ofRun(run), digests[i]); err != nil {
				return fmt.Errorf("%s: %w", digests[i].name, err)
			}
		}
	}
	if o.json == "-" || o.Herd > 0 || o.Moored > 0 {
		return nil
	}
	return printDigests(os.Stdout, digests)
}

// measure makes one run of one build.
func measure(ctx context.Context, o *options, d *digest) error {
	setup := fleet.Setup{Config: o.Config, Binary: o.binary, Parent: o.dir} // on the same disk as the stations
	return setup.Run(ctx, "portcall", func(rig *fleet.Rig) error {
		o.binary = rig.Binary
		b := &bench{options: o, world: rig.World, ledger: oracle.NewLedger(rig.World), scratch: rig.Dir, report: report{Options: o}}
		if o.cpuProfile != "" {
			b.profiler = profiler{shore: &b.shore, scratch: rig.Dir}
		}
		err := b.run(ctx)
		if err == nil && len(b.report.Calls) > 0 {
			d.add(&b.report)
		}
		return err
	})
}

func (b *bench) run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, b.shore.close(b.logs, b.dir != "")) }()
	if err := b.openShore(ctx); err != nil {
		return errors.Join(err, b.shore.Crashes())
	}
	if err = b.runCalls(ctx); err == nil && b.verify {
		log.Print("verifying every copy")
		_, err = b.shore.Fleet[0].Do(ctx, "verify", "--all-copies")
	}
	if err != nil {
		err = errors.Join(err, b.shore.Crashes())
	}
	if ctx.Err() != nil || len(b.report.Calls) == 0 {
		return err
	}
	return errors.Join(err, b.report.write(b.json))
}

func (b *bench) runCalls(ctx context.Context) error {
	if b.Herd > 0 {
		return b.runHerd(ctx)
	}
	if b.Moored > 0 {
		return b.runMoored(ctx)
	}
	if b.Sustain > 0 {
		return b.sustain(ctx)
	}
	for wave := range b.WarmUp + b.Waves*max(len(b.Faults), 1) {
		if wave == b.WarmUp {
			b.report.Waves, b.report.Calls = nil, nil
		}
		if err := b.runWave(ctx, wave); err != nil {
			return err
		}
	}
	return b.profiler.write(ctx, b.cpuProfile)
}

// A group is peers and the machine of each.
type group struct {
	fleet.Fleet
	machines []*netem.Machine
}

const peerPort = 7400

// add gives a new peer a machine. Its address depends on its role and number alone, so the
// stations of a reused folder are where their roster says.
func (b *bench) add(g *group, dir, role string, number int, link netem.Link) error {
	addr := [4]byte{10, 1, byte(number / 250), byte(number%250 + 1)}
	if role == fleet.Boat {
		addr[1] = 2
	}
	m, err := b.network.AddMachine(netip.AddrFrom4(addr), link)
	if err != nil {
		return err
	}
	p := &fleet.Peer{
		Binary: b.binary, Dir: filepath.Join(dir, role+"-"+strconv.Itoa(number)), Role: role, Manual: role == fleet.Boat,
		Listen: netip.AddrPortFrom(m.Addr, peerPort).String(), Timeout: b.timeout, Within: m.Do,
	}
	if role == fleet.Station {
		b.equip(p, number)
	}
	if b.Procs > 0 {
		p.Env = []string{"GOMAXPROCS=" + strconv.Itoa(b.Procs)}
	}
	g.Fleet, g.machines = append(g.Fleet, p), append(g.machines, m)
	return nil
}

// close ends the processes and the machines, and deletes the folders unless they are kept.
func (g *group) close(logs string, keep bool) error {
	end := g.Kill
	if keep {
		end = g.Stop
	}
	errs := []error{end()}
	for i, p := range g.Fleet {
		errs = append(errs, g.machines[i].Close())
		if logs != "" && p.PID != 0 {
			errs = append(errs, copyInto(logs, p.LogPath()))
		}
		if !keep {
			errs = append(errs, os.RemoveAll(p.Dir))
		}
	}
	return errors.Join(errs...)
}

func copyInto(dir, file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, filepath.Base(file)), text, 0o644)
}
