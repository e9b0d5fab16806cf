//go:build linux

package scale

import (
	"context"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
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
	logged         int64
}

func (m *machine) read(ctx context.Context) (r reading) {
	r.machine = fleet.ReadMachineCPU()
	for _, p := range m.peers {
		up, down := p.link.traffic()
		r.pids, r.peers, r.sent, r.received = append(r.pids, p.PID), append(r.peers, p.Usage()), r.sent+up, r.received+down
	}
	if m.Station {
		r.metrics = m.peers[0].Scrape(ctx)
		r.sent, r.received = int64(r.metrics["sent_bytes_total"]), int64(r.metrics["received_bytes_total"])
		if info, err := os.Stat(m.peers[0].LogPath()); err == nil {
			r.logged = info.Size()
		}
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
var keptMetric = regexp.MustCompile(`^(request|round_stage_seconds_(sum|count)|round_(edits|failures)|custody_fetched|rebuilds|store_read_bytes).*`)

// A gauge is how far behind a station was at some time.
type gauge struct {
	At    int64   `json:"at"`              // in Unix seconds
	Lag   float64 `json:"lag_s,omitempty"` // of the checkpoint
	Inbox float64 `json:"inbox,omitempty"` // runs that are not settled
}

// watch reads a station's gauges until it is stopped. They go into the row of the step that is running.
func (m *machine) watch(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for m.Station && cli.Sleep(ctx, m.Every/12) {
			metrics := m.peers[0].Scrape(ctx)
			if g := (gauge{time.Now().Unix(), math.Ceil(metrics["checkpoint_lag_seconds"]), metrics["inbox_runs"]}); g.Lag+g.Inbox > 0 {
				m.mu.Lock()
				m.gauges = append(m.gauges, g)
				m.mu.Unlock()
			}
		}
	}()
	return stop
}

// postUsage records what the peers have used since an earlier reading.
func (m *machine) postUsage(ctx context.Context, name string, before reading) {
	now := m.read(ctx)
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
	row.Gauges, m.gauges = m.gauges, nil
	m.mu.Unlock()
	if m.Station {
		row.Disk, row.Segments = int64(now.metrics["disk_bytes"]), int64(now.metrics["custody_segments"])
		_, row.HasLag = now.metrics["checkpoint_lag_seconds"]
		row.Counters, row.Warnings = map[string]float64{}, warnings(m.peers[0].LogPath(), before.logged)
		for name, value := range now.metrics {
			if rise := math.Round(100*(value-before.metrics[name])) / 100; rise > 0 && keptMetric.MatchString(name) {
				row.Counters[strings.NewReplacer("_total", "", `{method="`, " ", `{stage="`, " ", `"}`, "").Replace(name)] = rise
			}
		}
	}
	m.post(usageTopic, name+" "+strconv.Itoa(m.Index), row)
}

var warning = regexp.MustCompile(`level=(?:WARN|ERROR) msg="([^"]*)"`)

// warnings counts each kind in a log, from an offset on.
func warnings(path string, offset int64) map[string]int {
	text, _ := os.ReadFile(path) // no log, no warnings
	counts := map[string]int{}
	for _, match := range warning.FindAllSubmatch(text[min(offset, int64(len(text))):], -1) {
		counts[string(match[1])]++
	}
	return counts
}
