package exchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// leastParcelBits is the least size of segments for which parcels pay: each has
// a request ashore and a compression model to itself.
const leastParcelBits = 8

// isWhole reports whether s is a top node or a segment.
func isWhole(s prolly.Subtree) bool {
	return s.Anchor == nil || s.Level == 0 && bytes.Equal(s.Span.Lo, s.Anchor)
}

// inParcels reports whether a boat's job is one for parcels. On a thin link a referral would cost more than it saves,
// and a parcel's batch may take minutes.
func (j *job) inParcels() bool {
	s := j.want.Select
	return j.want.Depth == fetch.Leaves && s.Range != 0 && !j.plain && !j.fine && j.x.Node.Lag() < link.ThinLag &&
		j.x.Self.SegmentBits() >= leastParcelBits
}

// fromStation asks a boat's station, and returns what it did not supply.
func (j *job) fromStation(ctx context.Context, to link.Target, todo []prolly.Subtree) []prolly.Subtree {
	var whole, parts []prolly.Subtree
	begun := j.x.startsOf(todo, brokeEarly, brokeLate) // only a walk goes on from those
	for _, s := range todo {
		if j.inParcels() && isWhole(s) && !slices.ContainsFunc(begun, func(k partial.Key) bool { return k.Chunk == s.Hash }) {
			whole = append(whole, s)
		} else {
			parts = append(parts, s)
		}
	}
	var wg sync.WaitGroup
	wg.Go(func() { parts = j.from(ctx, to, parts, true) })
	if len(whole) > 0 {
		whole = j.inParcelsFrom(ctx, to, whole)
	}
	wg.Wait()
	return inKeyOrder(append(whole, parts...))
}

// inParcelsFrom leaves what doesn't come in parcels to a plain walk, for which
// the station looks everywhere and checks what it passes on.
func (j *job) inParcelsFrom(ctx context.Context, to link.Target, todo []prolly.Subtree) []prolly.Subtree {
	r := &reception{job: j}
	to, err := r.deliverAnywhere(ctx, to, todo)
	if again := inKeyOrder(r.broken); err == nil && len(again) > 0 {
		r.broken = nil
		err = r.deliver(ctx, to, deliverRequest{From: again, NoRefer: true, Stay: true})
	}
	if err == nil && len(r.broken) == 0 && !r.partial {
		return nil
	}
	left, missingErr := fetch.Missing(ctx, j.x.Store, todo, j.sel, fetch.Leaves)
	switch {
	case missingErr != nil && ctx.Err() != nil:
		return todo
	case missingErr != nil:
		j.failed(ctx, to, storeError{missingErr})
		return todo
	case err == nil:
	case errors.As(err, new(storeError)), errors.Is(err, op.ErrUnreachable), IsRefusal(err), ctx.Err() != nil:
		j.failed(ctx, to, err)
		return left
	default:
		// The station may only have passed on another's lie, and others may have the same.
		j.x.Log.Warn("passing over parcels", "peer", to, "error", err)
		j.plain = true
	}
	return j.from(ctx, to, left, true)
}

// A reception is a boat's end of one query's parcels.
type reception struct {
	*job

	mu      sync.Mutex
	broken  []prolly.Subtree // segments to ask the station for again
	partial bool             // some parcel left nodes to a plain walk
}

func (r *reception) note(segment prolly.Subtree, end byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch end {
	case endWhole:
	case endTooLarge:
		r.partial = true
	default:
		r.broken = append(r.broken, segment)
	}
}

// mostMoves is how often a boat that is turned away tries another station.
// Unless the fleet is small, it is choosy at the first choosyTries stations.
const mostMoves, choosyTries = 3, 2

// deliverAnywhere is deliver, at another station if the first is crowded. It returns the last that it asked.
func (r *reception) deliverAnywhere(ctx context.Context, to link.Target, from []prolly.Subtree) (link.Target, error) {
	var crowded []member.ID
	for req := (deliverRequest{From: from}); ; {
		req.Choosy = len(crowded) < choosyTries && len(r.x.Rosters.Roster().Stations()) > member.SmallFleet
		err := r.deliver(ctx, to, req)
		if req.Stay || err != ending(endCrowded) {
			return to, err
		}
		crowded = append(crowded, to.ID)
		avoid := func(id member.ID) bool { return slices.Contains(crowded, id) || r.x.Health.Down(id) }
		if len(crowded) == mostMoves {
			avoid = r.x.allButOwn(avoid)
		}
		briefly, cancel := context.WithTimeout(ctx, dialTimeout)
		other, err := r.x.Node.Nearest(briefly, avoid)
		if cancel(); err == nil {
			to = link.Target{ID: other}
		}
		req.Stay = err != nil || len(crowded) == mostMoves
	}
}

// allButOwn avoids all stations but the first of this boat's own order that is not avoided already. The last station can't
// turn a boat away, so it must not be chosen for being connected or quick to answer, as it then is for many others.
func (x *Exchange) allButOwn(avoid func(member.ID) bool) func(member.ID) bool {
	self := x.Self.ID()
	for own := range x.Rosters.Roster().Order(self[:]) {
		if !avoid(own) {
			return func(id member.ID) bool { return id != own }
		}
	}
	return avoid
}

// deliver makes one request of a station, and follows its referrals.
func (r *reception) deliver(ctx context.Context, to link.Target, req deliverRequest) error {
	req.Select, req.Mixed, req.Timeout = r.want.Select, r.want.AnyOrder, cmp.Or(op.Timeout(ctx), gatherTimeout)
	var referred []prolly.Subtree
	err := r.x.watched(ctx, to, deliverMethod, req, r.stall, func(in *watch) error {
		return r.unpack(in, func(u *unpacker, keep func(chunk.Frame, chunk.Chunk) error) error {
			take := func(u *unpacker, segment prolly.Subtree) error {
				end, err := u.parcel(segment, r.sel, keep)
				if end == endReferred {
					referred = append(referred, segment)
					_, err = r.x.Rosters.Homes().Merge(u.home)
				} else {
					r.note(segment, end)
				}
				return err
			}
			later, err := traverse(req.From, r.sel, fetch.Leaves, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
				if s.Anchor != nil && req.Mixed {
					return chunk.Chunk{}, false, nil
				} else if s.Anchor != nil {
					return chunk.Chunk{}, false, take(u, s)
				}
				frame, c, err := u.node(s.Hash)
				if err != nil {
					return c, false, err
				}
				return c, true, keep(frame, c)
			})
			if err != nil || !req.Mixed {
				return err
			}
			return u.mixed(later, take)
		})
	})
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parcelsAhead)
	for _, segment := range referred {
		g.Go(func() error { return r.fromPacker(ctx, segment) })
	}
	return g.Wait()
}

// directStall is longer than a station's, as a boat must dial first, over a worse link.
const directStall = 5 * time.Second

// fromPacker asks a custodian for a segment. It fails only if this peer can't keep what came.
func (r *reception) fromPacker(ctx context.Context, segment prolly.Subtree) error {
	req, end := parcelRequest{Label: labelOf(segment, r.want.Select)}, endBroken
	packers := r.x.packersOf(req.Label)
	for _, id := range packers[:min(len(packers), member.MinCopies-1)] {
		_, err := r.x.askParcel(ctx, id, req, directStall, nil, func(in *watch) error {
			return r.unpack(in, func(u *unpacker, keep func(chunk.Frame, chunk.Chunk) error) (err error) {
				end, err = u.parcel(segment, r.sel, keep)
				return err
			})
		})
		if errors.As(err, new(storeError)) {
			return err
		}
		if _, answered := errors.AsType[*link.RemoteError](err); err == nil || answered || ctx.Err() != nil {
			break
		}
		r.x.Health.Failed(id)
	}
	r.note(segment, end)
	return nil
}

// unpack gives read the nodes of an answer, and the way to keep them.
func (r *reception) unpack(in *watch, read func(u *unpacker, keep func(chunk.Frame, chunk.Chunk) error) error) error {
	k := r.newKeeper()
	frames, _ := r.x.newResumer(nil, &in.next.node)
	frames.byteStream = in
	u := &unpacker{in: frames, heardHeartbeat: in.heardHeartbeat, next: &in.next}
	err := read(u, func(frame chunk.Frame, c chunk.Chunk) error {
		r.advanced()
		in.advanced()
		return k.keep(frame, c)
	})
	return cmp.Or(k.wait(), err)
}
