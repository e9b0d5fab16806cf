package station

import (
	"context"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
)

// A choice is what a round is to do with some offers.
type choice struct {
	history.Plan
	used      []*offer // that hold its parts
	postponed []*offer // that the side lane must look into
}

// choose picks from the offers the commits that can be applied to base now. A
// fork takes fetching and reading runs, so any in a hurried offer is postponed.
func (s *Station) choose(ctx context.Context, base history.Root, offers, hurried []*offer) (c choice, err error) {
	var offered []history.Part
	holder := map[chunk.Hash]*offer{}
	for _, o := range offers {
		for _, r := range o.Runs {
			if other := holder[r.Hash]; other == nil {
				offered, holder[r.Hash] = append(offered, r.Whole()), o
			} else if !slices.Contains(hurried, o) && slices.Contains(hurried, other) {
				holder[r.Hash] = o
			}
		}
	}
	var putOff []history.Info
	if c.Plan, putOff, err = s.kin.AtHand().Plan(ctx, base, offered); err != nil {
		return c, err
	}
	mustRead := false
	for _, r := range putOff {
		if o := holder[r.Hash]; slices.Contains(hurried, o) {
			c.postponed = appendNew(c.postponed, o)
		} else {
			mustRead = true
		}
	}
	if mustRead && len(c.postponed) > 0 {
		return s.chooseWithout(ctx, base, offers, hurried, c.postponed)
	} else if mustRead {
		c.Plan, _, err = s.kin.Plan(ctx, base, offered)
	}
	for i := range c.Parts {
		c.used = appendNew(c.used, holder[c.Parts[i].Hash])
		c.Parts[i].Marks = nil // builders have no use for them
	}
	return c, err
}

// chooseWithout is choose once some offers are postponed. They go whole, as their other runs mostly build on what is put off.
func (s *Station) chooseWithout(ctx context.Context, base history.Root, offers, hurried, postponed []*offer) (choice, error) {
	rest := slices.DeleteFunc(slices.Clone(offers), func(o *offer) bool { return slices.Contains(postponed, o) })
	c, err := s.choose(ctx, base, rest, hurried)
	c.postponed = append(postponed, c.postponed...)
	return c, err
}

func appendNew(offers []*offer, o *offer) []*offer {
	if slices.Contains(offers, o) {
		return offers
	}
	return append(offers, o)
}

// offerAgain adds to a choice's offers the settled edits that its repair goes over.
func (s *Station) offerAgain(ctx context.Context, c choice) (offers []*offer, release func(), err error) {
	if c.Repair == nil {
		return c.used, func() {}, nil
	}
	for _, chain := range c.Repair.Chains {
		s.log.Warn("a writer has signed two histories; settling both", "writer", chain.Trunk.Writer, "after", chain.Trunk.Seq, "commits", len(chain.Twigs))
	}
	if len(c.Repair.Again) == 0 {
		return c.used, func() {}, nil
	}
	o, release, err := s.offerRuns(ctx, history.RunsOf(c.Repair.Again))
	return append(slices.Clip(c.used), o), release, err
}

func lastTips(runs []history.Info) []history.Tip {
	tips := make([]history.Tip, len(runs))
	for i, r := range runs {
		tips[i] = r.LastTip()
	}
	return tips
}

// holdsBases reports whether the head is known, from what is at hand, to hold the roots that the runs build on.
func (s *Station) holdsBases(ctx context.Context, runs []history.Info) bool {
	return !slices.ContainsFunc(basesOf(runs), func(h chunk.Hash) bool {
		held := false
		if base, err := history.LoadRoot(ctx, s.store, h); err == nil {
			held, _ = s.kin.AtHand().Contains(ctx, s.Head(), base)
		}
		return !held
	})
}
