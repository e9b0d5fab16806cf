//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/slow"
)

// A rig is a local fleet under traffic, with the means to break it.
//
// Its methods don't return errors. The first one cancels the run, and record reports it.
type rig struct {
	options
	ctx   context.Context
	abort context.CancelCauseFunc
	rng   *rand.Rand
	// spare draws the extra faults, so that adding one leaves a seed's other faults as they were.
	spare   *rand.Rand
	history *history.Writer
	traffic *traffic.Traffic
	network network
	subnet  [2]byte
	empty   string // the atlas's first root

	// Only the goroutine that runs the rounds changes these.
	machines []*machine // the first holds the atlas key, and is never lost
	made     int
	liar     *liar // if the profile has one
	// fragile is true from the loss of a station's data until all has its copies again.
	fragile bool
	flipped bool
	// upgraded is true once no peer runs the older build.
	upgraded bool
}

// A machine is a peer with its own address and, given root, its own network and file system.
type machine struct {
	name, id, token string
	addr            netip.Addr
	server          *fleet.Peer
	client          *traffic.Peer
	disk            disk
	flushes         slow.Disk // of the serving process, in a run that slows a disk
	port            *netem.Machine
	dialsOnly       bool // it is behind NAT
	losses, turned  int
	peak            int // MiB
	backup          string
}

func newRig(ctx context.Context, o options, w *history.Writer) *rig {
	r := &rig{options: o, rng: rand.New(rand.NewPCG(o.seed, 1)), history: w, traffic: o.traffic(w)}
	r.spare = rand.New(rand.NewPCG(o.seed, 2))
	r.ctx, r.abort = context.WithCancelCause(ctx)
	r.traffic.Forgetful = o.seed%4 == 0
	if o.isLarge() {
		r.traffic.Forgetful, r.traffic.Surveyed = true, o.records
	}
	// Runs side by side on loopback must not meet.
	r.subnet = [2]byte{byte(1 + os.Getpid()>>8%250), byte(os.Getpid())}
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.abort(err)
	}
}

// record runs the fleet from founding to finish.
func (r *rig) record() error {
	defer r.close()
	if r.found(); r.hasLiar() && r.ctx.Err() == nil {
		r.setLiarApart()
	}
	for _, m := range r.machines {
		if r.liar == nil || m != r.liar.caller {
			r.traffic.Drive(m.client)
		}
	}
	if r.older != "" && r.ctx.Err() == nil {
		r.newBlow("upgrade", nil).upgrade()
	}
	if r.isLarge() {
		r.playLarge()
	} else if r.liar != nil {
		r.playLies()
	} else {
		r.play()
	}
	r.traffic.Stop()
	r.noteDeaths()
	if r.ctx.Err() == nil && r.traffic.Deliver() {
		r.traffic.Finish()
		r.noteDeaths()
		if r.ctx.Err() == nil && r.profile == "small" && r.trials > 0 && r.allowed("total-loss", false) && (r.only != "" || r.seed%11%3 == 0) {
			r.newBlow("total-loss", nil).totalLoss()
		}
	}
	return context.Cause(r.ctx)
}

func (r *rig) volumes() string { return filepath.Join(r.dir, "volumes") }

// segmentBits is low, so that few records make many segments. Some seeds
// have the fewest bits at which boats' queries come in parcels.
func (r *rig) segmentBits() int {
	if r.seed >= 7000 && (r.seed-7000)%3 == 0 {
		return 8
	}
	return int(4 + r.seed%3)
}

// retention is that of a run in which old roots are collected. A large commit's parent must outlast the making of it.
func (r *rig) retention() time.Duration {
	if r.isLarge() {
		return 40 * time.Second
	}
	return 3 * time.Second
}

func (r *rig) found() {
	r.must(os.Mkdir(r.volumes(), 0o755))
	if !r.plain {
		if !r.isLarge() {
			r.must(unix.Mount("tmpfs", r.volumes(), "tmpfs", 0, ""))
		}
		r.must(resetVolatile())
		r.network.SetDistance(r.network.roundTrip)
	}
	founder := r.newMachine(fleet.Station, "site0")
	args := []string{"init"}
	if !r.isLarge() {
		args = append(args, fmt.Sprint("--segment-bits=", r.segmentBits()))
	}
	_, err := founder.server.Do(r.ctx, args...)
	r.must(err)
	r.launch(founder)
	founder.id = r.traffic.Try(founder.client, traffic.Patient, "status", "--json").Report().Peer
	r.empty = r.traffic.Survey(founder.client, "the atlas is new")
	for i := 1; i < r.stations+r.boats && r.ctx.Err() == nil; i++ {
		if i < r.stations {
			r.enrol(fleet.Station, fmt.Sprint("site", i%3))
		} else {
			r.enrol(fleet.Boat, "")
		}
	}
}

func (r *rig) newMachine(role, site string) *machine {
	r.made++
	m := &machine{name: fmt.Sprint(role, r.made), addr: netip.AddrFrom4([4]byte{127, r.subnet[0], r.subnet[1], byte(r.made)})}
	m.disk = disk{mount: filepath.Join(r.volumes(), m.name), own: !r.plain}
	r.must(m.disk.create())
	// The log is named after the folder, and must not share the folder's faults.
	folder := filepath.Join(r.dir, m.name)
	r.must(os.Symlink(m.disk.folder(), folder))
	m.server = &fleet.Peer{Binary: r.binary, Dir: folder, Role: role, Site: site, Manual: role == fleet.Boat && (r.made%3 != 0 || r.isLarge()), Timeout: traffic.Patient}
	if !r.plain {
		m.addr = netip.AddrFrom4([4]byte{10, 0, 0, byte(r.made)})
		m.dialsOnly = role == fleet.Boat && r.made%4 == 0
		port, err := r.network.AddMachine(m.addr, netem.Link{NAT: m.dialsOnly})
		if r.must(err); err == nil {
			m.port, m.server.Within = port, port.Do
		}
	}
	if !r.isLarge() && slices.ContainsFunc(r.slowFaultsOfSeed(), func(s scenario) bool { return s.name == slowDisk }) {
		m.server.OnDisk = m.flushes.Start
	}
	m.server.Listen = m.addr.String() + ":7400"
	// Ten peers that each assume the whole machine would spend it on idle threads.
	m.server.Env = []string{"GOMAXPROCS=2", m.server.OwnCache()}
	if r.clocks {
		r.must(m.setClock(0))
		m.server.Env = append(m.server.Env, clockVariable+"="+m.clockFile())
	}
	if r.traffic.Forgetful {
		m.server.Retention = r.retention()
	}
	m.client = &traffic.Peer{Dir: folder, Addr: m.server.Listen, Station: role == fleet.Station, Within: m.server.Within, Env: m.server.Env}
	if r.older != "" && !r.upgraded {
		m.server.Binary = r.older
		m.client.UseOlder(r.older)
	}
	if r.hasLiar() && r.made == r.liarsPlace() {
		r.cast(m)
	}
	return m
}

// enrol adds a new member.
func (r *rig) enrol(role, site string) *machine {
	m := r.newMachine(role, site)
	r.join(m)
	return m
}

func (r *rig) join(m *machine) {
	founder := r.machines[0].server
	invite, err := founder.Do(r.ctx, "invite", "--role", m.server.Role)
	r.must(err)
	joined, err := m.server.Do(r.ctx, "join", invite.Token, "--peer", founder.Addr())
	r.must(err)
	m.id, m.token = joined.Peer, invite.Token
	r.launch(m)
}

func (r *rig) launch(m *machine) {
	r.machines = append(r.machines, m)
	r.start(m)
	r.traffic.Add(m.client)
}

// start serves a folder, and lets its client make calls.
func (r *rig) start(m *machine) {
	m.client.Close() // a command may have the folder open
	ctx, cancel := context.WithTimeout(r.ctx, traffic.Patient)
	defer cancel()
	if err := m.server.Serve(ctx); err != nil && r.ctx.Err() == nil {
		r.history.Note(history.Trouble, "%s would not start: %v", m.name, err)
		r.abort(err)
	}
	m.open()
}

func (m *machine) open() { m.client.Open(fmt.Sprint(m.name, "#", m.losses)) }

// crash kills a peer and the commands that run on it.
func (r *rig) crash(m *machine) {
	r.noteDeath(m)
	r.must(m.server.Kill())
	m.client.Close()
}

func (r *rig) noteDeath(m *machine) (died bool) {
	if died = r.ctx.Err() == nil && !m.server.Running(); died {
		r.history.Note(history.Trouble, "%s died by itself:\n%s", m.name, m.server.LastWords())
	} else {
		r.noteMemory(m)
	}
	return died
}

// noteMemory records the most memory that a peer's process has used, whenever that has grown.
func (r *rig) noteMemory(m *machine) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.server.PID)) // a death is noted next time
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var kib int
	if fmt.Sscan(peak, &kib); kib>>10 > m.peak {
		m.peak = kib >> 10
		r.history.Note(history.Memory, "%s %d", m.name, m.peak)
	}
}

// noteDeaths records the peers that died between faults, and starts them again.
func (r *rig) noteDeaths() {
	for _, m := range r.machines {
		if r.noteDeath(m) {
			r.start(m)
		}
	}
}

// discard ends a machine for good.
func (r *rig) discard(m *machine) {
	r.traffic.Remove(m.client)
	m.server.Kill() // if this fails, it still dies with the checker
	r.countReplays(m)
	r.machines = slices.DeleteFunc(r.machines, func(other *machine) bool { return other == m })
	r.dismantle(m)
}

func (r *rig) dismantle(m *machine) {
	if m.port != nil {
		m.port.Close()
	}
	m.disk.discard()
	os.Remove(m.server.Dir)
}

func (r *rig) close() {
	if r.liar != nil {
		r.discard(r.liar.machine)
	}
	for len(r.machines) > 0 {
		r.discard(r.machines[0])
	}
	if !r.plain {
		unix.Unmount(r.volumes(), unix.MNT_DETACH) // or it ends with the namespace
	}
	os.RemoveAll(r.volumes())
}

func (r *rig) sleep(d time.Duration) {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
}

// A network applies the faults in force to every packet.
type network struct {
	netem.Network
	mu    sync.Mutex // held to change rules
	rules atomic.Pointer[[]*rule]
}

// A rule returns the delay of a packet. A packet that is lost is delayed for ever.
type rule func(from, to netip.Addr) time.Duration

const lost = 1000 * time.Hour

func (n *network) inForce() []*rule {
	if rules := n.rules.Load(); rules != nil {
		return *rules
	}
	return nil
}

func (n *network) roundTrip(from, to netip.Addr) time.Duration {
	delay := time.Millisecond
	for _, r := range n.inForce() {
		delay += (*r)(from, to)
	}
	return 2 * delay
}

func (n *network) impose(r rule) (lift func()) {
	change := func(f func([]*rule) []*rule) {
		n.mu.Lock()
		defer n.mu.Unlock()
		rules := f(slices.Clone(n.inForce()))
		n.rules.Store(&rules)
	}
	change(func(rules []*rule) []*rule { return append(rules, &r) })
	return func() {
		change(func(rules []*rule) []*rule { return slices.DeleteFunc(rules, func(x *rule) bool { return x == &r }) })
	}
}
