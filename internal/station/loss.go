package station

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// What a station does while a root that was fresh may be gone from all that can be heard. Package quorum finds that out.

// checkInterval is the pause between two looks at heads that can't be read.
const checkInterval = time.Second

const uncheckedHeads = "most witnesses were restored, and some segments of their head have not been found, " +
	"so no boat is moved to it; if this lasts, their backups are of different times: " +
	"stop them all, and run repair --back-to on each"

// RestoredAlone says why an only station that was restored calls no root fresh, and what to do.
const RestoredAlone = "no sync is fresh, as this station's folder has been restored or copied, " +
	"and may lack later roots; start any other station that the atlas has had or, " +
	"if there is none, run repair --accept-loss here"

// WasRestored reports, of a station that knows of no other, whether its store is a copy whose loss has not been accepted.
func (m *RestartMarker) WasRestored(store *chunk.Store) bool {
	if m.restored.Load() { // first, as it ends only once the past says so
		return true
	}
	return savedPast(store).Restored
}

// InDoubt is Station.inDoubt for an only station that is not at work. If it has had fellows, it has yet to find out what it owes them.
func (m *RestartMarker) InDoubt(store *chunk.Store, self member.ID) bool {
	past := savedPast(store)
	return m.WasRestored(store) || past.Withholds() || slices.ContainsFunc(past.InForce, func(id member.ID) bool { return id != self })
}

// LeftAlone says why an only station that is not at work is in doubt, if it was not restored.
const LeftAlone = "this station's fellows may alone have the newest root, tags and members; " +
	"start any of them and run sync or, if they are lost for good, run repair --accept-loss here"

// savedPast takes a past that can't be read for that of an old disk, which the other witnesses can make up for.
func savedPast(store *chunk.Store) quorum.Past {
	past, _, err := history.ReadMeta[quorum.Past](store, pastKey)
	if err != nil {
		return quorum.Past{Restored: true}
	}
	return past
}

func (s *Station) loss() quorum.Loss { return readWitness(s, (*quorum.Witness).Loss) }

// inDoubt reports whether this witness may lack something that most witnesses once knew: a fresh root, a claim, a shared name,
// a used token or a revocation. All of those are known or in doubt together.
func (s *Station) inDoubt() bool {
	return s.loss().Any() || s.isAlone() && s.marker.InDoubt(s.store, s.self)
}

// knows reports whether this station's word counts towards a majority, on any of them.
func (s *Station) knows() bool { return s.caughtUp() && !s.inDoubt() }

// inquire has a witness find out why another withholds fresh roots.
func (s *Station) inquire() {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action { return m.Inquire() })
}

// doubts says why this station calls no root fresh, and what to do.
func (s *Station) doubts() (lines []string) {
	accept := fmt.Sprintf("run repair --accept-loss here, on station %s", s.self)
	loss := s.loss()
	if len(loss.Retired) > 0 {
		lines = append(lines, fmt.Sprintf("no sync is fresh, as witnesses that were retired or replaced out of reach may alone have the newest root; "+
			"start those of %v that can be started or, if they are lost for good, %s", loss.Retired, accept))
	}
	if len(loss.Revoked) > 0 {
		lines = append(lines, fmt.Sprintf("no sync is fresh, as the revoked witnesses %v may alone have had the newest root; "+
			"have the boats sync, which brings back what they have, and then %s", loss.Revoked, accept))
	}
	if loss.Behind {
		lines = append(lines, "this station was restored, and is catching up; it has no vote until most of the other witnesses are up")
	}
	if readWitness(s, (*quorum.Witness).Unchecked) {
		lines = append(lines, uncheckedHeads)
	} else if loss.Restored && s.isAlone() {
		lines = append(lines, RestoredAlone)
	} else if loss.Restored {
		lines = append(lines, "no sync is fresh, as most witnesses have been restored, copied or emptied, and may have lost later roots; "+
			"start any other station that the atlas has had, have the boats sync, which brings back what they have, and then "+accept)
	}
	if others := s.othersThatWithhold(); len(others) > 0 {
		lines = append(lines, fmt.Sprintf("the witnesses %v call no sync fresh; status on one of them says what to do", others))
	}
	return lines
}

// serveMissing tells whoever has just retired a station what that has left lacking, and whether a loss must be accepted.
func (s *Station) serveMissing(ctx context.Context, _ member.Member, _ bool) ([]string, error) {
	missing := s.custody.Missing(ctx)
	for began := time.Now(); !s.caughtUp() && time.Since(began) < quorum.VoteWait; {
		if err := op.Sleep(ctx, checkInterval/10); err != nil {
			return nil, err
		}
	}
	doubts := s.doubts()
	if len(doubts) == 0 && s.hasLostHalf() { // a hearing may wait long for a machine that is silent
		doubts = []string{"half of the witnesses or fewer are left; if the others are lost for good, run repair --accept-loss on one that is left"}
	}
	for _, why := range doubts {
		missing = append(missing, "perhaps the newest root: "+why)
	}
	return missing, nil
}

// hasLostHalf reports whether the witnesses that are in force have no majority among the active stations.
func (s *Station) hasLostHalf() bool {
	inForce, active := savedPast(s.store).InForce, s.roster().Succession()
	left := slices.DeleteFunc(slices.Clone(inForce), func(id member.ID) bool { return !slices.Contains(active, id) })
	return len(inForce) > 0 && len(left) < quorum.Majority(len(inForce))
}

// othersThatWithhold lists, for a station without a vote, the witnesses whose last pings said that they withhold.
func (s *Station) othersThatWithhold() []member.ID {
	heard := s.roster().Witnesses()
	if slices.Contains(heard, s.self) {
		return nil
	} else if s.heartbeat.InLargeFleet() { // the others' pings may be long past
		heard = []member.ID{s.Sequencer()}
	}
	return slices.DeleteFunc(peers.Up(s.x, heard), func(id member.ID) bool { return !s.heartbeat.LastFrom(id).Withholds })
}

// AcceptLoss gives up the roots for want of which none is called fresh, and reports whether there were any. It returns once most
// witnesses have heard of that, or at once if the station is not at work. One that is only open must then be closed.
func (s *Station) AcceptLoss(ctx context.Context) (accepted bool, err error) {
	if witnesses := s.roster().Witnesses(); !slices.Contains(witnesses, s.self) {
		return false, op.BadInput("this station is no witness; run repair --accept-loss on one of %v", witnesses)
	}
	working := s.witness.started.Load()
	if err := s.Witnessing(ctx, func() error { return s.awaitCaughtUp(ctx) }); err != nil {
		return false, err
	}
	// It may learn of the loss only now, or learn of it again from a witness that was still catching up.
	err = exchange.Retry(ctx, "tell the witnesses", func(ctx context.Context, _ func()) (bool, error) {
		found, err := s.acceptKnownLoss()
		if accepted = accepted || found; err != nil || !working || s.mostAreRidOfLoss(ctx) {
			return true, err
		}
		s.inquire()
		return false, op.Unreachable("this station has accepted the loss, but most witnesses have yet to hear of it")
	})
	return accepted, err
}

func (s *Station) acceptKnownLoss() (found bool, err error) {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action {
		found = m.Loss().Any()
		return m.AcceptLoss()
	})
	s.witness.mu.Lock()
	defer s.witness.mu.Unlock()
	return found, s.savePast()
}

// awaitCaughtUp returns once the station has caught up with the present witnesses, and so knows what may be lost.
func (s *Station) awaitCaughtUp(ctx context.Context) error {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action { return m.Waive() })
	return exchange.Retry(ctx, "catch up", func(context.Context, func()) (bool, error) {
		if s.caughtUp() {
			return true, nil
		}
		return false, op.Unreachable("%s", s.whyNotCaughtUp())
	})
}

// mostAreRidOfLoss reports whether most witnesses withhold nothing, and have no old disk still to catch up from.
func (s *Station) mostAreRidOfLoss(ctx context.Context) bool {
	lives, witnesses := readWitness(s, (*quorum.Witness).Lives), peers.Up(s.x, s.roster().Witnesses())
	answers := peers.AskEach[quorum.Lives, recollection](ctx, s.x, witnesses, recallMethod, lives)
	return peers.IsMajority(s.x, func(id member.ID) bool { a, heard := answers[id]; return heard && a.IsRidOfLoss() })
}

// checkRestoredHeads finds out when the heads of stations that were restored can be read. Backups that
// were taken in turn can have a head whose segments and commits are in none of them.
func (s *Station) checkRestoredHeads(ctx context.Context) {
	for {
		heard := s.witness.heard.Listen()
		if !readWitness(s, (*quorum.Witness).Unchecked) {
			if !task.Await(ctx, quorum.Never, heard, nil) {
				return
			}
		} else if s.custody.Readable(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), s.heads.list()) {
			s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action { return m.Check() })
		} else if op.Sleep(ctx, checkInterval) != nil {
			return
		}
	}
}

// awaitChecked holds up a result, briefly, that would move a boat to a root which it may be unable to read.
func (s *Station) awaitChecked(ctx context.Context) error {
	for waited := time.Duration(0); readWitness(s, (*quorum.Witness).Unchecked); waited += checkInterval / 10 {
		if waited >= quorum.VoteWait || op.Sleep(ctx, checkInterval/10) != nil {
			return op.Unreachable("%s", uncheckedHeads)
		}
	}
	return nil
}
