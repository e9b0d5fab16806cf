package station

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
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
	Ancestry  history.AncestrySummary
	Frames    []chunk.Frame // what the sequencer wrote for it; the rest is fetched
	Witnesses []member.ID
	Lives     quorum.Lives
	Copies    *broadcast.CopyNews `cbor:",omitempty"`
}

// putToVote sends a root to the witnesses and, if that is cheap, to the stations that
// wait for it. It returns as soon as the outcome is clear, and the other calls go on.
func (s *Station) putToVote(ctx context.Context, root history.Root, frames []chunk.Frame, copies *broadcast.CopyNews, askers []member.ID) quorum.Outcome {
	roster := quorum.Roster{Witnesses: s.roster().Witnesses(), Others: s.others()}
	proposal := quorum.Proposal{Self: s.self, Roster: roster, Askers: askers, Down: s.x.Health.Down}
	frames, proposal.Bytes = firstFrames(frames)
	proposal.Bytes += copies.Bytes()
	tally := quorum.NewTally(proposal)
	req := voteRequest{root, s.ancestry.Summaries.Of(root.Hash), frames, roster.Witnesses, readWitness(s, (*quorum.Witness).Lives), copies}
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
	for {
		select {
		case r := <-replies:
			if r.err == nil {
				tally.Count(r.from, r.ballot)
			} else {
				tally.Fail(r.from)
			}
			if _, answered := errors.AsType[*link.RemoteError](r.err); !answered && errors.Is(r.err, op.ErrUnreachable) {
				s.x.Health.Failed(r.from)
			}
		case <-ctx.Done():
			return quorum.Outcome{}
		}
		if outcome, clear := tally.Outcome(); clear {
			return outcome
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
		err = s.hear(ctx, ballot.Beyond, id)
	}
	return ballot, err
}

// serveVote saves the root, casts a ballot and reads the heads. Package quorum explains why it must be in that order.
func (s *Station) serveVote(ctx context.Context, from member.Member, req voteRequest) (ballot quorum.Ballot, err error) {
	if err := s.broadcast.TakeRoot(ctx, from.ID, req.Root, req.Ancestry, req.Frames, req.Copies); err != nil {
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
	return ballot, nil
}

// publish puts a root to the vote. The late frames follow once the outcome is clear.
func (d *driver) publish(ctx context.Context, a epoch.Vote, frames, late []chunk.Frame) epoch.Event {
	ancestrySummary := d.ancestry.Publish(op.WithTimeout(ctx, peers.FetchTimeout(d.x)), a.Root)
	var copies *broadcast.CopyNews
	if len(a.Locations)+len(late) > 0 {
		copies = &broadcast.CopyNews{Built: builder.HintsOf(a.Locations), Bases: a.Bases}
	}
	if len(late) > 0 {
		copies.Top = &broadcast.LateTop{Root: a.Root.Hash, From: d.self}
		defer d.spawn(func(ctx context.Context) { d.broadcast.SendTop(ctx, a.Root.Hash, late) })
	}
	outcome := d.putToVote(ctx, a.Root, frames, copies, a.Askers)
	return epoch.Voted{Number: a.Number, Ancestry: ancestrySummary, Safe: outcome.Safe, Fresh: outcome.Fresh, Hopeful: outcome.Hopeful}
}
