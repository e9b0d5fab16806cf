package intake

import (
	"reflect"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestAnOfferWithoutItsRunsIsStillTheCallers(t *testing.T) {
	want := epoch.Offer{Station: member.ID{1}, Call: 2, Nonce: seal.Nonce{3}, Casual: true}
	c := call{whole: want}
	c.whole.Runs, c.whole.Held = make([]history.Info, 1), true
	if c.bring(false); !reflect.DeepEqual(c.offer, want) {
		t.Errorf("it is offered as %+v", c.offer)
	}
}
