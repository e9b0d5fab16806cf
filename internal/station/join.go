package station

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// A token admits one member: the first that the stations hear of, whether it joins, calls, or has a commit carried ashore.
// A station that meets a token for the first time since it started asks the witnesses, and takes
// the word of most of them, unless its member only reads (joinproof.go). A harbour that is cut off must work, so without them it serves the member that it knows,
// or that a station in reach does, or that shows a proof of its join, and asks again later.
// But only most witnesses can say that a token is new.
var redeemMethod = link.Method{Name: "redeem"}

var welcomeMethod = link.Method{Name: "welcome"}

const (
	redeemTimeout = 2 * time.Second
	notedTimeout  = 500 * time.Millisecond // at first, for the member that this station has noted
	doubtInterval = 30 * time.Second
)

// A holder is the member that a token was found to have made.
type holder struct {
	id    member.ID
	sure  bool      // most witnesses have named it
	until time.Time // if they have not, when to ask again
}

// redeemAnswer is the member that a station knows a token to have made: the zero one if none.
type redeemAnswer struct {
	First      custody.Redemption
	CaughtUp   bool
	Revocation []byte `cbor:",omitempty"` // of that member or the token, which a station that has just started may have missed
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
	if stream.Peer().Role != member.Station { // before its token is spent
		if err := s.awaitChecked(ctx); err != nil {
			return err
		}
	}
	r := custody.Redemption{Member: stream.Peer(), Credential: stream.Credential()}
	first, err := s.findHolder(ctx, r)
	if err == nil && first.id == r.Member.ID {
		err = s.custody.SaveRedemptions() // an earlier try may have noted the token, and failed to save that
	}
	if _, disk := errors.AsType[*fs.PathError](err); disk || errors.Is(err, chunk.ErrDiskFull) {
		return op.Unreachable("its disk fails; join at another station, or later: %v", err)
	} else if err != nil {
		return err
	}
	if first.id != r.Member.ID {
		return op.BadInput("this token has been used, by member %s; ask for a new one", first.id)
	} else if !first.sure { // the list of members is read from the witnesses
		s.holders.CompareAndDelete(r.Member.Invite, first)
		return op.Unreachable("most witnesses have yet to note this token as used")
	}
	if r.Member.Role == member.Station {
		if err := s.gatherWarrants(ctx, r.Member); err != nil {
			return err
		}
		s.welcome(ctx, r.Member.ID)
	}
	s.directory.NoteCall(r.Member)
	result := exchange.Result{Root: s.Head()}
	if result.Seal, err = s.sealFor(ctx, result.Root); err != nil {
		return err
	}
	result.Roster = s.roster().Encode()
	result.Proof = s.proveJoin(ctx, r.Member)
	return stream.Queue(result)
}

// welcome tells the witnesses that a station is new, so that none will wait to hear what it knows.
func (s *Station) welcome(ctx context.Context, id member.ID) {
	ctx, cancel := context.WithTimeout(ctx, redeemTimeout)
	defer cancel()
	_, _ = s.serveWelcome(ctx, member.Member{}, id)
	peers.AskEach[member.ID, bool](ctx, s.x, peers.Up(s.x, peers.RecordKeepers(s.x)), welcomeMethod, id)
}

func (s *Station) serveWelcome(_ context.Context, _ member.Member, id member.ID) (bool, error) {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action { return m.Welcome(id) })
	return true, nil
}

// admitCaller refuses a member whose token has made another, and a station for which the witnesses don't vouch.
func (s *Station) admitCaller(ctx context.Context, method string, caller member.Member, credential []byte) error {
	if method == exchange.JoinMethod.Name || method == exchange.RosterNewsMethod.Name {
		return nil
	}
	// A restored disk may have lost a revocation. Rosters still pass, also by way of a call, as they may be what it needs.
	if caller.Role != member.Station && s.marker.restored.Load() && !slices.Contains([]string{"roster", "link.attend", "link.attend.silently", exchange.SyncMethod.Name}, method) {
		if err := s.admitOnceIntact(ctx, caller); err != nil {
			return err
		}
	}
	// Stations catch up from each other, so one that is proved waits for no witness.
	if caller.Role == member.Station && s.x.Rosters.IsProved(caller) {
		return nil
	}
	if s.readsOnProof(time.Now(), method, caller, link.Shown(ctx)) {
		return nil
	}
	// A restored station would take it for a newcomer, and its new warrant might replace the one that it has forgotten.
	if _, noted, _ := s.custody.Redeemed(caller.Invite); caller.Role == member.Station && !noted && !s.x.HasShownRoster(caller) {
		return op.Unreachable("this station has not heard of station %s, which must serve, or join, first", caller.ID)
	}
	first, err := s.tokenHolder(ctx, custody.Redemption{Member: caller, Credential: credential})
	if err == nil && first != caller.ID {
		err = fmt.Errorf("%w: the token of %s has been used, by member %s; join with a new one", link.ErrDenied, caller.ID, first)
	}
	if refusal := s.roster().Admit(caller); refusal != nil { // the witnesses have just said so
		return fmt.Errorf("%w: %v", link.ErrDenied, refusal)
	} else if err == nil && caller.Role == member.Station {
		return s.gatherWarrants(ctx, caller)
	}
	return err
}

// tokenTaken reports whether this station has noted another member for m's token.
func (s *Station) tokenTaken(m member.Member) bool {
	noted, known, _ := s.custody.Redeemed(m.Invite)
	return known && noted.Member.ID != m.ID
}

// tokenHolder returns the one member that r's token has made, which is r's if the token is new.
func (s *Station) tokenHolder(ctx context.Context, r custody.Redemption) (member.ID, error) {
	h, err := s.findHolder(ctx, r)
	return h.id, err
}

func (s *Station) findHolder(ctx context.Context, r custody.Redemption) (holder, error) {
	invite := r.Member.Invite
	last, asked := s.holders.Load(invite)
	if h, _ := last.(holder); h.sure || h.id == r.Member.ID && time.Now().Before(h.until) {
		return h, nil
	}
	ours, known, err := s.custody.Redeemed(invite)
	if err != nil {
		return holder{}, err
	}
	timeout := redeemTimeout
	if !asked && ours.Member == r.Member {
		timeout = notedTimeout
	}

	// Ask before telling, or a latecomer would win wherever the first member is not yet known.
	keepers := peers.RecordKeepers(s.x)
	if known || peers.IsMajority(s.x, func(id member.ID) bool { return !s.x.Health.Down(id) }) { // otherwise it can't do without those that seem to be down
		keepers = peers.Up(s.x, keepers)
	}
	answers, err := s.askHolder(ctx, timeout, keepers, invite)
	first, sure := s.mostName(answers)
	if err == nil && !sure {
		r.Electorate = s.electorate()
		first = r
		heardOf := false
		for _, a := range answers {
			named := a.First.Member.Invite == invite && !a.First.Member.ID.IsZero()
			if heardOf = heardOf || named; named && a.First.Member != r.Member {
				first = a.First
			}
		}
		if heardOf = heardOf || s.x.ProvesJoin(link.Shown(ctx), r.Member) || s.hasShownProof(r.Member); known {
			first = ours
		} else if !heardOf && !s.mostAnswer(answers) {
			return holder{}, op.Unreachable("this station has not heard of the token of %s, and most witnesses are out of reach, catching up "+
				"or in doubt; start them or, after a restore, try again once repair --accept-loss has been run", r.Member.ID)
		} else if !heardOf {
			first = s.redeemAtOne(ctx, timeout, answers, r)
		}
		delete(answers, s.self)
		if answers, err = s.askRedeem(ctx, timeout, slices.Collect(maps.Keys(answers)), first); err == nil {
			answers, err = s.breakTie(ctx, invite, answers)
		}
		if first, sure = s.mostName(answers); !sure {
			first = answers[s.self].First
		}
	}
	if err == nil && first.Member != answers[s.self].First.Member {
		err = s.custody.CorrectRedemption(first)
	}
	if err != nil {
		return holder{}, err
	}
	h := holder{first.Member.ID, sure, time.Now().Add(doubtInterval)}
	if sure {
		s.holders.Store(invite, h)
	} else if asked { // what another request has found out meanwhile stays
		s.holders.CompareAndSwap(invite, last, h)
	} else {
		s.holders.LoadOrStore(invite, h)
	}
	return h, nil
}

// checkTokens puts this station's notes of some tokens right, where most witnesses name another member. A join that failed
// may have left such a note, which the true member's calls at other stations don't reach.
func (s *Station) checkTokens(ctx context.Context, invites []member.ID) {
	decided := func(invite member.ID) bool { return s.checkToken(ctx, invite) }
	for pause := time.Second; pause < doubtInterval; pause *= 2 { // the next inventory finds what is left again
		if invites = slices.DeleteFunc(invites, decided); len(invites) == 0 || op.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// checkToken is one try of checkTokens for one token. It reports whether the token is decided.
func (s *Station) checkToken(ctx context.Context, invite member.ID) bool {
	answers, err := s.askHolder(ctx, redeemTimeout, peers.RecordKeepers(s.x), invite)
	first, decided := s.mostName(answers)
	if !decided {
		first, decided = s.tieWinner(invite, answers)
	}
	return err == nil && decided && (first.Member == answers[s.self].First.Member || s.custody.CorrectRedemption(first) == nil)
}

// redeemAtOne tells a new token to the first witness that has answered, before any other, and returns the member that it names.
// Joins that race then agree on one of them, where they could split the witnesses for good.
func (s *Station) redeemAtOne(ctx context.Context, timeout time.Duration, answers map[member.ID]redeemAnswer, r custody.Redemption) custody.Redemption {
	witnesses := s.roster().Witnesses()
	i := slices.IndexFunc(witnesses, func(id member.ID) bool { return answers[id].CaughtUp })
	if i < 0 || witnesses[i] == s.self {
		return r
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a, err := s.callRedeem(ctx, witnesses[i], r)
	if err != nil || a.First.Member.Invite != r.Member.Invite || a.First.Member.ID.IsZero() {
		return r
	}
	return a.First
}

func (s *Station) callRedeem(ctx context.Context, id member.ID, r custody.Redemption) (redeemAnswer, error) {
	a, err := link.Call[custody.Redemption, redeemAnswer](ctx, s.x.Node, link.Target{ID: id}, redeemMethod, r)
	if err == nil && !a.First.Member.ID.IsZero() && !a.First.Genuine(s.x.Self.Atlas()) {
		err = fmt.Errorf("station %s names a member that no token has made", id)
	}
	if len(a.Revocation) > 0 {
		_, _ = s.x.Rosters.MergeFrom(member.ID{}, a.Revocation) // or else the heartbeats bring it
	}
	return a, err
}

// askHolder is askRedeem for a question, which notes nothing.
func (s *Station) askHolder(ctx context.Context, timeout time.Duration, others []member.ID, invite member.ID) (map[member.ID]redeemAnswer, error) {
	return s.askRedeem(ctx, timeout, others, custody.Redemption{Member: member.Member{Invite: invite}})
}

// askRedeem returns this station's answer with those that come in time. A question ends once most witnesses agree.
func (s *Station) askRedeem(ctx context.Context, timeout time.Duration, others []member.ID, r custody.Redemption) (map[member.ID]redeemAnswer, error) {
	own, err := s.serveRedeem(ctx, r.Member, r)
	if err != nil {
		return nil, err
	}
	question := r.Member.ID.IsZero()
	if !question {
		r = own.First // another request may have come first
	}
	askCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := map[member.ID]redeemAnswer{s.self: own}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range others {
		wg.Go(func() {
			a, err := s.callRedeem(askCtx, id, r)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[id] = a
			if _, sure := s.mostName(answers); sure && question {
				cancel()
			}
		})
	}
	wg.Wait()
	return answers, ctx.Err()
}

// mostAnswer reports whether most witnesses have answered, and have caught up.
func (s *Station) mostAnswer(answers map[member.ID]redeemAnswer) bool {
	witnesses := s.roster().Witnesses()
	unheard := func(id member.ID) bool { return !answers[id].CaughtUp }
	return len(slices.DeleteFunc(slices.Clone(witnesses), unheard)) >= quorum.Majority(len(witnesses))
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
func (s *Station) serveRedeem(_ context.Context, from member.Member, r custody.Redemption) (a redeemAnswer, err error) {
	if a.CaughtUp = s.knows(); r.Member.ID.IsZero() {
		var known bool
		// Another station counts this answer towards a majority that must outlast a crash.
		if a.First, known, err = s.custody.Redeemed(r.Member.Invite); known && !from.ID.IsZero() {
			err = s.custody.SaveRedemption(r.Member.Invite)
		}
	} else {
		a.First, err = s.custody.Redeem(r)
	}
	a.Revocation = s.roster().ProofOfRevocation(member.Member{ID: a.First.Member.ID, Invite: r.Member.Invite})
	return a, err
}

// serveHolders leaves a boat with the list that it has, while this station's may be old.
func (s *Station) serveHolders(_ context.Context, _ member.Member, known exchange.HolderRequest) (exchange.HolderPage, error) {
	if !readWitness(s, (*quorum.Witness).Intact) || s.inDoubt() {
		return exchange.HolderPage{More: true}, nil
	}
	return s.custody.Holders(known)
}

func (s *Station) noteRefused(m member.Member, credential []byte) {
	select {
	case s.refused <- custody.Redemption{Member: m, Credential: credential}:
	default: // it is noted when it next calls
	}
}

// barLoop bars the tokens of revoked members, so that none comes back under a new key.
func (s *Station) barLoop(ctx context.Context) {
	for {
		changed, pause := s.x.Rosters.Changed(), time.Hour
		all, err := s.custody.RevokedRedemptions()
		for _, r := range all {
			if !s.bar(ctx, r) {
				pause = doubtInterval
			}
		}
		if err != nil {
			s.log.Warn("can't bar the tokens of revoked members", "error", err)
		}
		for again := time.After(pause); changed != nil; {
			select {
			case r := <-s.refused:
				if !s.bar(ctx, r) && pause > doubtInterval {
					changed = nil
				}
			case <-changed:
				changed = nil
			case <-again:
				changed = nil
			case <-ctx.Done():
				return
			}
		}
	}
}

// bar bars the token of a revoked member, if most witnesses say that it made that member: it can certify any key.
// It reports false if that is yet to be decided.
func (s *Station) bar(ctx context.Context, r custody.Redemption) (decided bool) {
	roster := s.roster()
	barred := roster.WithBarred(r.Credential)
	if barred == roster {
		return true
	}
	if !roster.Revoked(member.Member{Invite: r.Member.Invite}) {
		if h, err := s.findHolder(ctx, r); err != nil || !h.sure || h.id != r.Member.ID {
			return h.sure
		}
	}
	_, err := s.x.Rosters.Merge(barred)
	if err != nil {
		s.log.Warn("can't bar the token of a revoked member", "member", r.Member.ID, "error", err)
	}
	return err == nil
}
