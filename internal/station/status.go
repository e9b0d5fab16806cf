package station

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
)

// Status is how a station is doing.
type Status struct {
	Sequencer member.ID
	Segments  int64         // of the head, in its custody
	Unsettled int64         // runs in its inbox
	Lag       time.Duration // of the checkpoint
	Whole     bool          // it holds its share of all that is retained
	AllWhole  bool          // so does every other station, all are up, and what is not settled is on all its custodians
	Waiting   []string
}

// Status reports how this station is doing. What it can't find out is a line of Waiting.
// AllWhole rests on what the other stations answer now. While calls keep coming, it is of all that the shore had when it was asked.
func (s *Station) Status(ctx context.Context) Status {
	st := s.statusAtRest(ctx)
	if !st.AllWhole && s.custody.KeepsUp() && !s.custody.Retired() && s.heartbeat.CallBusyRoll(ctx) {
		st.Whole, st.AllWhole, st.Waiting = true, true, append(s.doubts(), s.waitsOfCalls(st.Sequencer)...)
	}
	return st
}

func (s *Station) statusAtRest(ctx context.Context) Status {
	head, roster := s.Head(), s.roster().Digest()
	st := s.LastHeard(ctx)
	if !st.AllWhole {
		return st
	}
	whyNot := s.heartbeat.CallRoll(ctx)
	if err := s.custody.Checks().CheckShare(ctx); err != nil {
		whyNot = append(whyNot, fmt.Sprintf("this station can't vouch for its share: %v", err))
	} else if !s.custody.Safe() || !s.restIsCopied() || s.Head() != head || s.roster().Digest() != roster {
		whyNot = append(whyNot, checkingShare)
	} else if err := s.custody.Persist(); err != nil {
		whyNot = append(whyNot, fmt.Sprintf("this station can't save its share: %v", err))
	}
	st.AllWhole, st.Waiting = len(whyNot) == 0, append(st.Waiting, whyNot...)
	return st
}

const checkingShare = "this station is checking its share"

// LastHeard is Status by the last heartbeats, so its AllWhole proves nothing.
func (s *Station) LastHeard(ctx context.Context) Status {
	st := Status{Segments: s.custody.CountShare(ctx), Sequencer: s.Sequencer(), Lag: s.custody.Lag()}
	runs, err := s.inbox.Unsettled(ctx)
	st.Unsettled, st.Whole = int64(len(runs)), s.custody.Whole()
	wait := func(format string, args ...any) { st.Waiting = append(st.Waiting, fmt.Sprintf(format, args...)) }
	if err != nil {
		wait("the inbox can't be read: %v", err)
	}

	if problem := s.custody.Problem(); problem != nil {
		wait("this station lacks part of its share: %v", problem)
	} else if !st.Whole {
		wait(checkingShare)
	}
	if s.custody.Retired() {
		wait("this station has retired; retire tells when it may be switched off")
	}
	caughtUp := s.caughtUp()
	if !caughtUp {
		wait("%s", s.whyNotCaughtUp())
	}
	st.Waiting = append(st.Waiting, s.doubts()...)
	if !peers.IsMajority(s.x, func(id member.ID) bool { return !s.x.Health.Down(id) }) {
		wait("most witnesses are down, so no sync is fresh and nothing is collected")
	}
	if heads := len(s.heads.list()); heads > 1 {
		wait("%d roots that were settled apart are waiting to be merged", heads)
	}
	if len(runs) > 0 && !s.inbox.IsCopied() {
		wait("commits that were handed over are not settled yet, and not known to be on all their custodians")
	}
	// The sequencer of a large fleet speaks for all the others, but only of its own head and roster.
	asked, vouched := s.others(), true
	if s.heartbeat.InLargeFleet() && st.Sequencer != s.self {
		if asked, vouched = []member.ID{st.Sequencer}, s.heartbeat.LastFrom(st.Sequencer).AllWhole; st.Whole && !vouched {
			wait("other stations are down, catching up or fetching their shares; status on %s lists them", st.Sequencer)
		}
	}
	st.AllWhole = st.Whole && caughtUp && vouched && s.restIsCopied()
	for _, id := range asked {
		if why := s.heartbeat.WhyIncomplete(id); why != "" {
			wait("station %s %s", id, why)
			st.AllWhole = false
		}
	}
	if st.AllWhole && !s.custody.Safe() { // asked last, as its records may just have come to agree by giving it more to fetch
		wait("this station has not yet heard from all the others which roots are retained")
		st.AllWhole = false
	}
	st.Waiting = append(st.Waiting, s.waitsOfCalls(st.Sequencer)...)
	return st
}

// waitsOfCalls returns the lines of Waiting that are not about copies.
func (s *Station) waitsOfCalls(sequencer member.ID) (lines []string) {
	wait := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, p := range s.passedOverBy(sequencer) {
		wait("station %s is given no work, as %s", p.Station, p.Why)
	}
	for _, b := range s.driver.benched() {
		wait("station %s is slow, and others do its work: %s", b.Station, b.Why)
	}
	for w, why := range s.inbox.Waiting() {
		if why != "" {
			wait("commits of writer %s: %s", w, why)
		}
	}
	return lines
}

// LoadOf returns this station's load, or the one that another last told of.
func (s *Station) LoadOf(id member.ID) heartbeat.Load { return s.heartbeat.LoadOf(id) }

// restIsCopied reports whether this station knows of no commit beyond its head that may be short of copies.
// Custody goes by the head, so it doesn't see to the runs of the other heads, nor to those in the inbox.
func (s *Station) restIsCopied() bool { return len(s.heads.list()) == 1 && s.inbox.IsCopied() }

// AwaitInbox reports whether the commits that are in the inbox come to be settled or copied, before ctx ends.
func (h host) AwaitInbox(ctx context.Context) bool {
	awaited, err := h.s.inbox.Unsettled(ctx)
	for err == nil && len(awaited) > 0 && !h.s.inbox.IsCopied() {
		var left []history.Info
		if err = op.Sleep(ctx, epoch.TickInterval); err == nil {
			left, err = h.s.inbox.Unsettled(ctx)
		}
		awaited = slices.DeleteFunc(awaited, func(r history.Info) bool {
			return !slices.ContainsFunc(left, func(other history.Info) bool { return other.Hash == r.Hash })
		})
	}
	return err == nil
}

// LacksRoster says why a station that knows of no other does not take itself for alone, and what to do.
const LacksRoster = "this station has lost its roster, or is a copy from before others joined, and waits for another member to call; " +
	"or stop it, and copy the roster file of any member into its folder. For an experiment, give it a CACHE_DIRECTORY of its own"

func (s *Station) whyNotCaughtUp() string {
	if s.x.Rosters.Lacks(s.roster()) {
		return LacksRoster
	}
	awaited := readWitness(s, (*quorum.Witness).Awaited)
	if err := s.store.Room(); err != nil && len(peers.Up(s.x, awaited)) > 0 {
		return fmt.Sprintf("this station is catching up, and can't save what it lacks: %v", err)
	}
	if len(awaited) == 0 {
		return "this station is catching up with the witnesses"
	}
	return fmt.Sprintf("this station can't be sure that it knows the newest root until it hears from %v; "+
		"start those stations, or retire any that is lost for good", awaited)
}

// Metrics sends the station's counters.
func (s *Station) Metrics(to chan<- prometheus.Metric) {
	s.flights.Metrics(to)
	s.custody.Metrics(to)
}
