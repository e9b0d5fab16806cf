package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
)

// warrantMethod takes a new station, and returns the witness's warrant as a roster, if it vouches for that one.
var warrantMethod = link.Method{Name: "join.warrant"}

// gatherWarrants has the witnesses vouch for a station whose token most of them have noted, and fails unless that proves it.
func (s *Station) gatherWarrants(ctx context.Context, m member.Member) error {
	ctx, cancel := context.WithTimeout(ctx, 2*redeemTimeout)
	defer cancel()
	own := make(chan error, 1)
	go func() {
		_, err := s.serveWarrant(ctx, member.Member{}, m)
		own <- err
	}()
	others := slices.DeleteFunc(s.roster().Witnesses(), func(id member.ID) bool { return id == s.self })
	for id, warrant := range peers.AskEach[member.Member, []byte](ctx, s.x, peers.Up(s.x, others), warrantMethod, m) {
		if len(warrant) > 0 {
			_, _ = s.x.Rosters.MergeFrom(id, warrant) // the others may be enough
		}
	}
	if err := <-own; err != nil && !s.x.Rosters.IsProved(m) {
		return op.Unreachable("this station can't vouch for station %s: %v", m.ID, err)
	} else if !s.x.Rosters.IsProved(m) {
		return op.Unreachable("too few witnesses have vouched for station %s; start them, or retire any that is lost for good", m.ID)
	}
	return nil
}

// serveWarrant asks the other witnesses itself. Its own note of the token may be one that the caller has planted.
func (s *Station) serveWarrant(ctx context.Context, _, m member.Member) ([]byte, error) {
	if m.Role != member.Station || !slices.Contains(s.roster().Witnesses(), s.self) {
		return nil, nil
	}
	answers, err := s.askHolder(ctx, redeemTimeout, peers.Up(s.x, peers.RecordKeepers(s.x)), m.Invite)
	if err != nil || !s.mostStandBy(m, answers) {
		return nil, err
	}
	err = s.x.Rosters.Amend(func(r *member.Roster) (*member.Roster, error) { return r.WithWarrant(s.x.Self, time.Now(), m) })
	return s.roster().Warrant(s.x.Self.Member()), err
}

// mostStandBy reports whether most witnesses name m or have vouched for it. Stations that don't list each other
// may be unable to catch up, so this one counts its own note as long as it can't have forgotten another.
func (s *Station) mostStandBy(m member.Member, answers map[member.ID]redeemAnswer) bool {
	roster, n := s.roster(), 0
	for _, id := range roster.Witnesses() {
		a := answers[id]
		sound := a.CaughtUp || id == s.self && readWitness(s, (*quorum.Witness).Intact)
		if sound && a.First.Member == m || roster.Vouches(id, m) {
			n++
		}
	}
	return n >= quorum.Majority(len(roster.Witnesses()))
}
