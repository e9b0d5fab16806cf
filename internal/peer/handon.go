package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/station"
)

func (p *Peer) hasRetired() bool {
	e, _ := p.Rosters.Roster().Station(p.Self.ID())
	return e.Retired
}

// handOn waits until the other stations hold all that this retired one does. Custody knows only of the commits
// that were handed over. Those that this peer carries may settle only now that it is in touch with the others.
func (p *Peer) handOn(ctx context.Context, s *station.Station) error {
	if err := p.DB.AwaitWrites(ctx); err != nil {
		return fmt.Errorf("this station has retired, but keep it running and run retire again: a write is under way: %w", err)
	}
	defer p.settleMeanwhile()()
	p.Tags.Claim(ctx) // its own station saves the claim, whether or not the others answer
	carries := func() bool { return len(p.DB.Commits.Holdings().Carried) > 0 }
	for {
		carried := carries() // they may settle meanwhile, after custody has looked
		if err := s.Custody().HandOn(ctx, p.Upkeep.Limits().Retention); err != nil || !carried && !carries() {
			return err
		}
		err := exchange.Retry(ctx, "settle the commits that it carries", func(ctx context.Context, _ func()) (bool, error) {
			if err := p.Settle(ctx); err != nil || carries() {
				return false, cmp.Or(err, errors.New("they build on commits that no station has"))
			}
			return true, nil
		})
		if err != nil {
			return fmt.Errorf("this station has retired, and the others have all else, but it %w; "+
				"run retire again later, or save them with `sync --to-file` before you switch it off", err)
		}
	}
}

// settleMeanwhile settles the pending commits of a station that syncs by hand, until stop is called. Custody waits for
// those too: the last that were written, and carried ones as they join the head.
func (p *Peer) settleMeanwhile() (stop func()) {
	ctx, cancel := context.WithCancel(p.Ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for op.Sleep(ctx, upkeep.Interval) == nil {
			if len(p.DB.Head().Tips) > 0 {
				_ = p.Settle(ctx) // or else retire says that the others lack them
			}
		}
	}()
	return func() { cancel(); <-ended }
}
