package sequencer

import (
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Among many busy stations, some always have a symptom, and it passes by itself. So a symptom benches its station only
// once it has lasted well beyond those from which others have lately recovered. In a calm fleet that is no time at all.
// A mistake ends in such a recovery, and so makes the next one less likely. See journal/busy-is-not-slow.md.

const (
	// benchAfter is the least that a symptom must last, unless it is silence. That is three pulses.
	benchAfter = 2*epoch.PulseInterval + epoch.TickInterval
	// abdicateAfter is the same for the sequencer itself, which costs more to replace.
	abdicateAfter = benchAfter + 2*epoch.PulseInterval
	// A slow processor must last processorAfter in a large fleet. Among hundreds, some are starved for up to 4.5 s
	// in the first moments of a burst, before any has recovered.
	processorAfter = benchAfter + 8*epoch.PulseInterval
	// mostSilence bounds what the recoveries of a few stations add to the wait for a dead one.
	mostSilence = 7 * time.Second
	// A recovery is remembered for spellMemory times as long as it took.
	spellMemory = 60
)

// spells are how long a station's symptoms last. They count in ticks, and so leave out any time in which the sequencer was late.
type spells struct {
	quiet  time.Duration // since its last message
	gap    time.Duration // the longest such time that has ended lately
	ailing time.Duration // rises while it has another symptom, up to abdicateAfter, and otherwise falls
	lasted time.Duration // how long it has had one since that was 0
	spell  time.Duration // the longest such time that has ended lately
}

func (p *spells) noteHeard() { p.gap, p.quiet = max(p.gap, p.quiet), 0 }

// ownSilence is how long the station may be silent by its own record. One that is swamped is late with
// its pulses before it misses any, and one that dies is not.
func (p *spells) ownSilence() time.Duration {
	return leastSilence + slowFactor*(p.gap-epoch.PulseInterval-epoch.TickInterval)
}

// age is called at each tick.
func (p *spells) age() {
	const fading = epoch.TickInterval / spellMemory
	p.quiet, p.gap, p.spell = p.quiet+epoch.TickInterval, max(p.gap-fading, 0), max(p.spell-fading, 0)
}

func (p *spells) noteAiling() {
	p.ailing, p.lasted = min(p.ailing+epoch.TickInterval, abdicateAfter), p.lasted+epoch.TickInterval
}

// noteSound ends a spell, in time. One that has outlasted an epoch was a fault, and not the load.
func (p *spells) noteSound() {
	if p.ailing = max(p.ailing-epoch.TickInterval, 0); p.ailing > 0 {
		return
	} else if p.lasted < seatTime {
		p.spell = max(p.spell, p.lasted)
	}
	p.lasted = 0
}

// A patience is how long a silence must last at one tick, and any other symptom.
type patience struct{ gap, spell time.Duration }

// patienceWith goes by the second longest recovery, so that no station buys time for itself.
func patienceWith(stations []*station) patience {
	return patience{
		gap:   nthLargest(stations, 1, func(st *station) time.Duration { return st.gap }) * 3 / 2,
		spell: nthLargest(stations, 1, func(st *station) time.Duration { return st.spell }) * 3 / 2,
	}
}

// hasLasted reports whether a station's symptom is more than the load explains. The leads of a large fleet are
// busier than any other station, so they get twice the patience. The partner, which is quickly replaced, also gets twice the least time.
func (s *Sequencer) hasLasted(st *station) bool {
	large, times, least := s.Size() >= member.LargeFleet, time.Duration(1), benchAfter
	partner := large && s.term != nil && st.id == s.Partner
	if partner || large && st.id == s.self {
		times = 2
	}
	if st.id == s.self {
		least = abdicateAfter
	}
	switch {
	case st.symptom == epoch.Silent:
		if large && s.term != nil && len(s.large.flights) > 0 { // at the start of a stage, every station's link is swamped
			times = 2
		}
		return st.quiet > min(max(times*max(leastSilence, s.patience.gap), st.ownSilence()), mostSilence)
	case st.symptom == 0 || st.ailing < least:
		return false
	case large && st.id == s.self && len(s.above()) > 0 && s.now-s.began < longestRest:
		// A successor was fit a moment ago, and has its predecessor's backlog, which would make the next as slow.
		return st.symptom == epoch.ThinLink && st.lasted >= max(seatTime, times*s.patience.spell)
	case st.symptom == epoch.SlowProcessor && large:
		least += processorAfter - benchAfter
	}
	if partner {
		least *= 2
	}
	return st.lasted >= max(least, times*s.patience.spell)
}
