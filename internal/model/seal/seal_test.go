package seal

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	root    = chunk.Hash{1}
	stamp   = history.Stamp{Line: 7, N: 3}
	summary = history.AncestrySummary{Own: stamp, Holds: []history.Stamp{stamp}}
)

// A shore is some stations, of which the first holds the atlas key.
type shore []*member.Identity

func newShore(t testing.TB, stations int) shore {
	s := shore{must(member.Create(t.TempDir(), 4))}
	for len(s) < stations {
		s = append(s, s.invite(member.Station))
	}
	return s
}

func (s shore) invite(role member.Role) *member.Identity {
	return must(member.Redeem(must(s[0].Invite(role))))
}

// keeper returns that of a peer whose roster lists the stations.
func (s shore) keeper(t testing.TB, self *member.Identity) *Keeper {
	k := &Keeper{Self: self, Rosters: must(member.OpenRosterStore(t.TempDir(), self.Atlas()))}
	k.Store = must(chunk.Open(t.TempDir(), chunk.Options{Small: true}))
	t.Cleanup(func() { k.Store.Close() })
	k.Summaries = history.NewAncestry(k.Store, k.Store, nil).Summaries
	for i, station := range s {
		must(k.Rosters.Merge(must(k.Rosters.Roster().WithStation(station, "", "", time.Unix(int64(i+1), 0)))))
	}
	return k
}

func (k *Keeper) list(named history.Named) {
	var b chunk.Batch
	named.Hash, named.Version = root, history.Settled(root)
	history.Names{}.Set(&b, named)
	must(0, k.Store.Apply(&b))
}

func sealedBy(leads ...*member.Identity) Seal {
	s := Seal{Terms: Terms{Root: root, Ancestry: summary, Sides: chunk.Hash{2}}}
	for i, lead := range leads {
		s.Terms.Leads[i] = lead.ID()
	}
	for i, lead := range leads {
		s.Signatures[i] = s.Terms.Sign(lead)
	}
	return s
}

func TestKeeper_BelievesOnlyTwoStations(t *testing.T) {
	s := newShore(t, 3)
	a, b, boat, stranger := s[0], s[1], s.invite(member.Boat), s.invite(member.Station)
	changed := func(change func(*Seal)) []Seal {
		sealed := sealedBy(a, b)
		change(&sealed)
		return []Seal{sealed}
	}
	otherSides := sealedBy(a, b).Terms
	otherSides.Sides[0]++
	for name, c := range map[string]struct {
		shown    []Seal
		believed bool
	}{
		"two leads":                     {[]Seal{sealedBy(a, b)}, true},
		"two words":                     {[]Seal{Word(a, root), Word(b, root)}, true},
		"a pair of words":               {[]Seal{pair(Word(a, root), Word(b, root))}, true},
		"one that says it is alone":     {[]Seal{sealedBy(a)}, false},
		"two that each say so":          {[]Seal{sealedBy(a), sealedBy(b)}, false},
		"one as both leads":             {[]Seal{sealedBy(a, a)}, false},
		"one word twice":                {[]Seal{Word(a, root), Word(a, root), pair(Word(a, root), Word(a, root))}, false},
		"a lead's signature and a word": {append(changed(func(s *Seal) { s.Signatures[1] = nil }), sealedBy(a), Word(b, root)), false},
		"a word as a lead's signature":  {changed(func(s *Seal) { s.Signatures[1] = Word(b, root).Signatures[0] }), false},
		"a lead's signature as a word":  {[]Seal{pair(Word(b, root), sealedBy(a, b))}, false},
		"leads of different sides":      {changed(func(s *Seal) { s.Signatures[1] = otherSides.Sign(b) }), false},
		"another summary":               {changed(func(s *Seal) { s.Terms.Ancestry.Own.N++ }), false},
		"a boat as a lead":              {[]Seal{sealedBy(a, boat), Word(a, root), Word(boat, root)}, false},
		"a station that is not listed":  {[]Seal{sealedBy(a, stranger), Word(a, root), Word(stranger, root)}, false},
		"a word on another root":        {[]Seal{Word(a, root), Word(b, chunk.Hash{9})}, false},
	} {
		for _, self := range []*member.Identity{boat, s[2]} {
			k := s.keeper(t, self)
			for _, shown := range c.shown {
				k.Take(shown)
			}
			if k.Believes(root) != c.believed || k.IsCurrent(k.Of(root)) != c.believed {
				t.Errorf("%s: a %s believes it: %v", name, self.Role(), !c.believed)
			}
			if got := k.Summaries.Of(root).Own == stamp; got != (name == "two leads") {
				t.Errorf("%s: the summary is taken: %v", name, got)
			}
		}
	}
}

func TestKeeper_BelievesAnOnlyStation(t *testing.T) {
	s := newShore(t, 2)
	k := s.keeper(t, s.invite(member.Boat))
	must(k.Rosters.Merge(must(k.Rosters.Roster().WithRetired(s[0], s[1].ID()))))
	if k.Take(sealedBy(s[1])); k.Believes(root) {
		t.Error("the retired station is believed")
	}
	if k.Take(sealedBy(s[0])); !k.Believes(root) {
		t.Error("the only station is not")
	}
}

func TestKeeper_RenewsASealWhoseSignerHasGone(t *testing.T) {
	s := newShore(t, 3)
	for name, without := range map[string]func(*member.Roster, *member.Identity, member.ID) (*member.Roster, error){
		"retired": (*member.Roster).WithRetired, "revoked": (*member.Roster).WithRevoked,
	} {
		station, boat := s.keeper(t, s[0]), s.keeper(t, s.invite(member.Boat))
		station.Take(sealedBy(s[0], s[1]))
		station.list(history.Named{})
		for _, k := range []*Keeper{station, boat} {
			must(k.Rosters.Merge(must(without(k.Rosters.Roster(), s[0], s[1].ID()))))
		}
		if station.Holds(root) != (name == "retired") {
			t.Errorf("the seal of a %s station is held: %v", name, station.Holds(root))
		}
		boat.Take(sealedBy(s[0], s[1]))
		if boat.Take(station.Of(root)); boat.Believes(root) {
			t.Errorf("a %s station counts", name)
		}
		station.Take(Word(s[2], root))
		if boat.Take(station.Of(root)); !boat.Believes(root) {
			t.Errorf("the two that remain beside a %s station are not believed", name)
		}
	}
}

func TestKeeper_GivesNoWordForARootThatItHasNoProofOf(t *testing.T) {
	s := newShore(t, 2)
	for _, named := range []history.Named{{Unsealed: true}, {Hearsay: true}, {MadeOf: new(history.Settled(chunk.Hash{3}))}} {
		k := s.keeper(t, s[0])
		k.list(named)
		if k.Take(Word(s[1], root)); k.Believes(root) || !k.Of(root).IsZero() {
			t.Errorf("it vouches for %+v", named)
		}
	}
}

func TestKeeper_TakesAtSea(t *testing.T) {
	s := newShore(t, 2)
	token := must(s[0].Invite(member.Station))
	newer, twin, other := must(member.Redeem(token)), must(member.Redeem(token)), s.invite(member.Station)
	for name, c := range map[string]struct {
		leads    []*member.Identity
		believed bool
	}{
		"a retired station":      {[]*member.Identity{s[0], s[1]}, true},
		"two new stations":       {[]*member.Identity{newer, other}, true},
		"one that is not proved": {[]*member.Identity{s[0], s.invite(member.Station)}, false},
		"one new station":        {[]*member.Identity{newer}, false},
		"two keys of one token":  {[]*member.Identity{newer, twin}, false},
		"a boat":                 {[]*member.Identity{newer, s.invite(member.Boat)}, false},
	} {
		var credentials []byte
		for _, lead := range c.leads {
			credentials = append(credentials, lead.Credential()...)
		}
		for _, self := range []*member.Identity{s.invite(member.Boat), s[0]} {
			k := s.keeper(t, self)
			must(k.Rosters.Merge(must(k.Rosters.Roster().WithRetired(s[0], s[1].ID()))))
			must(k.Rosters.Merge(must(k.Rosters.Roster().WithWarrant(s[0], time.Time{}, newer.Member(), other.Member()))))
			if k.TakeAtSea(sealedBy(c.leads...), credentials); k.Believes(root) != (c.believed && self != s[0]) {
				t.Errorf("%s: a %s believes it: %v", name, self.Role(), k.Believes(root))
			}
		}
	}
}

func TestCollect_DropsASealWithItsRoot(t *testing.T) {
	s := newShore(t, 2)
	for name, c := range map[string]struct {
		named  *history.Named
		spared []chunk.Hash
		stays  bool
	}{
		"retained":  {&history.Named{}, nil, true},
		"collected": {&history.Named{Collected: true}, nil, false},
		"unknown":   {nil, nil, false},
		"in use":    {nil, []chunk.Hash{root}, true},
	} {
		k := s.keeper(t, s[0])
		if k.Take(sealedBy(s...)); c.named != nil {
			k.list(*c.named)
		}
		if err := Collect(k.Store, c.spared); err != nil || k.Holds(root) != c.stays {
			t.Errorf("the seal of a root that is %s stays: %v, %v", name, k.Holds(root), err)
		}
	}
}

func TestFreshness(t *testing.T) {
	s := newShore(t, member.MaxWitnesses)
	var witnesses []member.ID
	for _, w := range s {
		witnesses = append(witnesses, w.ID())
	}
	for _, n := range []int{1, 2, 3, 1000} {
		nonces := make([]Nonce, n)
		for i := range nonces {
			nonces[i] = Nonce{1, byte(i), byte(i >> 8)}
		}
		calls, paths := HashCalls(append(nonces, nonces[0], Nonce{}))
		ayes := make([][]byte, len(s))
		for i := range 4 {
			ayes[i] = Motion{root, calls, witnesses}.Sign(s[i])
		}
		for _, nonce := range []Nonce{nonces[0], nonces[n/2], nonces[n-1]} {
			f := Freshness{Path: paths[nonce], Ayes: ayes}
			if size := len(history.Marshal(f)); !f.Proves(root, nonce, witnesses) || size > 640 {
				t.Errorf("among %d calls, a proof of %d bytes fails or is long", n, size)
			}
			for what, proved := range map[string]bool{
				"another root":          f.Proves(chunk.Hash{2}, nonce, witnesses),
				"another call":          f.Proves(root, Nonce{2}, witnesses),
				"earlier witnesses":     f.Proves(root, nonce, witnesses[:5]),
				"half of the witnesses": Freshness{Path: f.Path, Ayes: ayes[:3]}.Proves(root, nonce, witnesses),
				"one witness, repeated": Freshness{Path: f.Path, Ayes: slices.Repeat(ayes[:1], 9)}.Proves(root, nonce, witnesses),
			} {
				if proved {
					t.Errorf("among %d calls, it passes with %s", n, what)
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	s := newShore(f, 2)
	k := s.keeper(f, s.invite(member.Boat))
	forged := sealedBy(s[0], s[0])
	forged.Terms.Leads[1] = s[1].ID()
	corpus.Add(f, history.Marshal(forged), s[1].Credential())
	corpus.Add(f, history.Marshal(Word(s[0], root)), []byte{})
	f.Fuzz(func(t *testing.T, encoded, credentials []byte) {
		shown := Decode(encoded)
		if k.TakeAtSea(shown, credentials); k.Believes(shown.Terms.Root) {
			t.Errorf("%+v is believed, although only one station has signed anything", shown)
		}
	})
}
