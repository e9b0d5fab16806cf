package directory

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

func TestABoatPassesOverAStationWhoseDiskFails(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	failing := stations[2]
	check(t, failing.x.Store.Close())
	boatThere := func() *Directory {
		boat := stations[0].newBoat(t)
		must(boat.x.Node.Nearest(patient, func(id member.ID) bool { return id != failing.x.Self.ID() }))
		return boat
	}
	if err := failing.Share(patient, "own", first); err == nil || errors.Is(err, op.ErrUnreachable) {
		t.Errorf("the station's own command doesn't say that it has failed: %v", err)
	}
	if _, err := boatThere().Members(patient); err != nil {
		t.Errorf("listing the members: %v", err)
	}
	if err := boatThere().Share(patient, "cited", first); err != nil || stations[0].Tags()["cited"] != first {
		t.Errorf("sharing a tag: %v", err)
	}
}

func TestAListOfMembersDoesNotWaitForTheOneStationThatWasAsked(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	silent, boat := stations[2], stations[0].newBoat(t)
	link.HandleCall(silent.x.Node, membersMethod, func(ctx context.Context, _ member.Member, _ membersQuestion) ([]Call, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	must(boat.x.Node.Nearest(patient, func(id member.ID) bool { return id != silent.x.Self.ID() }))
	// The station is silent for good, so any timeout shows it. This one leaves a busy machine ten seconds.
	asked := context.WithValue(op.WithTimeout(patient, 20*time.Second), reachedKey{}, silent.x.Self.ID())
	if _, err := boat.Members(asked); err != nil {
		t.Errorf("it fails, though two of three stations answer: %v", err)
	}
	// A short one must do too. That leaves under a second, for which a busy machine may stand still.
	var err error
	for range 8 {
		if _, err = boat.Members(op.WithTimeout(context.WithValue(patient, reachedKey{}, silent.x.Self.ID()), 2*time.Second)); err == nil {
			return
		}
	}
	t.Errorf("it fails in 2 s every time: %v", err)
}

func TestAListOfMembersDoesNotWaitForAStationThatFallsSilentHalfWay(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	silent, boat := stations[2], stations[0].newBoat(t)
	silent.x.Node.Handle(membersMethod, func(ctx context.Context, stream *link.Stream) error {
		stream.Write([]byte{0, 16, 0, 0}) // the length of a long list, of which two parts come
		for range 2 {
			stream.Write(make([]byte, 1000))
			stream.Flush()
			op.Sleep(ctx, 2*time.Second)
		}
		<-ctx.Done()
		return ctx.Err()
	})
	must(boat.x.Node.Nearest(patient, func(id member.ID) bool { return id != silent.x.Self.ID() }))
	asked := context.WithValue(op.WithTimeout(patient, 20*time.Second), reachedKey{}, silent.x.Self.ID())
	if _, err := boat.Members(asked); err != nil {
		t.Errorf("it fails, though two of three stations answer: %v", err)
	}
}
