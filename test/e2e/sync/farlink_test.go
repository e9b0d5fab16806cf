package sync_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// behindAProxy reopens a boat, whose next connection is taken at once, and answered only after three seconds.
func behindAProxy(f *Fleet, boat *TestPeer) {
	boat.Reopen(Options{})
	gate := f.Stations[0].Gate
	gate.Paused.Lock()
	time.AfterFunc(3*time.Second, gate.Paused.Unlock)
}

func TestAStationThatIsSlowToAnswerIsInReach(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	f.Stations[0].MustCommit(PutA(`"eventID":"haul"`))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()

	behindAProxy(f, boat)
	if r, err := boat.Query(context.Background(), Query{Filter: Filter{Event: "haul"}, Count: true}, io.Discard); err != nil || r.Records != 1 {
		t.Errorf("a search by event finds %d, and ends with %v", r.Records, err)
	}
	var puts strings.Builder
	for i := range 30 {
		fmt.Fprintf(&puts, `{"op":"put","doc":{"occurrenceID":%q}}`+"\n", IDOf(60*i))
	}
	behindAProxy(f, boat)
	if _, err := boat.Commit(Patient, strings.NewReader(puts.String()), CommitOptions{Ask: true}); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("a commit that asks first ends with %v", err)
	}
}
