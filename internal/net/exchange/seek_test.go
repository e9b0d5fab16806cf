package exchange

import (
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/member"
)

// Every station that needs a segment of a group that is down searches for it. See journal/a-tenth-loses-power.md.
func TestSeek_asksABoatOnceForASegmentWhoseCustodiansAreDown(t *testing.T) {
	sh := newShore(t, 12, 1, 1, 1)
	strangers, boat := sh.strangers(), sh.join(member.Boat)
	for _, id := range sh.rosters.Roster().Custodians(sh.segments[0].Anchor) {
		sh.station(id).Node.Close()
	}
	host, askers := strangers[0], strangers[1:]
	go boat.Node.Attend(t.Context(), host.Self.ID())
	eventually(t, "the boat attended", func() bool { return len(host.Node.Attending()) == 1 })
	for _, asker := range askers {
		must(asker.newJob(fetch.Want{From: sh.segments, Select: documents}, nil)).seek(patient, sh.segments)
	}
	if n := sh.served([]*Exchange{boat}, seekMethod); n == 0 || n > 2 {
		t.Errorf("on behalf of %d stations, the boat was asked %d times for one segment", len(askers), n)
	}
}
