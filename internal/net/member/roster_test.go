package member

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater/test/corpus"
)

func at(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }

// story returns rosters that each know a different part of an eventful history.
func story(founder *Identity) []*Roster {
	empty := NewRoster(founder.Atlas())
	token := must(founder.Invite(Station))
	a, twin, b, boat := must(Redeem(token)), must(Redeem(token)), invited(founder, Station), invited(founder, Boat)
	withA, withB := must(empty.WithStation(a, "a:1", "x", at(1))), must(empty.WithStation(b, "b:1", "y", at(2)))
	return []*Roster{
		empty, withA, withB,
		must(empty.WithStation(founder, "", "", at(0))),
		must(withA.WithStation(a, "a:2", "x", at(5))),
		must(withA.WithStation(a, "a:3", "x", at(5))),
		must(empty.WithStation(twin, "twin:1", "x", at(9))),
		must(withA.WithRetired(a, a.ID())),
		must(withB.WithRetired(founder, b.ID())),
		must(withB.WithRevoked(founder, b.ID())),
		must(empty.WithRevoked(founder, boat.ID())).WithBarred(boat.Credential()),
	}
}

func mergeAll(parts []*Roster) *Roster {
	all := parts[0]
	for _, p := range parts {
		all = all.Merge(p)
	}
	return all
}

func TestRostersMergeToTheSameBytesInAnyOrder(t *testing.T) {
	parts := story(found(t))
	want := mergeAll(parts)
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		cut := 1 + random.IntN(len(parts)-1)
		if got := mergeAll(parts[:cut]).Merge(mergeAll(parts[cut:])); !bytes.Equal(got.Encode(), want.Encode()) {
			t.Fatal("the order of merging changed the roster")
		}
	}
	got := parts[0]
	for _, p := range parts {
		got = must(got.MergeEncoded(p.Encode()))
	}
	if got.Digest() != want.Digest() || len(got.Stations()) != 1 || len(got.Former()) != 1 {
		t.Errorf("active %v, former %v", got.Stations(), got.Former())
	}
}

func TestNoByteOfARosterCanBeForged(t *testing.T) {
	founder := found(t)
	genuine := mergeAll(story(founder))
	encoded := genuine.Encode()
	for i := 0; i < len(encoded); i += 7 {
		forged := bytes.Clone(encoded)
		forged[i] ^= 1
		if got, err := genuine.MergeEncoded(forged); err == nil && got != genuine {
			t.Errorf("changing byte %d changed the roster", i)
		}
	}
	if _, err := decodeRoster(found(t).Atlas(), encoded); err == nil {
		t.Error("another atlas accepted the roster")
	}
}

func TestMembersCannotStateWhatIsNotTheirs(t *testing.T) {
	founder := found(t)
	station, boat := invited(founder, Station), invited(founder, Boat)
	r := must(NewRoster(founder.Atlas()).WithStation(founder, "f:1", "", at(0)))
	victim := founder.Member()
	for name, raw := range map[string][]byte{
		"a boat lists itself":        entryStatement(boat, nil, "b:1", "", at(1)),
		"a station revokes":          signStatement(r.atlas, station.key, kindRevoke, victim.ID[:8]),
		"a station retires another":  signStatement(r.atlas, station.key, kindRetire, victim.Invite[:]),
		"a station leaves for other": signStatement(r.atlas, station.key, kindLeave, founder.credential),
		"a bar with no revocation":   barStatement(founder.credential),
	} {
		s, _ := parseStatement(raw)
		if _, err := r.MergeEncoded(r.with([]*statement{s}).Encode()); err == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestATokenMakesOneStation(t *testing.T) {
	founder := found(t)
	token := must(founder.Invite(Station))
	first, second := must(Redeem(token)), must(Redeem(token))
	second.redeemed = first.redeemed + 1 // some clocks are coarse
	r := must(NewRoster(founder.Atlas()).WithStation(first, "a:1", "", at(5)))
	if _, err := r.WithStation(second, "b:1", "", at(1)); !errors.Is(err, ErrTokenUsed) {
		t.Errorf("listing the second: %v", err)
	}
	if r.Admit(first.Member()) != nil || !errors.Is(r.Admit(second.Member()), ErrTokenUsed) {
		t.Error("only the first may be admitted")
	}
}

func TestRevokingAMemberBarsItsToken(t *testing.T) {
	founder := found(t)
	for _, role := range []Role{Boat, Station} {
		token := must(founder.Invite(role))
		m, again := must(Redeem(token)), must(Redeem(token))
		again.redeemed = 0 // backdated, to take over the entry
		empty := NewRoster(founder.Atlas())
		r, usurper := empty, empty
		if role == Station {
			r, usurper = must(empty.WithStation(m, "a:1", "", at(1))), must(empty.WithStation(again, "b:1", "", at(2)))
		}
		r = must(r.WithRevoked(founder, must(ParseID(m.ID().String()))))
		if role == Boat {
			r = r.WithBarred(m.Credential())
		}
		r = must(decodeRoster(founder.Atlas(), r.Merge(usurper).Encode()))
		if !r.Revoked(m.Member()) || !r.Revoked(again.Member()) || r.Revoked(founder.Member()) || len(r.Stations()) > 0 {
			t.Errorf("%s: the member and its token, and nobody else, must be revoked", role)
		}
	}
}

func TestStationWithAnOldDiskPublishesANewerEntry(t *testing.T) {
	s := found(t)
	empty := NewRoster(s.Atlas())
	backup := must(empty.WithStation(s, "a:1", "", at(0)))
	fleet := must(must(backup.WithStation(s, "a:2", "", at(10))).WithStation(s, "a:3", "", at(20)))
	for _, disk := range []*Roster{empty, backup} {
		if e, _ := fleet.Merge(must(disk.WithStation(s, "a:4", "", at(30)))).Station(s.ID()); e.Addr != "a:4" {
			t.Errorf("with a good clock: %+v", e)
		}
		caughtUp := must(disk.WithStation(s, "a:4", "", at(-99))).Merge(fleet)
		if e, _ := fleet.Merge(must(caughtUp.WithStation(s, "a:4", "", at(-98)))).Station(s.ID()); e.Addr != "a:4" {
			t.Errorf("with a slow clock: %+v", e)
		}
	}
}

func TestBookIsDurableAndTellsOfChanges(t *testing.T) {
	founder, dir := found(t), t.TempDir()
	rosters, all := must(OpenRosterStore(dir, founder.Atlas())), mergeAll(story(founder))
	changed := rosters.Changed()
	if !must(rosters.MergeEncoded(all.Encode())) || must(rosters.Merge(all)) {
		t.Error("only the first merge is a change")
	}
	<-changed
	if must(OpenRosterStore(dir, founder.Atlas())).Roster().Digest() != all.Digest() {
		t.Error("the roster was not saved")
	}
	path := filepath.Join(dir, rosterFile)
	damaged := must(os.ReadFile(path))
	damaged[len(damaged)/2] ^= 3 // one bit would be repaired
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	if must(OpenRosterStore(dir, founder.Atlas())).Roster().Digest() != all.Digest() {
		t.Error("the copy has not mended the roster")
	}
	if err := errors.Join(os.WriteFile(path, damaged, 0o600), os.WriteFile(path+copySuffix, damaged, 0o600)); err != nil {
		t.Fatal(err)
	}
	if b := must(OpenRosterStore(dir, founder.Atlas())); !errors.Is(b.Damage(), ErrDamaged) || b.Roster().Listed() > 0 {
		t.Error("damage went unnoticed")
	}
}

func decodeRoster(atlas ID, b []byte) (*Roster, error) { return NewRoster(atlas).MergeEncoded(b) }

func FuzzDecodeRoster(f *testing.F) {
	founder := found(f)
	for _, r := range story(founder) {
		corpus.Add(f, r.Encode())
	}
	corpus.Add(f, warranting(listing(NewRoster(founder.Atlas()), founder, invited(founder, Station), invited(founder, Station)), founder).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := decodeRoster(founder.Atlas(), b); err == nil && !bytes.Equal(r.Encode(), b) {
			t.Fatal("accepted bytes that are not canonical")
		}
	})
}

func BenchmarkRoster(b *testing.B) {
	founder := found(b)
	old := NewRoster(founder.Atlas())
	for i := range 249 {
		old = must(old.WithStation(invited(founder, Station), fmt.Sprintf("10.0.0.%d:7400", i), fmt.Sprint("site", i%5), at(i)))
	}
	r, dir := must(old.WithStation(founder, "10.0.1.0:7400", "site0", at(250))), b.TempDir()
	must(must(OpenRosterStore(dir, r.atlas)).Merge(r))
	encoded, stale := r.Encode(), old.Encode()
	b.Logf("250 stations: %d bytes", len(encoded))
	for _, c := range []struct {
		name string
		f    func()
	}{
		{"DecodeCold", func() { must(decodeRoster(r.atlas, encoded)) }},
		{"OpenBook", func() { must(OpenRosterStore(dir, r.atlas)) }},
		{"MergeOneNew", func() { must(old.MergeEncoded(encoded)) }},
		{"MergeStale", func() { must(r.MergeEncoded(stale)) }},
		{"MergeEqual", func() { must(r.MergeEncoded(encoded)) }},
		{"FormGroups", func() { formGroups(r.placement.seats, r.placement.sites, MinCopies) }},
		{"Rank", func() { r.Rank(encoded[:40]) }},
		{"Custodians", func() { r.Custodians(encoded[:40]) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.f()
			}
		})
	}
}

func TestNewsAloneBringsAnyRosterUpToDate(t *testing.T) {
	founder := found(t)
	boat := invited(founder, Boat)
	revoked := must(NewRoster(founder.Atlas()).WithRevoked(founder, boat.ID()))
	parts := append(story(founder), revoked, revoked.WithBarred(boat.Credential()))
	for _, from := range append(parts, mergeAll(parts)) {
		if from.News(from.Prints()) != nil {
			t.Error("a roster has news for itself")
		}
		for _, to := range parts {
			got := to
			if news := from.News(to.Prints()); news != nil {
				got = must(to.MergeEncoded(news))
			}
			if got.Digest() != to.Merge(from).Digest() {
				t.Error("the news differs from the whole roster in its effect")
			}
		}
	}
}
