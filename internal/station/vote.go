package station

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

var voteMethod = link.Method{Name: "vote", MaxBytes: 256 << 20}

type voteRequest struct {
	Root      history.Root
	Seal      seal.Seal     `cbor:",omitzero"`
	Calls     chunk.Hash    `cbor:",omitzero"` // see seal.HashCalls
	Frames    []chunk.Frame // what the sequencer wrote for it; the rest is fetched
	Witnesses []member.ID
	Lives     quorum.Lives
	Copies    *broadcast.CopyNews `cbor:",omitempty"`
}

func (r voteRequest) motion() seal.Motion {
	return seal.Motion{Root: r.Root.Hash, Calls: r.Calls, Witnesses: r.Witnesses}
}

// putToVote sends a root to the witnesses and, if that is cheap, to the stations that
// wait for it. It returns as soon as the outcome is clear, and the other calls go on.
// The ayes are as in seal.Freshness.
func (s *Station) putToVote(ctx context.Context, req voteRequest, askers []member.ID) (_ quorum.Outcome, ayes [][]byte) {
	roster := quorum.Roster{Witnesses: s.roster().Witnesses(), Others: s.others()}
	proposal := quorum.Proposal{Self: s.self, Roster: roster, Askers: askers, Down: s.x.Health.Down}
	req.Frames, proposal.Bytes = firstFrames(req.Frames)
	proposal.Bytes += req.Copies.Bytes()
	tally := quorum.NewTally(proposal)
	req.Witnesses, req.Lives = roster.Witnesses, readWitness(s, (*quorum.Witness).Lives)
	type reply struct {
		from   member.ID
		ballot quorum.Ballot
		err    error
	}
	replies := make(chan reply, len(tally.Audience()))
	for _, id := range tally.Audience() {
		s.spawn(func(ctx context.Context) {
			ballot, err := s.askForBallot(ctx, id, req)
			if err == nil { // also if it comes too late to count
				s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action { return m.Meet(now, ballot.Lives) })
			}
			replies <- reply{id, ballot, err}
		})
	}
	for signed := map[member.ID][]byte{}; ; {
		select {
		case r := <-replies:
			if r.err == nil {
				tally.Count(r.from, r.ballot)
				signed[r.from] = r.ballot.Aye
			} else {
				tally.Fail(r.from)
			}
			if _, answered := errors.AsType[*link.RemoteError](r.err); !answered && errors.Is(r.err, op.ErrUnreachable) {
				s.x.Health.Failed(r.from)
			}
		case <-ctx.Done():
			return quorum.Outcome{}, nil
		}
		if outcome, clear := tally.Outcome(); clear {
			ayes = make([][]byte, len(req.Witnesses))
			for i, id := range req.Witnesses {
				if tally.Agrees(id) {
					ayes[i] = signed[id]
				}
			}
			return outcome, ayes
		}
	}
}

// maxVoteBytes bounds the frames of a vote. A large top tree or log has more, and the witnesses fetch those.
const maxVoteBytes = link.MaxMessage * 3 / 4

// firstFrames returns the frames that fit in a vote, and about how many bytes they take.
func firstFrames(frames []chunk.Frame) (_ []chunk.Frame, bytes int) {
	for i, f := range frames {
		size := len(f.Body) + 2*len(f.Hash)
		if bytes+size+32*i > maxVoteBytes { // the last term is for the names of the fields
			return frames[:i], bytes
		}
		bytes += size
	}
	return frames, bytes
}

// askForBallot also saves the heads that the station has beyond the root.
func (s *Station) askForBallot(ctx context.Context, id member.ID, req voteRequest) (quorum.Ballot, error) {
	ctx, cancel := context.WithTimeout(ctx, quorum.VoteTimeout+s.x.Slack())
	defer cancel()
	ballot, err := link.Call[voteRequest, quorum.Ballot](ctx, s.x.Node, link.Target{ID: id}, voteMethod, req)
	if err == nil {
		ballot.Counts = ballot.Counts && req.motion().SignedBy(id, ballot.Aye)
		err = s.hear(ctx, ballot.Beyond, id)
	}
	return ballot, err
}

// serveVote saves the root, casts a ballot and reads the heads. Package quorum explains why it must be in that order.
func (s *Station) serveVote(ctx context.Context, from member.Member, req voteRequest) (ballot quorum.Ballot, err error) {
	if err := s.broadcast.TakeRoot(ctx, from.ID, req.Root, req.Seal, req.Frames, req.Copies); err != nil {
		return ballot, err
	}
	w, cast := &s.witness, make(chan quorum.Ballot, 1)
	s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action {
		if !m.Intact() && s.mayAnswer(m) && len(m.Awaited()) > 0 { // those are down, so no call should wait for this ballot
			cast <- quorum.Ballot{Stuck: true, Lives: m.Lives()}
			return m.Meet(now, req.Lives)
		}
		w.votes++
		w.ballots[w.votes] = cast
		return m.Vote(now, w.votes, req.Witnesses, req.Lives)
	})
	select {
	case ballot = <-cast:
	case <-ctx.Done():
		return ballot, ctx.Err()
	}
	for _, head := range s.heads.list() {
		if contained, err := s.supersedes(ctx, req.Root, head); err != nil {
			return quorum.Ballot{}, err
		} else if !contained {
			ballot.Beyond = append(ballot.Beyond, head)
		}
	}
	if ballot.Counts && len(ballot.Beyond) == 0 {
		ballot.Aye = req.motion().Sign(s.x.Self)
	}
	return ballot, nil
}

// publish puts a sealed root to the vote. The late frames follow once the outcome is clear.
func (d *driver) publish(ctx context.Context, a epoch.Vote, frames, late []chunk.Frame) epoch.Event {
	sealed := d.x.Seals.Of(a.Root.Hash)
	var copies *broadcast.CopyNews
	if len(a.Locations)+len(late) > 0 {
		copies = &broadcast.CopyNews{Built: builder.HintsOf(a.Locations), Bases: a.Bases}
	}
	if len(late) > 0 {
		copies.Top = &broadcast.LateTop{Root: a.Root.Hash, From: d.self}
		defer d.spawn(func(ctx context.Context) { d.broadcast.SendTop(ctx, a.Root.Hash, late) })
	}
	calls, paths := seal.HashCalls(a.Nonces)
	outcome, ayes := d.putToVote(ctx, voteRequest{Root: a.Root, Seal: sealed, Calls: calls, Frames: frames, Copies: copies}, a.Askers)
	voted := epoch.Voted{Number: a.Number, Seal: sealed, Safe: outcome.Safe, Fresh: outcome.Fresh, Hopeful: outcome.Hopeful}
	if outcome.Fresh {
		voted.Proofs = map[seal.Nonce]seal.Freshness{}
		for nonce, path := range paths {
			voted.Proofs[nonce] = seal.Freshness{Path: path, Ayes: ayes}
		}
	}
	return voted
}

// meetVoters takes the sequencer's roster if a caller with this station's would refuse an answer's proof that it is fresh.
// The witnesses have then just changed.
func (s *Station) meetVoters(ctx context.Context, nonce seal.Nonce, f epoch.Finish) {
	if len(f.Freshness.Ayes) > 0 && !f.Freshness.Proves(f.Answer.Root.Hash, nonce, s.roster().Witnesses()) {
		ctx, cancel := context.WithTimeout(ctx, peers.PingTimeout)
		defer cancel()
		_ = s.x.ShareRosterNews(ctx, link.Target{ID: f.Sequencer}) // or the root is not fresh for that caller
	}
}
