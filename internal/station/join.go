package station

import (
	"context"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/directory"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/quorum"
)

// A token admits one member. The station that is asked tells the witnesses, and
// refuses if it or any that answers knows of another. It doesn't insist on an
// answer: joining must work in a harbour that is cut off.
var redeemMethod = link.Method{Name: "redeem"}

const (
	redemptionPrefix = "station/token/"
	redeemPatience   = 2 * time.Second
)

// A redemption is the member that a token made.
type redemption struct {
	Member     member.Member
	Credential []byte
}

// serveJoin gives a new member the roster and the head.
func (s *Station) serveJoin(ctx context.Context, stream *link.Stream) error {
	if err := stream.Recv(new(bool)); err != nil {
		return err
	}
	r := redemption{stream.Peer(), stream.Credential()}
	first, err := s.serveRedeem(ctx, r.Member, r)
	if err != nil {
		return err
	}
	if first == r.Member.ID {
		askCtx, cancel := context.WithTimeout(ctx, redeemPatience)
		defer cancel()
		for _, id := range askEach[redemption, member.ID](askCtx, s, s.up(s.recordKeepers()), redeemMethod, r) {
			if id != r.Member.ID {
				first = id
			}
		}
	}
	if first != r.Member.ID {
		return op.BadInput("this token has been used, by member %s; ask for a new one", first)
	}
	directory.NoteCall(s.store, r.Member)
	s.awaitCaughtUp(ctx, quorum.VoteWait)
	head := s.Head()
	return stream.Queue(exchange.Result{Root: head, Voucher: s.x.Vouch(head.Hash, s.kin.Pedigrees.Of(head.Hash)), Roster: s.roster().Encode()})
}

func (s *Station) up(ids []member.ID) (up []member.ID) {
	for _, id := range ids {
		if !s.x.Health.Down(id) {
			up = append(up, id)
		}
	}
	return up
}

// serveRedeem notes a redemption, and returns the first member that this station knows the token to have made.
func (s *Station) serveRedeem(_ context.Context, _ member.Member, r redemption) (member.ID, error) {
	if err := s.mergeRedemptions([]redemption{r}); err != nil {
		return member.ID{}, err
	}
	first, _, err := history.ReadNote[redemption](s.store, redemptionPrefix+r.Member.Invite.Hex())
	return first.Member.ID, err
}

func (s *Station) mergeRedemptions(news []redemption) error {
	if err := s.noteRedemptions(news); err != nil {
		return err
	}
	return s.store.Sync()
}

func (s *Station) noteRedemptions(news []redemption) error {
	s.records.Lock()
	defer s.records.Unlock()
	var b chunk.Batch
	for _, r := range news {
		key := redemptionPrefix + r.Member.Invite.Hex()
		if _, used, err := s.store.Meta(key); err != nil {
			return err
		} else if !used {
			b.Set(key, history.Marshal(r))
		}
	}
	return s.store.Apply(&b)
}

func (s *Station) redemptions() (all []redemption, err error) {
	err = history.ScanNotes(s.store, redemptionPrefix, func(_ string, r redemption) error {
		all = append(all, r)
		return nil
	})
	return all, err
}

// Joined lists the members that a station's store knows to have redeemed a token.
func Joined(store *chunk.Store) (all []member.Member, err error) {
	err = history.ScanNotes(store, redemptionPrefix, func(_ string, r redemption) error {
		all = append(all, r.Member)
		return nil
	})
	return all, err
}

// barLoop bars the tokens of revoked members, so that none comes back under a new key.
func (s *Station) barLoop(ctx context.Context) {
	for {
		changed := s.x.Book.Changed()
		all, err := s.redemptions()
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
		if !await(ctx, time.Hour, changed, nil) {
			return
		}
	}
}
