package tidewater

import (
	"bytes"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
)

func TestATokensNoteThatIsOnlyInMemoryIsToldToNoStation(t *testing.T) {
	t.Parallel()
	for name, note := range map[string]func(*custody.Custodian, custody.Redemption) error{
		"new":       func(cu *custody.Custodian, r custody.Redemption) error { _, err := cu.Redeem(r); return err },
		"corrected": (*custody.Custodian).CorrectRedemption,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := newFleet(t, 1, 5).stations[0]
			failing := withFailingWrites(station)
			cu, boat := station.workingStation().Custody(), must(member.Redeem(must(station.Invite(patient, "boat"))))
			r, before := custody.Redemption{Member: boat.Member(), Credential: boat.Credential()}, cu.Records().Tokens
			answered := func() bool {
				type answer struct {
					First    custody.Redemption
					CaughtUp bool
				}
				a, _ := link.Call[custody.Redemption, answer](patient, station.node, link.Target{ID: station.self.ID()},
					link.Method{Name: "redeem"}, custody.Redemption{Member: member.Member{Invite: r.Member.Invite}})
				return a.First.Member == r.Member
			}
			listed := func() bool {
				type request struct {
					Records bool
					Within  time.Duration
				}
				stream := must(station.node.Open(patient, link.Target{ID: station.self.ID()}, link.Method{Name: "stock"}))
				defer stream.Close()
				var report cbor.RawMessage
				check(t, stream.Send(request{Records: true}))
				check(t, stream.Recv(&report))
				return bytes.Contains(report, r.Credential)
			}
			failing.Store(true)
			err := note(cu, r)
			named, inventory, summed := answered(), listed(), cu.Records().Tokens != before
			if failing.Store(false); err == nil || named || inventory || summed {
				t.Errorf("after the error %v, it names the member: %t, lists it: %t, and counts it as a copy: %t", err, named, inventory, summed)
			}
			if !answered() || !listed() || cu.Records().Tokens == before {
				t.Error("the note is held back although the disk works")
			}
		})
	}
}
