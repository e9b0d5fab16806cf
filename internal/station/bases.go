package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/station/peers"
)

// A boat sends none of the commits in its bases. They are nearly always ashore, but not if the
// stations have been restored from a backup, or if an earlier build made its own merge a base.

const (
	basesInterval = 250 * time.Millisecond
	// lostAfter is how many looks pass between two searches for the commits of a base. The first leaves a boat time to attend.
	lostAfter = 12
)

// speaks reports whether the caller knows the messages of a protocol.
func (c *call) speaks(protocol int) bool {
	return c.s.x.Node.Versions()[c.stream.Peer().ID].Protocol >= protocol
}

// isUnsettled reports whether a root is not listed here as one that the shore has settled.
func (s *Station) isUnsettled(h chunk.Hash) bool {
	named, known, _ := history.Names{Store: s.store}.Get(h)
	return !known || named.MergedHere()
}

// watchBases says that the call is handed over once the heads hold its bases, if its runs have been taken.
// Until then, it tells the boat whenever no station has their commits.
func (c *call) watchBases(ctx context.Context, taken bool) {
	s, bases := c.s, slices.Clone(c.hello.Bases)
	ctx = op.WithTimeout(ctx, peers.FetchTimeout(s.x))
	isAshore := func(h chunk.Hash) bool {
		base, err := history.LoadRoot(ctx, s.shop.Reader, h)
		return !s.isUnsettled(h) || err == nil && slices.ContainsFunc(s.heads.list(), func(head history.Root) bool {
			held, _ := s.kin.Contains(ctx, head, base)
			return held
		})
	}
	for looks := 1; ; looks++ {
		if bases = slices.DeleteFunc(bases, isAshore); len(bases) == 0 {
			_ = c.stream.Send(exchange.Notice{HandedOver: taken})
			return
		}
		if looks%lostAfter == 0 && c.speaks(3) && slices.ContainsFunc(bases, func(h chunk.Hash) bool { return s.isLost(ctx, h) }) {
			_ = c.stream.Send(exchange.Notice{Lost: true})
		}
		if op.Sleep(ctx, basesInterval) != nil {
			return
		}
	}
}

// isLost reports whether a root has a commit that neither any station, nor any boat in reach, can supply.
func (s *Station) isLost(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, s.shop.Reader, h)
	if err != nil {
		return false
	}
	var want []history.Stretch
	err = history.DiffLogs(ctx, s.shop.Reader, s.Head(), root, func(ours, theirs history.Tip) error {
		if ours.Seq < theirs.Seq {
			want = append(want, history.StretchTo(ours.Seq, theirs))
		}
		return nil
	})
	return err == nil && s.x.NobodyHas(ctx, want)
}
