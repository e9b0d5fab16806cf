package station

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// Joins that race with one token can split the witnesses so that no member has most. Once every witness has noted one,
// none ever will, and none has been admitted for good. The least id then wins. Notes only move to that member, so all
// who look find the same one. Each witness looks for itself, as a station that could tell it to could take any token.

// recountMethod takes an invite key, and has a station check its note of that token against the witnesses'.
var recountMethod = link.Method{Name: "redeem.recount"}

// electorate names the witnesses. It never takes an earlier value again, as the count of stations only grows.
func (s *Station) electorate() chunk.Hash {
	r := s.roster()
	return chunk.Sum(history.Marshal([]any{r.Witnesses(), r.Listed()}))
}

// tieWinner returns the member that is to have a token for which most witnesses name none. There is one only if all have
// noted a member since the witnesses last changed: under others, one may have had most.
func (s *Station) tieWinner(invite member.ID, answers map[member.ID]redeemAnswer) (least custody.Redemption, tied bool) {
	electorate := s.electorate()
	for _, id := range s.roster().Witnesses() {
		a := answers[id]
		if !a.CaughtUp || a.First.Electorate != electorate || a.First.Member.Invite != invite || a.First.Member.ID.IsZero() {
			return custody.Redemption{}, false
		}
		if !tied || a.First.Member.ID.Compare(least.Member.ID) < 0 {
			least, tied = a.First, true
		}
	}
	return least, tied
}

// breakTie has the witnesses settle a tie, if their answers show one, and returns their answers after that.
func (s *Station) breakTie(ctx context.Context, invite member.ID, answers map[member.ID]redeemAnswer) (map[member.ID]redeemAnswer, error) {
	_, sure := s.mostName(answers)
	if _, tied := s.tieWinner(invite, answers); sure || !tied {
		return answers, nil
	}
	recounting, cancel := context.WithTimeout(ctx, 2*redeemTimeout)
	defer cancel()
	peers.AskEach[member.ID, bool](recounting, s.x, s.roster().Witnesses(), recountMethod, invite)
	return s.askHolder(ctx, redeemTimeout, peers.RecordKeepers(s.x), invite)
}

func (s *Station) serveRecount(ctx context.Context, _ member.Member, invite member.ID) (bool, error) {
	return s.checkToken(ctx, invite), nil
}
