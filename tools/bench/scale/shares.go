//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// A share is seconds of some machines' time, by what they were spent on.
type share struct {
	all     float64
	columns [tickColumns]float64 // tickLink has only the time in which the core was idle
	link    float64              // and this has all
	waiting map[string]float64
}

// add divides a tick up. Idle time counts as sending while the link is busy, and otherwise as waiting.
func (s *share) add(t tick, seconds float64, awaited string) {
	idle := max(0, 100-t.busy()-t[tickDisk])
	s.all, s.link = s.all+seconds, s.link+seconds*float64(t[tickLink])/100
	t[tickLink] = min(t[tickLink], idle)
	for column, percent := range t {
		s.columns[column] += seconds * float64(percent) / 100
	}
	if s.waiting == nil {
		s.waiting = map[string]float64{}
	}
	s.waiting[awaited] += seconds * float64(idle-t[tickLink]) / 100
}

// A cover is the tenths of a second in which something was going on.
type cover map[int]bool

func (c cover) add(from, to float64) {
	for tenth := int(10 * from); tenth <= int(10*to); tenth++ {
		c[tenth] = true
	}
}

func (c cover) has(at float64) bool { return c[int(10*at)] }

// stationWaits returns a function that says what a station had to wait for at some time.
func (a *account) stationWaits() func(machine int, at float64) string {
	own, building, offered := map[int][]job{}, cover{}, cover{}
	for _, j := range a.jobs {
		own[j.machine] = append(own[j.machine], j)
		building.add(j.start, j.end)
	}
	for _, p := range a.calls {
		if p.Commit != "" {
			offered.add(p.ends[stageUpload], min(p.end, p.ends[stageSeal]))
		}
	}
	return func(machine int, at float64) string {
		for _, j := range own[machine] {
			switch {
			case at < j.start || at > j.end:
			case at < j.fetched:
				return "old segments"
			case at < j.pulled:
				return "rows"
			default:
				return "reads and writes within a build"
			}
		}
		if building.has(at) {
			return "other stations' jobs"
		} else if offered.has(at) {
			return "the leads, or jobs that never ended"
		}
		return "boats"
	}
}

// shares divides the machines' time until some moment. A machine with boats counts only while one has a call under way.
func (a *account) shares(until float64) (stations, sequencer, partner, boats share) {
	waits, calls := a.stationWaits(), map[int][]passage{}
	for _, p := range a.calls {
		calls[p.machine] = append(calls[p.machine], p)
	}
	for machine, u := range a.rows {
		u.eachTick(func(t tick, from, to float64) {
			if to = min(to, until); to <= from {
				return
			}
			// A tick is read in tenths, as a stage may be shorter.
			for at, part := from+(to-from)/20, (to-from)/10; at < to; at += part {
				if !u.Station {
					if i := slices.IndexFunc(calls[machine], func(p passage) bool { return p.start <= at && at <= p.end }); i >= 0 {
						boats.add(t, part, stageNames[slices.IndexFunc(calls[machine][i].ends[:], func(end float64) bool { return end >= at })])
					} else if a.calls[0].Kind == kindLoad && t[tickPeers] > 10 { // it is importing
						boats.add(t, part, "an import's input")
					}
					continue
				}
				awaited := waits(machine, at)
				if stations.add(t, part, awaited); machine == a.sequencer {
					sequencer.add(t, part, awaited)
				} else if machine == a.partner {
					partner.add(t, part, awaited)
				}
			}
		})
	}
	return stations, sequencer, partner, boats
}

func (a *account) printShares(w io.Writer) {
	until := quantile(each(a.calls, func(p passage) float64 { return p.end }), 90)
	heading(w, fmt.Sprintf("**The machines' time** until 90%% of the calls had ended, at %.1f s, in percent. Sending is idle time with a busy link. The figures in brackets count busy time too.", until),
		"Machines", "Tidewater", "Interrupts", "The test's driver; other processes", "Stolen", "Sending", "On disk", "Waiting", "For")
	stations, sequencer, partner, boats := a.shares(until)
	for i, s := range []share{stations, sequencer, partner, boats} {
		if s.all == 0 {
			continue
		}
		percent := func(seconds float64) string { return fmt.Sprintf("%.0f", 100*seconds/s.all) }
		var waiting float64
		var awaited string
		for _, what := range slices.SortedFunc(maps.Keys(s.waiting), func(x, y string) int { return cmp.Compare(s.waiting[y], s.waiting[x]) }) {
			if waiting += s.waiting[what]; percent(s.waiting[what]) != "0" {
				awaited += "; " + what + " " + percent(s.waiting[what])
			}
		}
		c := s.columns
		tableRow(w, []string{"Stations", "The sequencer", "The partner", "Boats, in a call"}[i], percent(c[tickPeers]), percent(c[tickKernel]), percent(c[tickDriver])+"; "+percent(c[tickOthers]),
			percent(c[tickStolen]), percent(c[tickLink])+" ("+percent(s.link)+")", percent(c[tickDisk])+" ("+percent(c[tickStalled])+")", percent(waiting), awaited[min(2, len(awaited)):])
	}
}

// busy returns the percentage of some stretch in which a machine's cores were in use.
func (a *account) busy(machine int, start, end float64) float64 {
	var busy, all float64
	if u := a.rows[machine]; u != nil {
		u.eachTick(func(t tick, from, to float64) {
			overlap := max(0, min(to, end)-max(from, start))
			busy, all = busy+overlap*float64(t.busy()), all+overlap
		})
	}
	return busy / cmp.Or(all, 1)
}
