package quorum_test

import (
	"testing"

	"tidewater/internal/net/member"
)

// An earlier build began a term in debt, and accepted the loss within it. Here c was down for that.
func TestALossThatAnEarlierBuildHasAcceptedStaysSo(t *testing.T) {
	w, known := &world{machines: make([]machine, 3)}, outcomes{}
	for i := range w.machines {
		w.machines[i].roster.joined = w.all()
	}
	w, _, _ = known.meet(w, w.all())
	w.machines[2].past.Owed = [][]member.ID{ids("adefg")}
	w, _, _ = known.meet(w, w.all())
	if past := w.machines[2].past; past.Withholds() {
		t.Errorf("its past is still %+v", past)
	}
}
