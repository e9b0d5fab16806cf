package revert

import (
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugUndoingAPutBeforeItsPatchLeavesThePutsValue(t *testing.T) {
	knownbug.Expect(t, "the record is x=2", func(t *testing.T) {
		a, _ := newWorld(t)
		a.put("x=1")
		put, patch := a.put("x=2"), a.patch("x=3")
		a.revert(put)
		if a.revert(patch); a.sees() != "x=1" {
			t.Errorf("the record is %s", a.sees())
		}
	})
}

func TestKnownBugAPutAndItsUndoEndAConflict(t *testing.T) {
	knownbug.Expect(t, "and without them", func(t *testing.T) {
		play := func(between func(*person)) string {
			a, b := newWorld(t)
			row := a.imports("x=1")
			swap(a, b)
			b.put("x=2")
			a.revert(row)
			between(a)
			swap(a, b)
			return a.sees()
		}
		if with, without := play(func(a *person) { a.revert(a.put("x=3")) }), play(func(*person) {}); with != without {
			t.Errorf("the record is %s, and without them %s", with, without)
		}
	})
}
