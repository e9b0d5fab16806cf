package station

import (
	"testing"
	"time"
)

func TestUploadPace_LeavesOutTheSlowStart(t *testing.T) {
	began := time.Now()
	pace := uploadPace{since: began}
	for _, c := range []struct{ second, taken, left int64 }{{3, 10, 27}, {4, 20, 8}, {11, 90, 1}} {
		if got := pace.left(began.Add(time.Duration(c.second)*time.Second), c.taken, 100); got != time.Duration(c.left)*time.Second {
			t.Errorf("after %d s and %d edits of 100, %v are left, not %d s", c.second, c.taken, got, c.left)
		}
	}
}
