package exchange

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A boat's query is a walk in which each segment comes as a parcel. Its station
// passes them on, unless that would crowd its link or a large call, for no other boat's benefit:
// then it sends only the top nodes, and refers the boat to the custodians.

var deliverMethod = link.Method{Name: "deliver", Least: member.Reader, MaxConcurrent: 64, MaxBytes: maxWalkRequest}

const (
	// A query has parcelsAhead on their way at once, or as many more as are likely to fit in bytesAhead.
	parcelsAhead, mostAhead = 32, 512
	bytesAhead              = 16 << 20
	// A query of fewer segments than this is small, and is never referred.
	manySegments = 5
	// Nor is one of more than this, for which the boat would have to dial most stations.
	mostReferred = 128
	// mostRelayed is how many large queries a station passes on before it refers the next.
	mostRelayed = 1
	// mostDeliveries is how many it passes on at once, those that repeat each other included,
	// before it turns boats away. They pick stations at random, and the unluckiest would get twice the mean.
	mostDeliveries = 16
	// fewDeliveries fill a usual station's link. With so many, it turns away a boat that has many others to choose from.
	fewDeliveries = 4
)

type deliverRequest struct {
	From    []prolly.Subtree `cbor:"1,keyasint"` // top nodes and whole segments
	Select  index.Selection  `cbor:"2,keyasint"`
	Timeout time.Duration    `cbor:"3,keyasint"` // for top nodes that the station lacks
	NoRefer bool             `cbor:"4,keyasint,omitempty"`
	Stay    bool             `cbor:"5,keyasint,omitempty"` // the boat will try no other station
	Choosy  bool             `cbor:"6,keyasint,omitempty"` // it is likely to find a station that is not busy
	Mixed   bool             `cbor:"7,keyasint,omitempty"` // all top nodes come first, and then the parcels as they are ready
}

func (x *server) serveDeliver(ctx context.Context, s *link.Stream) error {
	var req deliverRequest
	if err := s.Recv(&req); err != nil {
		return err
	}
	sel, err := req.Select.Selector()
	if err != nil {
		return err
	}
	if !disjoint(req.From) {
		return op.BadInput("the subtrees of a walk overlap")
	}
	if !req.Stay {
		var stop func()
		ctx, stop = x.Health.UntilBenched(ctx, x.Self.ID())
		defer stop()
		if x.Health.Benched(x.Self.ID()) {
			return sendFrame(s, []byte{endCrowded})
		}
	}
	top := fetch.Want{From: req.From, Select: req.Select, Depth: fetch.Top}
	if err := x.reader().Ensure(op.WithTimeout(ctx, min(req.Timeout, gatherTimeout)), top); err != nil {
		return err
	}
	segments, err := selectedSegments(ctx, x.Store, req.From, sel)
	if err != nil {
		return err
	}
	d := &delivery{x: x, stream: s, selection: req.Select, sel: sel, waiting: segments, small: len(segments) < manySegments, mixed: req.Mixed}
	defer d.close()
	if !d.small {
		req.NoRefer = req.NoRefer || len(segments) > mostReferred || slices.ContainsFunc(segments, x.misleadsBoats)
		busy := x.Busy.Load()
		instead, done := x.traffic.admit(d.keys(), req, busy != nil && (*busy)())
		defer done()
		if instead == endCrowded {
			return sendFrame(s, []byte{endCrowded})
		}
		d.refer = instead == endReferred
	}
	_, err = traverse(req.From, sel, fetch.Leaves, func(sub prolly.Subtree) (chunk.Chunk, bool, error) {
		if ctx.Err() != nil {
			return chunk.Chunk{}, false, context.Cause(ctx)
		} else if sub.Anchor != nil && d.mixed {
			return chunk.Chunk{}, false, nil
		} else if sub.Anchor != nil {
			return chunk.Chunk{}, false, d.sendSegment(ctx)
		}
		frame, c, err := x.Store.Frame(sub.Hash)
		if err != nil {
			return c, false, err
		}
		piece := bytes.NewBuffer([]byte{pieceStored})
		_ = sendFrame(piece, frame.Body) // a buffer takes everything
		return c, true, sendFrame(s, piece.Bytes())
	})
	for err == nil && len(d.coming)+len(d.waiting) > 0 {
		err = d.sendSegment(ctx)
	}
	return err
}

// misleadsBoats reports whether a boat, which knows only a segment's custodians, might ask one that lacks it, or is slow or down.
func (x *server) misleadsBoats(segment prolly.Subtree) bool {
	return x.Builders.uncopied(segment.Anchor) || slices.ContainsFunc(x.Rosters.Roster().Custodians(segment.Anchor), x.Health.doubtful)
}

// A delivery sends one query's segments.
type delivery struct {
	x                   *server
	stream              *link.Stream
	selection           index.Selection
	sel                 prolly.Selector
	small, refer, mixed bool

	coming      []*place
	waiting     []prolly.Subtree // come after those
	sent, bytes int              // parcels so far, and their size
	turn        int              // the number of the parcel that the boat expects
	spoke       time.Time        // when the last piece went
}

// keys identifies the first parcels, which is enough to tell one query from another.
func (d *delivery) keys() (keys []chunk.Hash) {
	for _, segment := range d.waiting[:min(len(d.waiting), parcelsAhead)] {
		keys = append(keys, labelOf(segment, d.selection).key())
	}
	return keys
}

// sendSegment sends pieces until one more parcel has ended.
func (d *delivery) sendSegment(ctx context.Context) error {
	if d.refer {
		anchor := d.waiting[0].Anchor
		d.waiting = d.waiting[1:]
		return sendFrame(d.stream, d.x.Rosters.Homes().AppendEntry([]byte{endReferred}, anchor))
	}
	for ; len(d.waiting) > 0 && len(d.coming) < d.window(); d.waiting = d.waiting[1:] {
		d.coming = append(d.coming, &place{cursor{parcel: d.order(ctx, d.waiting[0])}, d.sent + len(d.coming)})
	}
	for d.turn = d.coming[0].number; ; {
		p, piece, err := d.nextPiece(ctx)
		if err == nil {
			err = d.send(p, piece)
		}
		if err != nil {
			return err
		} else if isEnd(piece) {
			p.release()
			d.coming, d.sent = slices.DeleteFunc(d.coming, func(q *place) bool { return q == p }), d.sent+1
			return nil
		}
	}
}

// window keeps a query that takes a little from each of many segments to few round trips.
func (d *delivery) window() int {
	if memory.Spent() {
		return parcelsAhead / 4
	}
	const usual = bytesAhead / parcelsAhead // counts as one more parcel, so that the first few don't decide alone
	return min(max(bytesAhead*(d.sent+1)/(d.bytes+usual), parcelsAhead), mostAhead)
}

// order returns a segment's parcel: off the shelf, out of the store, or from other stations.
func (d *delivery) order(ctx context.Context, segment prolly.Subtree) *parcel {
	x, req := d.x, parcelRequest{Label: labelOf(segment, d.selection), Small: d.small}
	key := req.Label.key()
	if p := x.parcels.find(key); p != nil {
		return p
	}
	if p := x.packHeld(ctx, req, d.sel); p != nil {
		return p
	}
	return x.parcels.open(key, false, func(ctx context.Context, p *parcel) error {
		packers := x.packersOf(req.Label)
		if d.mixed && !d.small {
			packers = x.twinFirst(req.Label, packers)
		}
		return x.fetchParcel(ctx, req, packers, p)
	})
}

func (d *delivery) close() {
	for _, p := range d.coming {
		p.release()
	}
}

// rememberedParcels is how many of the parcels that its boats have asked for a station recognises.
const rememberedParcels = 64 * parcelsAhead

// traffic is what a station knows of its boats' large queries. The zero value knows of none.
type traffic struct {
	mu         sync.Mutex
	all, novel int          // being passed on
	recent     []chunk.Hash // keys, oldest first
}

// admit returns endWhole if the station is to pass a query's parcels on, or else
// what it sends instead. A query that mostly repeats another is never referred:
// the custodians would see it from every boat, and the shelf may have it.
func (t *traffic) admit(keys []chunk.Hash, req deliverRequest, busy bool) (instead byte, done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	unknown := slices.DeleteFunc(slices.Clone(keys), func(key chunk.Hash) bool { return slices.Contains(t.recent, key) })
	t.recent = append(t.recent, unknown...)
	t.recent = t.recent[max(len(t.recent)-rememberedParcels, 0):]
	novel := 2*len(unknown) > len(keys)
	switch {
	case novel && !req.NoRefer && (busy || t.novel >= mostRelayed):
		return endReferred, func() {}
	case !req.Stay && (t.all >= mostDeliveries || req.Choosy && t.all >= fewDeliveries):
		return endCrowded, func() {}
	}
	count := func(step int) {
		if t.all += step; novel {
			t.novel += step
		}
	}
	count(1)
	return endWhole, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		count(-1)
	}
}
