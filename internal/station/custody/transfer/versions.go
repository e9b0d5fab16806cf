package transfer

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// When copies lag, a custodian lacks several versions of the same keys, made by different builders. Each is cheapest
// from its own builder, who has its list and its shortcuts, and after the version before, on which its deltas rest.
// Hints don't say who built which. So each builder in turn is asked for those that are its own, in rounds.

// maxRounds bounds those. What is left is taken from whoever has it.
const maxRounds = 6

// predecessors has, for a segment, those of the same keys in the root before its own.
type predecessors map[chunk.Hash][]prolly.Subtree

// predecessorsIn finds those of some shares' segments. It returns nil if there is only one root.
func (cp *Copier) predecessorsIn(ctx context.Context, shares []share.Share) predecessors {
	shares = slices.DeleteFunc(slices.Clone(shares), func(sh share.Share) bool { return sh.Unpublished })
	if len(shares) < 2 {
		return nil
	}
	before := predecessors{}
	for _, sh := range shares[1:] {
		for seg, old := range cp.overlapping(ctx, sh.Base.Top, sh.Segments) {
			before[seg.Hash] = old
		}
	}
	return before
}

// ready returns those of some lacking segments, oldest first, that wait for no other, unless that has the same anchor and is
// ready too. A source sends the versions under one anchor in order.
func (before predecessors) ready(lacking []prolly.Subtree) (ready []prolly.Subtree) {
	isReady := make(map[chunk.Hash]bool, len(lacking))
	for _, seg := range lacking {
		waits := slices.ContainsFunc(before[seg.Hash], func(old prolly.Subtree) bool {
			oldReady, lacks := isReady[old.Hash]
			return lacks && !(oldReady && bytes.Equal(old.Anchor, seg.Anchor))
		})
		if isReady[seg.Hash] = !waits; !waits {
			ready = append(ready, seg)
		}
	}
	return ready
}

// askBuilders gets segments, oldest first, from their own builders. It returns those that are still lacking.
func (c *copying) askBuilders(ctx context.Context, lacking []prolly.Subtree) []prolly.Subtree {
	for range maxRounds {
		had := len(lacking)
		c.askInTurn(ctx, c.withOld(ctx, c.before.ready(lacking)), c.builders, copyTerms{giveWay: c.deadline, limit: hedgeAfter, own: true, moved: c.moved})
		lacking = slices.DeleteFunc(lacking, func(seg prolly.Subtree) bool { return c.marks.HoldsWhole(seg.Hash) })
		if len(lacking) == 0 || len(lacking) == had {
			break
		}
	}
	return lacking
}

// leastSpread is the fewest segments that are worth the further requests by which both sides come to serve them.
const leastSpread = 24

// builders lists the likely builders of an anchor's segments.
func (c *copying) builders(anchor []byte) []member.ID {
	hinted := c.x.Builders.Of(anchor)
	if c.sides == nil || xxh3.Hash(anchor)%2 == 0 {
		return hinted
	}
	return append(unhinted(hinted, c.x.Rosters.Roster().Custodians(anchor), c.self, *c.sides), hinted...)
}

// unhinted returns the other custodians on the side of which no builder is known. Hints name one on the partner's side only if it is
// no custodian, so the sequencer's side would serve all copies. For half of the anchors, all who copy therefore ask these first.
func unhinted(hinted, custodians []member.ID, self member.ID, sides epoch.Sides) []member.ID {
	return slices.DeleteFunc(slices.Clone(custodians), func(id member.ID) bool {
		return id == self || len(hinted) == 0 || slices.ContainsFunc(hinted, func(builder member.ID) bool { return !sides.Apart(id, builder) })
	})
}
