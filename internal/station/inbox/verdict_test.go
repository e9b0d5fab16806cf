package inbox

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
)

// A cutOffHost gives up on the witnesses once it has been asked about every author.
type cutOffHost struct {
	Host
	unasked *sync.WaitGroup
}

func (h cutOffHost) TokenHolder(context.Context, custody.Redemption) (member.ID, error) {
	h.unasked.Done()
	h.unasked.Wait()
	return member.ID{}, op.Unreachable("most witnesses are silent")
}

// One after another, the waits for a dozen would outlast the call.
func TestTheWitnessesAreAskedAboutAllAuthorsAtOnce(t *testing.T) {
	rosters, err := member.OpenRosterStore(t.TempDir(), member.ID{1})
	if err != nil {
		t.Fatal(err)
	}
	host := cutOffHost{unasked: new(sync.WaitGroup)}
	u := &Upload{ib: &Inbox{host: host, x: &exchange.Exchange{Rosters: rosters}}}
	for i := range byte(12) {
		host.unasked.Add(1)
		u.runs = append(u.runs, &takenRun{author: member.Member{ID: member.ID{2, i}, Invite: member.ID{3, i}, Role: member.Boat}})
	}
	unknowns := make(chan int, 1)
	go func() {
		_, unknown, _ := u.outcasts(t.Context())
		unknowns <- len(unknown)
	}()
	select {
	case n := <-unknowns:
		if n != len(u.runs) {
			t.Errorf("%d of %d authors are unknown", n, len(u.runs))
		}
	case <-time.After(time.Minute):
		t.Error("each question waits for the one before")
	}
}
