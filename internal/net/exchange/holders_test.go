package exchange

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

func TestABoatFetchesOnlyWhatHasChangedOfTheHoldersAndKeepsWhatHasCome(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, random := sh.stations[0], rand.NewChaCha8([32]byte{})
	members := make([]member.Member, 4001)
	for i := range members {
		members[i].Role = member.Boat
		random.Read(members[i].ID[:])
		random.Read(members[i].Invite[:])
	}
	var mu sync.Mutex
	var list *HolderList
	var pages, allowed, sent int
	link.HandleCall(station.Node, HoldersMethod, func(_ context.Context, _ member.Member, known HolderRequest) (HolderPage, error) {
		mu.Lock()
		defer mu.Unlock()
		if pages++; pages > allowed {
			return HolderPage{}, errors.New("the call has ended")
		}
		page := list.Page(list.Sums(), known)
		for _, part := range page.Parts {
			sent += len(part)
		}
		return page, nil
	})
	boat := sh.boatAt(station)
	call := func(joined []member.Member, most int) (int, error) {
		mu.Lock()
		list, pages, allowed, sent = ListHolders(joined), 0, most, 0
		mu.Unlock()
		err := boat.RefreshHolders(patient)
		mu.Lock()
		defer mu.Unlock()
		return sent, err
	}

	total := 0
	for range listParts { // each of these ends after one page
		n, _ := call(members[:4000], 1)
		if total += n; n > 5<<10 {
			t.Fatalf("one answer has %d bytes", n)
		}
	}
	if total != 4000*16 {
		t.Errorf("a list of %d bytes took %d", 4000*16, total)
	}
	if n := must(call(members, listParts)); n == 0 || n > 3<<10 {
		t.Errorf("one more member cost %d bytes", n)
	}
	if n := must(call(members, listParts)); n != 0 {
		t.Errorf("the same list cost %d bytes", n)
	}
	for _, m := range slices.Concat(members[:50], members[4000:]) {
		second := m
		second.ID[0]++
		if boat.CheckHolder(m, nil) != nil || boat.CheckHolder(second, nil) == nil {
			t.Fatalf("the boat can't tell member %s from a second of its token", m.ID)
		}
	}
}
