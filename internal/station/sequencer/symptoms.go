package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
)

// How long a job takes says little about its owner, as it mostly waits for others' rows. So each station measures its
// own processor, disk and link, and the sequencer compares those pulses. Every limit rises with what the others
// report, so a fleet that is slow all over shows no symptom.

const (
	// slowFactor is how many times worse than the others a station must be. Sound machines differ by up to three.
	slowFactor = 4
	// leastSilence is three missed pulses.
	leastSilence = 3 * epoch.PulseInterval
	// A flush that is late by less than leastFlush holds up no call for long. Others' flushes count for flushMemory.
	leastFlush  = time.Second
	flushMemory = 5 * time.Second
	// A link is thin if it carries under thinRate bytes a second while leastBacklog wait. Lost packets leave fewer waiting.
	thinRate     = 400_000
	leastBacklog = 32 << 10
	// Speeds are averaged over about speedPulses. Those within evenSpeeds of the median count as equal to it.
	speedPulses = 20
	evenSpeeds  = 1.2
)

// A pace is what the sequencer knows of how fast a station is.
type pace struct {
	pulsing  bool // it has sent a pulse on this stream
	pulse    epoch.Pulse
	flushed  epoch.Time // when it last told of a flush
	speed    float64    // the mean of its latest pulses
	drag     assembler.Drag
	quickens bool // its link has carried half as much again as in the pulse before

	symptom epoch.Slowness // at the last tick
	thin    bool           // its link was then, whatever else ailed it
	spells
}

func (p *pace) notePulse(now epoch.Time, pulse epoch.Pulse) {
	p.quickens = max(pulse.Sent, pulse.Received)/3 > max(p.pulse.Sent, p.pulse.Received)/2
	if p.pulsing, p.pulse = true, pulse; pulse.Flush > 0 {
		p.flushed = now
	}
	p.speed = cmp.Or(p.speed, float64(pulse.Speed))
	p.speed += (float64(pulse.Speed) - p.speed) / speedPulses
}

// norms are what is usual in the fleet at one tick.
type norms struct {
	silence   time.Duration // the longest that is no symptom
	flush     time.Duration // likewise
	flushers  int           // how many have flushed lately
	speed     uint32        // the least that is no symptom
	meanSpeed float64       // the median of the stations' means
}

// nthLargest counts from 0. There must be more than n stations.
func nthLargest[T cmp.Ordered](stations []*station, n int, of func(*station) T) T {
	values := make([]T, len(stations))
	for i, st := range stations {
		values[i] = of(st)
	}
	slices.Sort(values)
	return values[len(values)-1-n]
}

func (s *Sequencer) normsOf(stations []*station) norms {
	few, half := seatsFor(len(stations)), len(stations)/2
	speed := func(st *station) uint32 { return st.pulse.Speed }
	// The median station may be idle, and busy ones are slower. So a slow one must also stand out from the slowest eighth.
	busy := nthLargest(stations, len(stations)-1-mostAiling(len(stations)), speed)
	n := norms{
		silence:   max(leastSilence, 2*nthLargest(stations, few, func(st *station) time.Duration { return st.gap })),
		flush:     max(leastFlush, slowFactor*nthLargest(stations, few, func(st *station) time.Duration { return st.pulse.Flush })),
		speed:     min(nthLargest(stations, half, speed)/slowFactor, busy/2),
		meanSpeed: nthLargest(stations, half, func(st *station) float64 { return st.speed }),
	}
	for _, st := range stations {
		if st.flushed > 0 && s.now-st.flushed < flushMemory {
			n.flushers++
		}
	}
	return n
}

// noteSymptoms is called at each tick, with the stations that send pulses.
func (s *Sequencer) noteSymptoms(stations []*station) {
	s.usual, s.patience = s.normsOf(stations), patienceWith(stations)
	thin := s.thinLinks(stations)
	for _, st := range stations {
		st.age()
		switch st.thin = thin[st]; {
		case st.quiet > s.usual.silence && st.id != s.self:
			st.symptom = epoch.Silent
			continue // the first pulse after a pause looks slow, and must not seem to have lasted
		case st.pulse.Speed < s.usual.speed:
			st.symptom = epoch.SlowProcessor
		case st.pulse.Flush > s.usual.flush && s.usual.flushers > seatsFor(len(stations)):
			st.symptom = epoch.SlowDisk
		case thin[st]:
			st.symptom = epoch.ThinLink
		default:
			st.symptom = 0
			st.noteSound()
			continue
		}
		st.noteAiling()
	}
}

// thinLinks returns the stations whose links carry little while much waits. A backlog could be the fault of either end.
// It counts against the one that has more of them, or else against the receiver. One with a silent end says nothing.
func (s *Sequencer) thinLinks(stations []*station) map[*station]bool {
	type backlog struct {
		from, to *station
		bytes    int
	}
	var backlogs []backlog
	count := map[*station]int{}
	for _, from := range stations {
		for _, b := range from.pulse.Backlogs {
			if to := s.stations[b.To]; to != nil && to.attached && max(from.quiet, to.quiet) <= s.usual.silence {
				backlogs = append(backlogs, backlog{from, to, int(b.Bytes)})
				count[from]++
				count[to]++
			}
		}
	}
	thin, out, in := map[*station]bool{}, map[*station]int{}, map[*station]int{}
	for _, b := range backlogs {
		if b.to.benched == 0 && (b.from.benched != 0 || count[b.from] > count[b.to]) {
			out[b.from] += b.bytes
			thin[b.from] = thin[b.from] || out[b.from] >= leastBacklog && b.from.pulse.Sent < thinRate
		} else {
			in[b.to] += b.bytes
			thin[b.to] = thin[b.to] || in[b.to] >= leastBacklog && b.to.pulse.Received < thinRate
		}
	}
	if len(stations) > member.SmallFleet {
		excuseFewBacklogs(stations, count, thin)
	}
	if self := s.stations[s.self]; self != nil && s.isChoked(self.pulse) {
		thin[self] = true
	}
	return thin
}

// isChoked reports whether the sequencer's link moves, but slowly, and is late to most stations. Their pulses may not get
// through to say so. It needs no count of bytes, as even a station that is paused has them acknowledged.
func (s *Sequencer) isChoked(own epoch.Pulse) bool {
	late := 0
	for _, b := range own.Backlogs {
		if s.Up(b.To) {
			late++
		}
	}
	return 2*late > s.Size() && max(own.Sent, own.Received) < thinRate && own.Sent+own.Received > thinRate/10
}

// excuseFewBacklogs allows for a large fleet, where some connections are always late through a lost packet or a slow
// start. A thin link holds up far more of them than is usual or, if it has only one or two at work, doesn't get faster.
func excuseFewBacklogs(stations []*station, count map[*station]int, thin map[*station]bool) {
	usual := nthLargest(stations, mostAiling(len(stations)), func(st *station) int { return count[st] })
	for _, st := range stations {
		if count[st] <= 2*usual {
			delete(thin, st)
		} else if thin[st] && count[st] <= 2 && st.quickens {
			st.ailing = min(st.ailing, benchAfter-2*epoch.TickInterval)
		}
	}
}

func (f *fleet) Took(id member.ID, times float64) {
	if st := f.stations[id]; st != nil {
		st.drag.Took(times)
	}
}

// Speed is 1 for the median station, and for one of which nothing is known.
func (f *fleet) Speed(id member.ID) float64 { return f.stations[id].drag.Slow(f.speedByPulse(id)) }

// speedByPulse is 1 for the median station, and for one that has not said.
func (f *fleet) speedByPulse(id member.ID) float64 {
	speed := f.stations[id].speed
	if speed == 0 || f.usual.meanSpeed == 0 {
		return 1
	}
	if speed /= f.usual.meanSpeed; speed < evenSpeeds && speed > 1/evenSpeeds {
		return 1
	}
	if f.Size() >= member.LargeFleet {
		// A pulse overrates some machines, as most of their time goes in the kernel, and all would wait for those. One that it underrates costs next to nothing.
		return min(speed, 1)
	}
	return min(speed, slowFactor/2) // no station's word gets it all the work
}
