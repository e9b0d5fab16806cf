package directory

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(t *testing.T, self *member.Identity) *Directory {
	store := must(chunk.Open(filepath.Join(t.TempDir(), "store"), chunk.Options{Small: true}))
	t.Cleanup(func() { store.Close() })
	return New(&exchange.Exchange{Self: self, Store: store, Rosters: must(member.OpenRosterStore(t.TempDir(), self.Atlas()))})
}

func signed(by *member.Identity, e Entry) Entry {
	e.Credential, e.Signature = by.Credential(), by.Sign(e.message())
	return e
}

func TestOnlyTheAtlasKeyNamesAndOnlyAStationTags(t *testing.T) {
	founder := must(member.Create(t.TempDir(), 4))
	boat, station := must(member.Redeem(must(founder.Invite(member.Boat)))), must(member.Redeem(must(founder.Invite(member.Station))))
	altered := must(open(t, founder).SetName(boat.Member().Invite, "Skua"))
	altered.Value = "Harbour"
	tag := Entry{Key: tagPrefix + "paper", Value: chunk.Sum(nil).String(), Version: 1}
	for what, e := range map[string]Entry{
		"an altered name": altered, "a station's name": signed(station, altered),
		"a boat's tag": signed(boat, tag), "a stranger's tag": signed(must(member.Create(t.TempDir(), 4)), tag),
	} {
		if news, err := open(t, station).merge(e); err == nil || len(news) > 0 {
			t.Errorf("%s was taken", what)
		}
	}
}

func TestTheEarlierOfTwoEntriesOfATagStandsInEitherOrder(t *testing.T) {
	founder, root := must(member.Create(t.TempDir(), 4)), chunk.Sum(nil)
	early := signed(founder, Entry{Key: tagPrefix + "paper", Value: root.String(), Version: 1, Time: 1})
	late := signed(founder, Entry{Key: early.Key, Value: deletedMark + root.String(), Version: 1, Time: 2})
	for _, entries := range [][]Entry{{early, late}, {late, early}} {
		d := open(t, founder)
		must(d.merge(entries...))
		if tags := New(d.x).Tags(); tags["paper"] != root {
			t.Errorf("the tags are %v", tags)
		}
	}
}

func TestANameThatIsGivenAtSeaReplacesEarlierOnesThatItHasNotHeardOf(t *testing.T) {
	founder := must(member.Create(t.TempDir(), 4))
	ashore, atSea, invite := open(t, founder), open(t, founder), member.ID{1}
	var late Entry
	synctest.Test(t, func(*testing.T) {
		must(ashore.SetName(invite, "Skua"))
		must(ashore.SetName(invite, "Tern"))
		time.Sleep(time.Minute)
		late = must(atSea.SetName(invite, "Fulmar"))
	})
	if must(ashore.merge(late)); ashore.Name(invite) != "Fulmar" {
		t.Errorf("the name is %q", ashore.Name(invite))
	}
}
