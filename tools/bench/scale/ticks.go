//go:build linux

package scale

import (
	"context"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/tools/internal/cli"
)

// A tick says what a machine did since the last one. All but tickEnd are percentages of that time.
type tick [tickColumns]int

const (
	tickEnd     = iota // milliseconds from the start of the step
	tickPeers          // CPU of the serving processes
	tickKernel         // interrupts, which are mostly packets
	tickDriver         // this program
	tickOthers         // all other processes: the commands, and whatever carries the test's network
	tickStolen         // by the host
	tickDisk           // idle, with a process waiting for the disk
	tickStalled        // some process was waiting for the disk, idle or not
	tickLink           // the fullest link was busy, in its fuller direction
	tickColumns
)

// mostTicks bounds a machine's row. A long step has longer ticks.
const mostTicks = 240

// A sample is the running totals that ticks are made from, in seconds.
type sample struct {
	at                     time.Time
	cpu                    procfs.CPUStat
	peers, driver, stalled float64
	links                  []float64 // for which each was busy, each way
}

// sample has zeros for what the kernel doesn't tell.
func (m *machine) sample(proc procfs.FS, pids []int) sample {
	stat, _ := proc.Stat()
	s := sample{at: time.Now(), cpu: stat.CPUTotal, driver: processCPU(proc, os.Getpid())}
	if pressure, err := proc.PSIStatsForResource("io"); err == nil && pressure.Some != nil {
		s.stalled = float64(pressure.Some.Total) / 1e6
	}
	for i, p := range m.peers {
		up, down := p.link.traffic()
		s.peers, s.links = s.peers+processCPU(proc, pids[i]), append(s.links, linkSeconds(float64(up), m.Up), linkSeconds(float64(down), m.Down))
	}
	if m.Station {
		devices, _ := proc.NetDev()
		delete(devices, "lo")
		for _, d := range devices { // a tunnel's bytes are on two of them
			s.links[0], s.links[1] = max(s.links[0], linkSeconds(float64(d.TxBytes), m.Shore)), max(s.links[1], linkSeconds(float64(d.RxBytes), m.Shore))
		}
	}
	return s
}

func linkSeconds(bytes, mbit float64) float64 { return 8 * bytes / megabyte / mbit }

func processCPU(proc procfs.FS, pid int) float64 {
	p, err := proc.Proc(pid)
	if err != nil {
		return 0
	}
	stat, _ := p.Stat() // it has just ended
	return stat.CPUTime()
}

func (s sample) since(earlier sample, start time.Time) (t tick) {
	now, then, wall := s.cpu, earlier.cpu, s.at.Sub(earlier.at).Seconds()
	running := now.User + now.Nice + now.System - then.User - then.Nice - then.System
	kernel, stolen, disk := now.IRQ+now.SoftIRQ-then.IRQ-then.SoftIRQ, now.Steal-then.Steal, max(0, now.Iowait-then.Iowait)
	cores := running + kernel + stolen + disk + max(0, now.Idle-then.Idle)
	peers := max(0, min(s.peers-earlier.peers, running))
	driver := min(s.driver-earlier.driver, running-peers)
	percent := func(part, of float64) int { return int(math.Round(100 * max(0, min(1, part/max(of, 1e-3))))) }
	t = tick{
		tickEnd: int(s.at.Sub(start).Milliseconds()), tickPeers: percent(peers, cores), tickKernel: percent(kernel, cores), tickDriver: percent(driver, cores),
		tickOthers: percent(running-peers-driver, cores), tickStolen: percent(stolen, cores), tickDisk: percent(disk, cores), tickStalled: percent(s.stalled-earlier.stalled, wall),
	}
	for i, busy := range s.links {
		t[tickLink] = max(t[tickLink], percent(busy-earlier.links[i], wall))
	}
	return t
}

// readTicks samples the machine each second until ctx ends, and leaves the ticks for the step's row.
func (m *machine) readTicks(ctx context.Context, s step) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	samples := []sample{m.sample(proc, s.before.pids)}
	for going := true; going; samples = append(samples, m.sample(proc, s.before.pids)) {
		going = cli.Sleep(ctx, max(m.Every/60, 100*time.Millisecond))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	last, stride := len(samples)-1, len(samples)/mostTicks+1
	if late := samples[0].at.Sub(s.start); late > time.Second { // as after a loss of power
		m.ticks = append(m.ticks, tick{tickEnd: -int(late.Milliseconds())})
	}
	for i := 0; i < last; i += stride {
		m.ticks = append(m.ticks, samples[min(i+stride, last)].since(samples[i], s.start))
	}
}

// eachTick calls f with the ticks of a row, and the seconds from the step's start that each covers.
// A tick with a negative end only says when sampling began.
func (u *usageRow) eachTick(f func(t tick, from, to float64)) {
	from := 0.0
	for _, t := range u.Ticks {
		to := math.Abs(float64(t[tickEnd])) / 1000
		if t[tickEnd] > 0 {
			f(t, from, to)
		}
		from = to
	}
}

func (t tick) busy() int {
	return t[tickPeers] + t[tickKernel] + t[tickDriver] + t[tickOthers] + t[tickStolen]
}

// A speed is how long a machine took for the same small piece of work.
type speed struct {
	Machine int     `json:"machine"`
	Cores   int     `json:"cores"`
	Loop    float64 `json:"loop_ms"`
}

// calibrate sorts and hashes, as a builder does, and returns the milliseconds of the best of five tries.
func calibrate() float64 {
	best, keys, text := time.Hour, make([]uint64, 1<<18), make([]byte, 4<<20)
	for range 5 {
		began, random := time.Now(), rand.New(rand.NewPCG(1, 1))
		for i := range keys {
			keys[i] = random.Uint64()
		}
		slices.Sort(keys)
		text[0] = sha256.Sum256(text)[0]
		best = min(best, time.Since(began))
	}
	return float64(best.Microseconds()) / 1000
}
