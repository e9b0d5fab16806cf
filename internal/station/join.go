package station

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/directory"
	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
)

// A token admits one member: the first that the stations hear of, whether it joins, calls, or has a commit carried ashore.
// A station that meets a token for the first time, or meets a second member of one, asks the witnesses, and takes
// the word of most of them. It doesn't insist on an answer, as a harbour that is cut off must work, but then asks again later.
var redeemMethod = link.Method{Name: "redeem"}

var welcomeMethod = link.Method{Name: "welcome"}

const (
	redeemPatience = 2 * time.Second
	doubtInterval  = 30 * time.Second
)

// redeemAnswer is the member that a station knows a token to have made: the zero one if none.
type redeemAnswer struct {
	First    custody.Redemption
	CaughtUp bool
}

// serveJoin gives a new member the roster and the head.
func (s *Station) serveJoin(ctx context.Context, stream *link.Stream) error {
	if err := stream.Recv(new(bool)); err != nil {
		return err
	}
	if err := s.admitOnceIntact(ctx, stream.Peer()); err != nil {
		return err
	}
	if err := s.awaitIntactAnd(op.WithTimeout(ctx, quorum.VoteWait), s.headIsLevel); err != nil {
		return err
	}
	r := custody.Redemption{Member: stream.Peer(), Credential: stream.Credential()}
	first, err := s.tokenHolder(ctx, r)
	if err != nil {
		return err
	}
	if first != r.Member.ID {
		return op.BadInput("this token has been used, by member %s; ask for a new one", first)
	}
	if r.Member.Role == member.Station {
		s.welcome(ctx, r.Member.ID)
	}
	directory.NoteCall(s.store, r.Member)
	head := s.Head()
	return stream.Queue(exchange.Result{Root: head, Voucher: s.x.Vouch(head.Hash, s.kin.Pedigrees.Of(head.Hash)), Roster: s.roster().Encode()})
}

// welcome tells the witnesses that a station is new, so that none will wait to hear what it knows.
func (s *Station) welcome(ctx context.Context, id member.ID) {
	ctx, cancel := context.WithTimeout(ctx, redeemPatience)
	defer cancel()
	_, _ = s.serveWelcome(ctx, member.Member{}, id)
	peers.AskEach[member.ID, bool](ctx, s.x, peers.Up(s.x, peers.RecordKeepers(s.x)), welcomeMethod, id)
}

func (s *Station) serveWelcome(_ context.Context, _ member.Member, id member.ID) (bool, error) {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action { return m.Welcome(id) })
	return true, nil
}

// admitCaller refuses a boat or reader whose token has made another member. The roster does that for stations.
func (s *Station) admitCaller(ctx context.Context, method string, caller member.Member, credential []byte) error {
	if caller.Role == member.Station || method == exchange.JoinMethod.Name {
		return nil
	}
	first, err := s.tokenHolder(ctx, custody.Redemption{Member: caller, Credential: credential})
	if err == nil && first != caller.ID {
		err = fmt.Errorf("%w: the token of %s has been used, by member %s; join with a new one", link.ErrDenied, caller.ID, first)
	}
	return err
}

// tokenHolder returns the one member that r's token has made, which is r's if the token is new.
func (s *Station) tokenHolder(ctx context.Context, r custody.Redemption) (member.ID, error) {
	invite := r.Member.Invite
	ours, known, err := s.custody.Redeemed(invite)
	if err != nil {
		return member.ID{}, err
	}
	if again, doubted := s.doubted.Load(invite); known && ours.Member.ID == r.Member.ID && (!doubted || time.Now().Before(again.(time.Time))) {
		return r.Member.ID, nil
	}
	s.doubted.Store(invite, time.Time{}) // so that the caller's other requests don't pass on the note alone

	// Ask before telling, or a latecomer would win wherever the first member is not yet known.
	answers, err := s.askRedeem(ctx, peers.Up(s.x, peers.RecordKeepers(s.x)), custody.Redemption{Member: member.Member{Invite: invite}})
	first, sure := s.mostName(answers)
	if err == nil && !sure {
		first = r
		for _, a := range answers {
			if a.First.Member.Invite == invite && a.First.Member != r.Member {
				first = a.First
			}
		}
		if known {
			first = ours
		}
		delete(answers, s.self)
		if answers, err = s.askRedeem(ctx, slices.Collect(maps.Keys(answers)), first); err == nil {
			if first, sure = s.mostName(answers); !sure {
				first = answers[s.self].First
			}
		}
	}
	if err == nil && first.Member != answers[s.self].First.Member {
		err = s.custody.CorrectRedemption(first)
	}
	if err != nil {
		return member.ID{}, err
	}
	if sure {
		s.doubted.Delete(invite)
	} else {
		s.doubted.Store(invite, time.Now().Add(doubtInterval))
	}
	return first.Member.ID, nil
}

// askRedeem returns this station's answer with those that come in time.
func (s *Station) askRedeem(ctx context.Context, others []member.ID, r custody.Redemption) (map[member.ID]redeemAnswer, error) {
	own, err := s.serveRedeem(ctx, r.Member, r)
	if err != nil {
		return nil, err
	}
	if !r.Member.ID.IsZero() {
		r = own.First // another request may have come first
	}
	askCtx, cancel := context.WithTimeout(ctx, redeemPatience)
	defer cancel()
	answers := peers.AskEach[custody.Redemption, redeemAnswer](askCtx, s.x, others, redeemMethod, r)
	answers[s.self] = own
	return answers, ctx.Err()
}

// mostName returns the member that most witnesses name, counting only those that have caught up.
func (s *Station) mostName(answers map[member.ID]redeemAnswer) (custody.Redemption, bool) {
	witnesses, votes := s.roster().Witnesses(), map[member.Member]int{}
	for _, id := range witnesses {
		if a := answers[id]; a.CaughtUp && !a.First.Member.ID.IsZero() {
			if votes[a.First.Member]++; votes[a.First.Member] >= quorum.Majority(len(witnesses)) {
				return a.First, true
			}
		}
	}
	return custody.Redemption{}, false
}

// serveRedeem notes a redemption, unless it has no member's id and so is only a question.
func (s *Station) serveRedeem(_ context.Context, _ member.Member, r custody.Redemption) (a redeemAnswer, err error) {
	if a.CaughtUp = s.caughtUp(); r.Member.ID.IsZero() {
		a.First, _, err = s.custody.Redeemed(r.Member.Invite)
	} else {
		a.First, err = s.custody.Redeem(r)
	}
	return a, err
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
