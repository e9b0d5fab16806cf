package exchange

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Everyone who wants a parcel asks the same custodian. That serves the first few
// stations of a crowd itself, and refers each later one to an earlier one, which
// passes the pieces on as they come. So a crowd forms a tree, and a lone query
// has no further hop.
//
// Only a packer makes heartbeats; relays pass them on. So a station that waits for a
// dead relay, or in a circle of them, hears nothing, and goes back to insist.

var parcelMethod = link.Method{Name: "parcel", Least: member.Reader, MaxConcurrent: 256, MaxBytes: 1 << 20, Bulk: true}

const (
	// A packer serves fanOut stations. A relay serves fewer, as the stations that ask first relay all of a query's parcels.
	fanOut, relayFanOut = 4, 2
	// mostTakers is the size of crowd from which boats must go through their stations.
	mostTakers = 16

	// A source that sends neither pieces nor heartbeats for parcelStall is passed over.
	// Those further down the tree wait longer, so that only the highest goes back.
	// The longest wait must be less than a boat's gatherStall.
	parcelStall  = 3500 * time.Millisecond
	stallPerStep = 400 * time.Millisecond
	maxSteps     = 5
	// heartbeatTimeout is how long heartbeats are believed with nothing else arriving.
	heartbeatTimeout = 20 * time.Second
)

type parcelRequest struct {
	Label    label `cbor:"1,keyasint"`
	Small    bool  `cbor:"2,keyasint,omitempty"` // it is for a query of few segments
	Referred bool  `cbor:"3,keyasint,omitempty"` // to the station asked, which may still be getting it
	Insist   bool  `cbor:"4,keyasint,omitempty"` // a referral has failed
}

// A referral starts the answer to a parcelRequest. Unless it names a station, the pieces follow.
type referral struct {
	To    *member.ID `cbor:"1,keyasint,omitempty"`
	Steps uint8      `cbor:"2,keyasint,omitempty"` // from the packer to that station
}

func (x *server) serveParcel(ctx context.Context, s *link.Stream) error {
	var req parcelRequest
	if err := s.Recv(&req); err != nil {
		return err
	}
	sel, err := req.Label.Select.Selector()
	if err != nil {
		return err
	}
	station := s.Peer().Role == member.Station
	relaying := req.Referred && station
	p := x.parcels.find(req.Label.key())
	if p == nil && !relaying {
		p = x.packHeld(ctx, req, sel)
	}
	if p != nil {
		defer p.release()
	}
	if p == nil || !p.own && !relaying {
		return op.Unreachable("it lacks segment %s", req.Label.Segment.Hash.Short())
	}
	if !relaying && !req.Insist {
		ahead := p.enlist(s.Peer().ID)
		if !station && len(ahead) >= mostTakers {
			return op.Unreachable("too many want segment %s of it at once", req.Label.Segment.Hash.Short())
		}
		if r := x.refer(ahead); station && r.To != nil {
			return s.Queue(r)
		}
	}
	if err := s.Send(referral{}); err != nil {
		return err
	}
	return p.read(ctx, func(piece []byte) error { return sendPiece(s, piece) })
}

// refer picks the relay for a station that asked after the given members.
func (x *server) refer(ahead []member.ID) (r referral) {
	roster := x.Rosters.Roster()
	ahead = slices.DeleteFunc(slices.Clone(ahead), func(id member.ID) bool {
		_, station := roster.Station(id)
		return !station
	})
	if len(ahead) < fanOut {
		return r
	}
	relayOf := func(n int) int { return (n - fanOut) / relayFanOut }
	r.To = &ahead[relayOf(len(ahead))]
	for n := len(ahead); n >= fanOut; n = relayOf(n) {
		r.Steps++
	}
	return r
}

// Round trips within about one tripStep count as equal.
const tripStep = 40 * time.Millisecond

// packersOf lists the stations to ask for a parcel: the builders of a new segment, and then the nearest custodians, as a
// parcel takes several round trips on a connection that has been idle. Among equals, different selections start at different ones.
func (x *Exchange) packersOf(l label) []member.ID {
	roster := x.Rosters.Roster()
	ranked, key := roster.Rank(l.Segment.Anchor), l.key()
	if n := min(len(ranked), roster.Copies()); n > 0 {
		first := int(key[0]) % n
		ranked = slices.Concat(ranked[first:n], ranked[:first], ranked[n:min(len(ranked), likelyHolders(roster))])
		if x.isStation() { // a boat has yet to measure them
			slices.SortStableFunc(ranked[:n], func(a, b member.ID) int { return cmp.Compare(x.rtt(a)/tripStep, x.rtt(b)/tripStep) })
		}
		sequencerLast(roster, ranked[:n])
		copy(ranked, x.Health.UpFirst(ranked[:n]))
	}
	return slices.DeleteFunc(x.Builders.Before(l.Segment.Anchor, ranked), func(id member.ID) bool {
		return id == x.Self.ID() || x.Health.Ailing(id) || x.isStation() && x.Node.Silence(id) > custodianStall+x.Slack()
	})
}

// twinFirst has half of all parcels ask for a new segment at the custodians that no hint names. Hints know only the builder
// on the sequencer's side, and one of those is nearly always the other side's. The misses cost a round trip each, so this is
// for a query that has other parcels to get on with.
func (x *Exchange) twinFirst(l label, packers []member.ID) []member.ID {
	if l.key()[1]%2 == 0 {
		return packers
	}
	hinted, custodians := x.Builders.Of(l.Segment.Anchor), x.Rosters.Roster().Custodians(l.Segment.Anchor)
	var twins, rest []member.ID
	for _, id := range packers {
		if slices.Contains(custodians, id) && !slices.Contains(hinted, id) && !x.Health.doubtful(id) {
			twins = append(twins, id)
		} else {
			rest = append(rest, id)
		}
	}
	return append(twins, rest...)
}

// fetchParcel fills p from the first of some packers that has it. Once it has a piece from one, no other can go on from there.
func (x *Exchange) fetchParcel(ctx context.Context, req parcelRequest, packers []member.ID, p *parcel) error {
	err := op.Unreachable("no custodian is in reach")
	begun := false
	ask := func(id member.ID, req parcelRequest, steps uint8) (r referral) {
		stall := parcelStall + time.Duration(min(steps, maxSteps))*stallPerStep
		r, err = x.askParcel(ctx, id, req, stall, p.heartbeat, func(in *watch) error {
			for {
				piece, err := readPiece(in)
				switch {
				case err != nil:
					return err
				case piece[0] == pieceHeartbeat:
					in.heardHeartbeat()
					p.heartbeat()
					continue
				case isEnd(piece):
					return endError(piece[0])
				}
				if err := p.add(piece); err != nil {
					return err
				}
				begun = true
				in.advanced()
			}
		})
		if err == errStalled && !req.Referred { // a relay may only be waiting for another
			x.Health.noteStall(id)
		}
		return r
	}
	over := func() bool { return err == nil || begun || errors.Is(err, errTooLarge) || ctx.Err() != nil }
	for i, id := range packers {
		if i > 0 {
			p.heartbeat()
		}
		if r := ask(id, req, 0); r.To != nil {
			referred, insistent := req, req
			referred.Referred, insistent.Insist = true, true
			if !x.Health.Benched(*r.To) {
				ask(*r.To, referred, r.Steps)
			}
			if !over() {
				p.heartbeat()
				ask(id, insistent, 0)
			}
		}
		if over() {
			break
		}
	}
	return err
}

func endError(end byte) error {
	switch end {
	case endWhole:
		return nil
	case endTooLarge:
		return errTooLarge
	}
	return op.Unreachable("its parcel broke off")
}

var errReferred = op.Unreachable("it referred to another station")

// askParcel makes one request, and has receive read the pieces. A referral comes with errReferred.
func (x *Exchange) askParcel(ctx context.Context, id member.ID, req parcelRequest, stall time.Duration, moving func(), receive func(*watch) error) (r referral, err error) {
	err = x.watched(ctx, link.Target{ID: id}, parcelMethod, req, stall, func(in *watch) error {
		in.moving = moving
		var answer referral
		if err := in.stream.Recv(&answer); err != nil {
			return err
		}
		if r = answer; r.To != nil {
			return errReferred
		}
		return receive(in)
	})
	return r, err
}
