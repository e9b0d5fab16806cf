package tidewater

import "testing"

func TestAWriterWithSettledAndPendingCommitsIsListedOnce(t *testing.T) {
	t.Parallel()
	boat := newFleet(t, 1, 4).join("boat")
	boat.commit(put(1))
	boat.sync()
	latest := boat.commit(put(2))
	if tips := must(boat.Writers(patient, latest)); len(tips) != 1 || tips[0].Root != latest {
		t.Errorf("the one writer, which has not forked, has %d latest commits: %v", len(tips), tips)
	}
}
