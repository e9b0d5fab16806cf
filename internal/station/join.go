package station

import (
	"context"
	"time"

	"tidewater/internal/directory"
	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
)

// A token admits one member. The station that is asked tells the witnesses, and
// refuses if it or any that answers knows of another. It doesn't insist on an
// answer: joining must work in a harbour that is cut off.
var redeemMethod = link.Method{Name: "redeem"}

const redeemPatience = 2 * time.Second

// serveJoin gives a new member the roster and the head.
func (s *Station) serveJoin(ctx context.Context, stream *link.Stream) error {
	if err := stream.Recv(new(bool)); err != nil {
		return err
	}
	if err := s.awaitHeadBriefly(ctx, stream.Peer()); err != nil {
		return err
	}
	r := custody.Redemption{Member: stream.Peer(), Credential: stream.Credential()}
	first, err := s.serveRedeem(ctx, r.Member, r)
	if err != nil {
		return err
	}
	if first == r.Member.ID {
		askCtx, cancel := context.WithTimeout(ctx, redeemPatience)
		defer cancel()
		for _, id := range peers.AskEach[custody.Redemption, member.ID](askCtx, s.x, peers.Up(s.x, peers.RecordKeepers(s.x)), redeemMethod, r) {
			if id != r.Member.ID {
				first = id
			}
		}
	}
	if first != r.Member.ID {
		return op.BadInput("this token has been used, by member %s; ask for a new one", first)
	}
	directory.NoteCall(s.store, r.Member)
	head := s.Head()
	return stream.Queue(exchange.Result{Root: head, Voucher: s.x.Vouch(head.Hash, s.kin.Pedigrees.Of(head.Hash)), Roster: s.roster().Encode()})
}

func (s *Station) serveRedeem(_ context.Context, _ member.Member, r custody.Redemption) (member.ID, error) {
	return s.custody.Redeem(r)
}

// barLoop bars the tokens of revoked members, so that none comes back under a new key.
func (s *Station) barLoop(ctx context.Context) {
	for {
		changed := s.x.Book.Changed()
		all, err := s.custody.Redemptions()
		roster := s.roster()
		for _, r := range all {
			if roster.Revoked(r.Member) {
				roster = roster.WithBarred(r.Credential)
			}
		}
		if err == nil {
			_, err = s.x.Book.Merge(roster)
		}
		if err != nil {
			s.log.Warn("can't bar the tokens of revoked members", "error", err)
		}
		if !task.Await(ctx, time.Hour, changed, nil) {
			return
		}
	}
}
