package station

import "testing"

func TestUploadQueue(t *testing.T) {
	var q uploadQueue
	var turns []*uploadTurn
	for range mostUploads + 3 {
		turns = append(turns, q.join())
	}
	look := func(some []*uploadTurn, awaitsLink bool) {
		for range 200 {
			for _, turn := range some {
				q.observe(turn, awaitsLink, false)
			}
		}
	}
	lastIs := func(want int, when string) {
		t.Helper()
		if place, _ := q.standing(turns[len(turns)-1]); place != want {
			t.Errorf("%s, the last is number %d, and not %d", when, place, want)
		}
	}
	look(turns[:mostUploads], false)
	lastIs(3, "while all wait for the disk")
	q.leave(turns[0])
	lastIs(2, "once one has ended")
	q.leave(turns[len(turns)-2])
	lastIs(1, "once one has given up")
	look(turns[1:3], true)
	lastIs(0, "while two wait for their links")
}
