package directory

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

func TestAStationThatHasLostItsRosterDoesNotSayThatThereIsNoSuchTagOrMember(t *testing.T) {
	t.Parallel()
	self, brief := must(member.Create(t.TempDir(), 4)), op.WithTimeout(t.Context(), 200*time.Millisecond)
	rosters := must(member.OpenRosterStore(t.TempDir(), self.Atlas()))
	rosters.ExpectOthers(self.ID())
	d := connected(t, self, rosters)
	d.Serve(func() ([]member.Member, error) { return nil, nil })
	for range 2 { // the second time it has listed itself
		if err := d.Seek(brief, "cited"); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("the search for a tag ends with: %v", err)
		}
		if members, err := d.Members(brief); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("it lists %d members, and ends with: %v", len(members), err)
		}
		must(rosters.Merge(must(rosters.Roster().WithStation(self, "", "", time.Now()))))
	}
}
