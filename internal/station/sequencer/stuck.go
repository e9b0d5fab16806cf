package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// stuckTimeout is how long the large lane may wait for lost segments before its calls are told. It is long enough
// for the loss of a builder to be noticed, because a boat that is told soon takes its call to another station.
const stuckTimeout = 10 * time.Second

// stuck is whether the large lane is only waiting for segments that nobody is making again, or for copies that nobody is making.
type stuck struct {
	waited time.Duration // like that, over all the epochs since one last reached the tip
	why    string        // as the stations were told; empty if the lane is not stuck
}

// noteStuck is called at each tick, and tells the stations of any change.
func (s *Sequencer) noteStuck() {
	why := s.large.lacks()
	if s.awaitsCopies() && s.now-s.caughtUpAt > stuckTimeout {
		why = "some stations have not copied their shares of the last roots, and are not getting on with it"
	}
	if k := s.wantedRemaking; s.now-k.moved <= stuckTimeout && k.moved > 0 && !k.void {
		why = "" // they are being made again
	}
	if why != "" {
		s.stuck.waited += epoch.TickInterval
	}
	if s.stuck.waited <= stuckTimeout+member.Slack(s.Size()) {
		why = ""
	}
	if (why == "") != (s.stuck.why == "") {
		if s.stuck.why = why; why != "" {
			s.out.Do(epoch.Overdue{Text: "large calls are getting nowhere, and are told so", Awaited: why})
		}
		s.tellProgress()
	}
}

// awaitsCopies reports whether large calls wait for nothing but the stations that lag.
func (s *Sequencer) awaitsCopies() bool {
	return len(s.large.flights) == 0 && len(s.large.queue) > 0 && s.holdsLargeCut()
}

// lacks says why the lane's oldest unfinished epoch has no old segments to work on, if that is so.
func (l *lane) lacks() string {
	i := slices.IndexFunc(l.flights, (*flight).isUnsealed)
	if i < 0 && l.awaits != nil {
		return "top nodes of root " + l.awaits.Root.Hash.Short() + " are lost"
	} else if i < 0 || l.flights[i].assembler == nil {
		return ""
	}
	if f := l.flights[i]; f.root() != nil {
		return f.partnerLacks
	}
	return l.flights[i].assembler.Lacks()
}
