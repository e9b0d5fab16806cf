//go:build linux

package scale

import (
	"context"
	"log"
	"math"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

// A reading is a machine's counters.
type reading struct {
	pids           []int
	peers          []fleet.Usage
	machine        fleet.MachineCPU
	sent, received int64
	metrics        map[string]float64
}

func (m *machine) read(ctx context.Context) (r reading) {
	r.machine = fleet.ReadMachineCPU()
	for _, p := range m.peers {
		up, down := p.link.traffic()
		r.pids, r.peers, r.sent, r.received = append(r.pids, p.PID), append(r.peers, p.Usage()), r.sent+up, r.received+down
	}
	if m.Station {
		if r.metrics = m.peers[0].Scrape(ctx); len(r.metrics) == 0 {
			r.metrics = m.peers[0].Scrape(ctx)
		}
		r.sent, r.received = int64(r.metrics["sent_bytes_total"]), int64(r.metrics["received_bytes_total"])
	}
	return r
}

func (m *machine) startMeter(ctx context.Context) reading {
	for _, p := range m.peers {
		p.ResetPeak()
	}
	return m.read(ctx)
}

// The metrics whose rise a station's row keeps: where its time went, and what failed.
var keptMetric = regexp.MustCompile(`^(request|round_stage_seconds_(sum|count)|round_(edits|failures)|custody_(fetched|copied|compared|sealed|served)|shipped|rebuilds|replays|store_read_bytes).*`)

// A gauge is how busy a machine was since the last, and how far behind its station.
type gauge struct {
	At    int64   `json:"at"`              // in Unix seconds
	Busy  float64 `json:"busy"`            // percent of the machine's cores
	Own   float64 `json:"own,omitempty"`   // percent of a core, by the station's process
	Lag   float64 `json:"lag_s,omitempty"` // of the checkpoint
	Inbox float64 `json:"inbox,omitempty"` // runs that are not settled
}

// watch reads gauges during a step that is on the clock, for the step's row, and profiles the station if it is to.
func (m *machine) watch(ctx context.Context, s step, onClock bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	if onClock {
		wg.Go(func() { m.readGauges(ctx) })
		wg.Go(func() { m.readTicks(ctx, s) })
		// The elders have more to do than the rest, and the youngest is slowed.
		if rank := slices.Index(m.layout.Stations, m.place); m.Profiles > 0 && m.leads || rank >= elders && rank < elders+m.Profiles {
			role := map[bool]string{true: "sequencer", false: "station"}[m.leads]
			wg.Go(func() {
				if err := m.peers[0].profile(ctx, role+"-"+strings.ReplaceAll(s.name, "/", "-")); err != nil {
					log.Printf("%s: no profile: %v", s.name, err)
				}
			})
		}
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

func (m *machine) readGauges(ctx context.Context) {
	p := m.peers[0]
	for {
		began, machine, own := time.Now(), fleet.ReadMachineCPU(), p.Usage()
		if !cli.Sleep(ctx, m.Every/12) {
			return
		}
		busy, _ := fleet.ReadMachineCPU().Since(machine)
		g := gauge{At: time.Now().Unix(), Busy: math.Round(100 * busy)}
		if m.Station {
			g.Own = math.Round(100 * max(0, p.Usage().Since(own).CPU) / time.Since(began).Seconds())
			metrics := p.Scrape(ctx)
			g.Lag, g.Inbox = math.Ceil(metrics["checkpoint_lag_seconds"]), metrics["inbox_runs"]
		}
		m.mu.Lock()
		m.gauges = append(m.gauges, g)
		m.mu.Unlock()
	}
}

// profile writes a CPU profile of the station, from now until ctx ends.
func (p *peer) profile(ctx context.Context, name string) error {
	conn, err := net.Dial("tcp", p.Metrics)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := fleet.BeginProfile(conn); err != nil {
		return err
	}
	<-ctx.Done()
	profile, err := fleet.EndProfile(conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	return os.WriteFile(p.files+"-"+name+".pprof", profile, 0o644)
}

// postUsage records what the peers have used since an earlier reading.
func (m *machine) postUsage(ctx context.Context, name string, before reading) {
	now := m.read(ctx)
	restarted := m.Station && now.pids[0] != before.pids[0]
	unmetered := m.Station && (len(now.metrics) == 0 || len(before.metrics) == 0 && !restarted)
	if unmetered {
		before.sent, before.received, before.metrics = now.sent, now.received, now.metrics
	} else if restarted { // and so have its counters
		before.sent, before.received, before.metrics = 0, 0, nil
	}
	busy, _ := now.machine.Since(before.machine)
	row := usageRow{
		Step: name, Machine: m.Index, Station: m.Station, Peers: len(m.peers),
		Busy: busy, Sent: now.sent - before.sent, Received: now.received - before.received,
	}
	for i, used := range now.peers {
		if now.pids[i] == before.pids[i] {
			used = used.Since(before.peers[i])
		}
		row.Add(used)
		row.Resident = max(row.Resident, used.Memory)
	}
	m.mu.Lock()
	row.Gauges, row.Ticks, m.gauges, m.ticks = m.gauges, m.ticks, nil, nil
	m.mu.Unlock()
	if m.Station {
		row.Disk, row.Segments = int64(now.metrics["disk_bytes"]), int64(now.metrics["custody_segments"])
		_, row.HasLag = now.metrics["checkpoint_lag_seconds"]
		row.Counters, row.Witness, row.Attending, row.Unmetered = map[string]float64{}, m.witness, now.metrics["attending_boats"], unmetered
		if !strings.HasSuffix(name, untilRoot) {
			m.readLogInto(&row)
		}
		for name, value := range now.metrics {
			if rise := math.Round(100*(value-before.metrics[name])) / 100; rise > 0 && keptMetric.MatchString(name) {
				row.Counters[strings.NewReplacer("_total", "", `{method="`, " ", `{stage="`, " ", `"}`, "").Replace(name)] = rise
			}
		}
	}
	m.post(usageTopic, name+" "+strconv.Itoa(m.Index), row)
}
