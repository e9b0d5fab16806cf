package member

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/op"
)

// listing adds stations, which are the youngest.
func listing(r *Roster, stations ...*Identity) *Roster {
	for _, s := range stations {
		r = must(r.WithStation(s, "host:1", "", at(r.Listed())))
	}
	return r
}

// warranting has some stations vouch for all that r lists.
func warranting(r *Roster, stations ...*Identity) *Roster {
	for _, s := range stations {
		r = must(r.WithWarrant(s, at(0)))
	}
	return r
}

func storeOf(t *testing.T, r *Roster) *RosterStore {
	store := must(OpenRosterStore(t.TempDir(), r.atlas))
	must(store.Merge(r))
	return store
}

func TestChain(t *testing.T) {
	a := found(t)
	b, c, d, e := invited(a, Station), invited(a, Station), invited(a, Station), invited(a, Station)
	leave := func(r *Roster, stations ...*Identity) *Roster {
		for _, s := range stations {
			r = must(r.WithRetired(s, s.ID()))
		}
		return r
	}
	revoke := func(r *Roster, s *Identity) *Roster { return must(r.WithRevoked(a, s.ID())) }
	unwarranted := listing(NewRoster(a.Atlas()), a)
	one := must(unwarranted.WithWarrant(a, at(0), a.Member()))
	two := warranting(listing(one, b), a, b)
	three := warranting(listing(two, c), a, b, c)
	onlyB, oldThree := leave(two, a), listing(unwarranted, b, c)
	replaced := warranting(listing(leave(warranting(listing(three, d), b, c, d), a, b), e), c, d)

	for name, c := range map[string]struct {
		ours, theirs *Roster
		self         *Identity // nil for a boat
		noted, want  bool      // noted: it has noted another member for each token
		sender       *Identity // nil for a boat
	}{
		"two vouch":                             {ours: three, theirs: warranting(listing(three, e), b, c), want: true},
		"two vouch, against a note":             {ours: three, theirs: warranting(listing(three, e), b, c), self: a, noted: true, want: true},
		"the station itself has vouched":        {ours: three, theirs: warranting(listing(three, e), a), self: a, want: true},
		"it has forgotten that it did":          {ours: warranting(listing(one, c, d), a), theirs: warranting(listing(one, e), a), self: a, want: true},
		"one vouches":                           {ours: three, theirs: warranting(listing(three, e), b), sender: b},
		"one of two vouches":                    {ours: two, theirs: warranting(listing(two, e), b), sender: b},
		"one and the newcomer vouch":            {ours: three, theirs: must(warranting(listing(three, e), b).WithWarrant(e, at(0), e.Member())), sender: e},
		"one vouches for two, and they for all": {ours: three, theirs: warranting(listing(three, d, e), b, d, e), sender: b},
		"one and a revoked one vouch":           {ours: three, theirs: revoke(warranting(listing(three, e), b, c), c)},
		"the atlas key vouches":                 {ours: three, theirs: must(revoke(listing(three, e), c).WithKeyWarrant(a, at(0))), want: true},
		"the atlas key vouched before":          {ours: three, theirs: listing(must(three.WithKeyWarrant(a, at(0))), e), sender: e},
		"a third stands in for a revoked one":   {ours: three, theirs: revoke(warranting(listing(three, e), a, b, c), c), want: true},
		"the only station vouches":              {ours: one, theirs: warranting(listing(one, e), a), want: true},
		"the only one that is left vouches":     {ours: two, theirs: warranting(listing(onlyB, e), b), want: true},
		"a retired one vouches alone":           {ours: two, theirs: warranting(listing(onlyB, e), a)},
		"the only other one vouches":            {ours: two, theirs: warranting(listing(two, e), b), self: a, want: true},
		"the only other one, against a note":    {ours: two, theirs: warranting(listing(two, e), b), self: a, noted: true},
		"through stations that have retired":    {ours: one, theirs: leave(replaced, c, d), want: true},
		"through one that has been revoked":     {ours: onlyB, theirs: revoke(warranting(listing(onlyB, e), b), b), want: true},
		"all have left, and nobody vouches":     {ours: three, theirs: listing(leave(three, a, b, c), e), sender: e},
		"a restored founder meets a stranger":   {ours: one, theirs: listing(one, e), self: a, sender: e},
		"an old roster is upgraded":             {ours: oldThree, theirs: warranting(listing(oldThree, e), b, c), want: true},
		"an old roster meets a stranger":        {ours: oldThree, theirs: listing(oldThree, e), sender: e},
		"an old roster whose stations are gone": {ours: oldThree, theirs: listing(leave(oldThree, a, b, c), e), sender: e, want: true},
		"the same, on a boat's word":            {ours: oldThree, theirs: listing(leave(oldThree, a, b, c), e)},
		"the same, at a restored station":       {ours: warranting(oldThree, a), theirs: listing(leave(oldThree, b, c), e), self: a, sender: e, want: true},
	} {
		store, sender := storeOf(t, c.ours), ID{}
		if c.self != nil {
			store.BelongsTo(c.self.ID(), func(Member) bool { return c.noted })
		}
		if c.sender != nil {
			sender = c.sender.ID()
		}
		must(store.MergeFrom(sender, c.theirs.Encode()))
		if r := store.Roster(); r.Lists(e.ID()) != c.want || store.IsProved(e.Member()) != c.want {
			t.Errorf("%s: listed %v, and proved %v", name, r.Lists(e.ID()), store.IsProved(e.Member()))
		} else if c.want && !slices.Equal(r.Stations(), c.ours.Merge(c.theirs).Stations()) {
			t.Errorf("%s: the stations are %v", name, r.Stations())
		}
	}
}

func TestToken_NamesTheStationsFromWhichAFirstRosterMustFollow(t *testing.T) {
	a := found(t)
	b, later, puppet := invited(a, Station), invited(a, Station), invited(a, Station)
	two := warranting(listing(NewRoster(a.Atlas()), a, b), a, b)
	token := must(a.Invite(Boat, two.Anchors()...))
	anchors, store := must(Redeem(token)).Anchors(), storeOf(t, NewRoster(a.Atlas()))

	alone := warranting(listing(NewRoster(a.Atlas()), b, puppet), b)
	if err := store.MergeAnchored(b.ID(), alone.Encode(), anchors); !errors.Is(err, op.ErrUnreachable) || store.Roster().Listed() > 0 {
		t.Errorf("a roster that hides a witness gives %v", err)
	}
	forged := warranting(listing(warranting(listing(two, later), a, b), puppet), b)
	if err := store.MergeAnchored(b.ID(), forged.Encode(), anchors); err != nil || !store.IsProved(later.Member()) || store.IsProved(puppet.Member()) {
		t.Errorf("the stations are %v (%v)", store.Roster().Stations(), err)
	}

	for i := len(tokenPrefix); i < len(token); i++ {
		changed := []byte(token)
		changed[i] = map[bool]byte{true: 'B', false: 'A'}[token[i] == 'A']
		if _, err := Redeem(string(changed)); err == nil {
			t.Errorf("character %d of a token can be changed", i)
		}
	}
}
