package exchange

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// RosterNewsMethod sends only the statements that are news. While many stations join, every ping finds that the rosters differ.
var RosterNewsMethod = link.Method{Name: "roster.news", MaxConcurrent: 4, MaxBytes: 4 << 20}

// rosterNews is both question and answer.
type rosterNews struct {
	Known []member.Print
	News  []byte
}

// ShareRosterNews is ShareRoster between stations. It takes a second round trip if this one has news.
func (x *Exchange) ShareRosterNews(ctx context.Context, with link.Target) error {
	var news []byte
	for range 2 {
		answer, err := link.Call[rosterNews, rosterNews](ctx, x.Node, with, RosterNewsMethod, rosterNews{x.Rosters.Roster().Prints(), news})
		if err != nil {
			return err
		}
		if news, err = x.takeRosterNews(with.ID, answer); news == nil || err != nil {
			return err
		}
	}
	return nil
}

// serveRosterNews also takes the call of a station that is not proved yet, as its news may prove it. It tells that one none.
func (x *server) serveRosterNews(_ context.Context, from member.Member, theirs rosterNews) (rosterNews, error) {
	news, err := x.takeRosterNews(from.ID, theirs)
	if !x.Rosters.IsProved(from) {
		if news = nil; len(theirs.News) > 0 {
			x.unproved.Store(from.Invite, from.ID)
		}
	}
	return rosterNews{x.Rosters.Roster().Prints(), news}, err
}

// HasShownRoster reports whether a station has sent its news, and those did not prove it.
func (x *Exchange) HasShownRoster(m member.Member) bool {
	id, _ := x.unproved.Load(m.Invite)
	return id == m.ID
}

// takeRosterNews returns what the sender lacks.
func (x *Exchange) takeRosterNews(from member.ID, theirs rosterNews) (news []byte, err error) {
	if len(theirs.News) > 0 {
		_, err = x.Rosters.MergeFrom(from, theirs.News)
	}
	return x.Rosters.Roster().News(theirs.Known), err
}

// learnSigners takes the roster of a boat whose answer has seals by stations that are not listed here. It has their warrants.
func (x *Exchange) learnSigners(ctx context.Context, from link.Target, answer []history.Named) {
	for _, n := range answer {
		for credential := range slices.Chunk(n.Signers, member.CredentialSize) {
			if !x.Rosters.IsProved(member.Claimed(credential)) {
				_ = x.ShareRoster(ctx, from) // or else the root is checked against its commits
				return
			}
		}
	}
}
