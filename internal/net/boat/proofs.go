package boat

import (
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
)

// checkSeal fails unless the root of a station's result is proved, under the roster that came with it.
func (b Boat) checkSeal(result exchange.Result) error {
	if result.Seal.Terms.Root == result.Root.Hash {
		b.X.Seals.Take(result.Seal)
	}
	if result.Root != b.DB.Empty() && !b.X.Seals.Believes(result.Root.Hash) {
		return fmt.Errorf("root %s lacks the signatures of two stations", result.Root.Hash.Short())
	}
	return nil
}

// checkResult fails if a call's root is not proved, and takes back that it is fresh if that is not.
// began is the roster under which the station began the call. The witnesses may have changed since.
func (c *call) checkResult(result exchange.Result, began *member.Roster) (exchange.Result, error) {
	if len(result.Roster) > 0 {
		if _, err := c.X.Rosters.MergeFrom(c.last, result.Roster); err != nil {
			return exchange.Result{}, err
		}
	}
	if result.Early && (!c.hello.Quick || !c.handedOver || result.Fresh || result.Listed || len(result.LeftOut()) > 0) {
		return exchange.Result{}, fmt.Errorf("%w: it ends the call before its commits are settled", errGarbled)
	}
	if err := c.checkSeal(result); err != nil {
		return exchange.Result{}, fmt.Errorf("%w: %v", errGarbled, err)
	}
	result.Fresh = result.Fresh && slices.ContainsFunc([]*member.Roster{began, c.X.Rosters.Roster()}, func(r *member.Roster) bool {
		return result.Freshness.Proves(result.Root.Hash, c.hello.Nonce, r.Witnesses())
	})
	return result, nil
}

// takeFirstRoot checks the root with which a station has answered a join. A new station notes if that is the only one.
func (b Boat) takeFirstRoot(station member.ID, result exchange.Result) error {
	if b.X.Self.Role() == member.Station && b.X.Rosters.IsOnly(station) {
		if err := b.X.Seals.SetSponsor(station); err != nil {
			return err
		}
	}
	if err := b.checkSeal(result); err != nil {
		return fmt.Errorf("station %s answered, but %w; join at another", station, err)
	}
	return nil
}

// sealsUnder returns those that this boat has for the roots that its head and the runs build on. With them, a boat at sea
// can prove that its base holds another's, and that a root is not made up.
func (b Boat) sealsUnder(runs []history.Info) (seals []seal.Seal) {
	for _, h := range history.BasesOf(runs, b.DB.Head().Bases...) {
		if s := b.X.Seals.Of(h); !s.IsZero() {
			seals = append(seals, s)
		}
	}
	return seals
}
