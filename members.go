package tidewater

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/roster"
)

// This file says who belongs to the atlas.

// Member returns this peer's id and role. Unlike Status, it needs none of the peer's data.
func (p *Peer) Member() (id, role string) {
	return p.core.Self.ID().String(), p.core.Self.Role().String()
}

// An Author is the member who wrote something. It is empty if that could not be found out.
type Author struct {
	Peer  string `json:"peer,omitempty"`
	Name  string `json:"name,omitempty"`
	Yours bool   `json:"yours,omitempty"` // it is this peer
}

func (p *Peer) author(m member.Member) Author {
	if m.ID.IsZero() {
		return Author{}
	}
	return Author{Peer: m.ID.String(), Name: p.core.Directory.Name(m.Invite), Yours: m.ID == p.core.Self.ID()}
}

// authorOf returns who made a dot, and fetches that member's name if need be.
func (p *Peer) authorOf(ctx context.Context, authors *atlas.Authors, d record.Dot) Author {
	m := authors.Of(ctx, d)
	p.core.FetchNames(ctx, m.Invite)
	return p.author(m)
}

// MemberInfo describes one member.
type MemberInfo struct {
	Peer    string    `json:"peer"`
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Revoked bool      `json:"revoked"`
	Yours   bool      `json:"yours,omitempty"`
	Called  time.Time `json:"called,omitzero"` // when it last joined or synced, as far as the stations that are up have heard
	// Unheard is set for a station that did not answer. Members may have called there since their Called.
	Unheard bool `json:"unheard,omitempty"`
}

// UnjudgedCalls says what a list of members can't tell of their last calls.
func UnjudgedCalls(members []MemberInfo) []Unjudged {
	var stations unjudged.Count
	for _, m := range members {
		if m.Unheard {
			stations.Add(1, cmp.Or(m.Name, m.Peer))
		}
	}
	return stations.Notes("calls", "station", "did not answer, so members may have called later than is shown")
}

// Members implements DB.
func (p *Peer) Members(ctx context.Context) ([]MemberInfo, error) {
	ctx = op.Begin(ctx)
	calls, err := p.core.Members(ctx)
	roster := p.core.Rosters.Roster()
	members := make([]MemberInfo, len(calls))
	for i, c := range calls {
		a := p.author(c.Member)
		members[i] = MemberInfo{Peer: a.Peer, Name: a.Name, Role: c.Member.Role.String(), Revoked: roster.Revoked(c.Member), Yours: a.Yours}
		if members[i].Unheard = c.Unheard; c.Time != 0 {
			members[i].Called = time.Unix(c.Time, 0).UTC()
		}
	}
	slices.SortStableFunc(members, func(a, b MemberInfo) int { return strings.Compare(a.Name, b.Name) })
	return members, err
}

// Invite implements DB.
func (p *Peer) Invite(_ context.Context, role string) (string, error) {
	return p.core.Invite(role)
}

// Name implements DB.
func (p *Peer) Name(ctx context.Context, who, name string) error {
	return p.core.Name(ctx, who, name)
}

// Revoke implements DB.
func (p *Peer) Revoke(ctx context.Context, peer string) error {
	return p.core.Revoke(ctx, peer)
}

// Retire implements DB. It may be called again, to go on waiting.
func (p *Peer) Retire(ctx context.Context, peer string) (err error) {
	return p.core.Retire(ctx, peer)
}

// Missing implements DB.
func (p *Peer) Missing(ctx context.Context) ([]string, error) {
	station, err := p.core.Partner(ctx, link.Target{})
	if err != nil {
		return nil, err
	}
	return p.core.Exchange.Missing(ctx, station.ID)
}

// CopiesBySize is a new atlas's setting for [DB.SetCopies]: three copies, and four from 30 stations on.
const CopiesBySize = member.CopiesBySize

// SetCopies implements DB.
func (p *Peer) SetCopies(ctx context.Context, copies int) error {
	return roster.SetCopies(ctx, p.core.Exchange, copies)
}
