package station

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
)

// A station retires only once another has said that it stays, and none says so while it is asking that itself.
// So of those that try at the same time, the last to ask finds nobody.
var stayMethod = link.Method{Name: "stay"}

// Leave calls retire, which puts this station's retirement on its roster, once another station is sure to remain.
func (s *Station) Leave(ctx context.Context, retire func() error) error {
	return exchange.Retry(ctx, "find a station that stays", func(ctx context.Context, _ func()) (bool, error) {
		left, err := s.tryToLeave(ctx, retire)
		if left || err != nil {
			return true, err
		}
		_ = op.Sleep(ctx, rand.N(time.Second/4)) // so that two who ask each other fall out of step
		return false, errors.New("the others are retiring too, or catching up, or don't answer")
	})
}

func (s *Station) tryToLeave(ctx context.Context, retire func() error) (left bool, err error) {
	s.leaving.Add(1)
	defer s.leaving.Add(-1)
	if s.custody.Retired() {
		return true, nil
	} else if s.isAlone() {
		return false, op.BadInput("this is the last station")
	}
	for _, id := range s.x.Health.UpFirst(s.others()) {
		if stays, err := peers.Probe[bool, bool](ctx, s.x, id, stayMethod, true); err == nil && stays {
			return true, retire()
		}
	}
	return false, nil
}

// serveStay looks at the roster last, as a station that leaves changes that before it stops asking.
func (s *Station) serveStay(context.Context, member.Member, bool) (bool, error) {
	return readWitness(s, (*quorum.Witness).Intact) && s.leaving.Load() == 0 && !s.custody.Retired(), nil
}

const (
	// releaseTimeout is time for many hearings. Witnesses that need longer are waiting for some other station.
	releaseTimeout  = 20 * time.Second
	releaseInterval = 100 * time.Millisecond
)

// AwaitRelease keeps a station that has retired in reach while the witnesses, or those next in line, may still need to hear it.
// If several went unheard, no root would be fresh until their loss was accepted.
func (s *Station) AwaitRelease(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, op.Spare(ctx, releaseTimeout))
	defer cancel()
	needsIt := func(r recollection) bool { return r.MayNeed(s.self) }
	for {
		line := s.roster().Succession()
		asked := peers.Up(s.x, line[:min(len(line), 2*member.MaxWitnesses)])
		answers := peers.AskEach[quorum.Lives, recollection](ctx, s.x, asked, recallMethod, quorum.Lives{})
		if !slices.ContainsFunc(slices.Collect(maps.Values(answers)), needsIt) || op.Sleep(ctx, releaseInterval) != nil {
			return
		}
	}
}
