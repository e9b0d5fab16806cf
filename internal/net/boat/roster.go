package boat

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A station that is back with an old roster may take its own disk for enough copies, and its own vote for
// a majority. So a boat believes nothing of a call that a station began while it knew of fewer stations.
var errOldRoster = errors.New("the station knew of fewer stations than this peer; " +
	"if this peer's status lists one that the stations' doesn't, a thief may have used a station's token: revoke that token")

// meetRoster takes in the roster under which a station has begun the call, and tells the station what that lacks.
func (c *call) meetRoster(ctx context.Context, station member.ID, theirs []byte) error {
	if _, err := c.X.Rosters.MergeFrom(station, theirs); err != nil {
		return err
	}
	ours := c.X.Rosters.Roster()
	if !ours.Lists(station) {
		return notProved(station)
	}
	if ours.Digest() == chunk.Sum(theirs) {
		return nil
	}
	err := c.X.ShareRoster(ctx, link.Target{ID: station})
	if ours.ListsMoreThan(theirs) {
		return errors.Join(errOldRoster, err)
	}
	return nil
}

// checkProved refuses a member with a station's credential, unless the stations have vouched for it.
func (b Boat) checkProved(m member.Member) error {
	if m.Role == member.Station && !b.X.Rosters.IsProved(m) {
		return notProved(m.ID)
	}
	return nil
}

func notProved(station member.ID) error {
	return fmt.Errorf("%w: the stations that this peer knows have not vouched for station %s, which may have a used token; "+
		"sync with another station first, or have those that this peer lists started, upgraded or retired", link.ErrDenied, station)
}
