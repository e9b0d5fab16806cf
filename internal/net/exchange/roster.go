package exchange

import (
	"context"
	"slices"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// While many stations join, every ping finds that the rosters differ. So stations send each
// other only the statements that are news.
var rosterNewsMethod = link.Method{Name: "roster.news", MaxConcurrent: 4, MaxBytes: 4 << 20}

// rosterNews is both question and answer.
type rosterNews struct {
	Known []member.Print
	News  []byte
}

// ShareRosterNews is ShareRoster between stations. It takes a second round trip if this one has news.
func (x *Exchange) ShareRosterNews(ctx context.Context, with link.Target) error {
	var news []byte
	for range 2 {
		answer, err := link.Call[rosterNews, rosterNews](ctx, x.Node, with, rosterNewsMethod, rosterNews{x.Rosters.Roster().Prints(), news})
		if err != nil {
			return err
		}
		if x.Rosters.Roster().Disputes(answer.News) {
			if err := x.deferToWitnesses(ctx); err != nil {
				return err
			}
		}
		if news, err = x.takeRosterNews(with.ID, answer); news == nil || err != nil {
			return err
		}
	}
	return nil
}

// deferToWitnesses lists, of two stations with one token, the one that most witnesses list.
func (x *Exchange) deferToWitnesses(ctx context.Context) error {
	roster, theirs := x.Rosters.Roster(), map[member.ID][]byte{}
	witnesses := roster.Witnesses()
	others := slices.DeleteFunc(slices.Clone(witnesses), func(id member.ID) bool { return id == x.Self.ID() })
	askAll(ctx, x, targets(others), rosterNewsMethod, rosterNews{Known: roster.Prints()}, askAllTimeout, func(from link.Target, answer rosterNews) bool {
		theirs[from.ID] = answer.News
		return false
	})
	return x.Rosters.Defer(theirs, (len(witnesses)+1)/2) // most of them but one, as the station in dispute has no say
}

func (x *Exchange) serveRosterNews(_ context.Context, from member.Member, theirs rosterNews) (rosterNews, error) {
	news, err := x.takeRosterNews(from.ID, theirs)
	return rosterNews{x.Rosters.Roster().Prints(), news}, err
}

// takeRosterNews returns what the sender lacks.
func (x *Exchange) takeRosterNews(from member.ID, theirs rosterNews) (news []byte, err error) {
	if len(theirs.News) > 0 {
		_, err = x.Rosters.MergeFrom(from, theirs.News)
	}
	return x.Rosters.Roster().News(theirs.Known), err
}
