package station

import (
	"testing"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/member"
)

func TestOneHolderOffersARunUnlessItFailsTo(t *testing.T) {
	var e errands
	tip, first, second, now := history.Tip{Seq: 1}, member.ID{1}, member.ID{2}, time.Now()
	if e.isAnothers(tip, first, now) || e.isAnothers(tip, first, now.Add(time.Second)) {
		t.Fatal("the first to ask was told to leave it")
	}
	if !e.isAnothers(tip, second, now.Add(time.Second)) {
		t.Fatal("two holders were told to offer it")
	}
	if e.isAnothers(history.Tip{Seq: 2}, second, now) {
		t.Fatal("other commits were taken to be in hand")
	}
	now = now.Add(errandPatience)
	if e.isAnothers(tip, first, now) || e.isAnothers(tip, second, now) {
		t.Fatal("a holder that made no offer still keeps the others from it")
	}
}
