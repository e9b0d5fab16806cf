package link

import (
	"context"
	"errors"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

func TestOneMembersLargeRequestsAreNotAllHeldAtOnce(t *testing.T) {
	f := newFleet(t)
	station, greedy, other := f.station(), f.node(member.Reader), f.node(member.Reader)
	hold := Method{Name: "hold", Least: member.Reader}
	type wide struct {
		Room [1000]byte `cbor:"-"`
	}
	station.Handle(hold, func(ctx context.Context, s *Stream) error {
		var list []wide
		if err := s.Recv(&list); err != nil {
			return err
		}
		err := s.Send(len(list))
		<-ctx.Done()
		return err
	})
	ask := func(from *Node) (*Stream, error) {
		s := must(from.Open(t.Context(), at(station), hold))
		t.Cleanup(func() { s.Close() })
		_ = s.Send(make([]struct{}, maxHeld*3/5/1000)) // a byte each on the way
		return s, s.Recv(new(int))
	}
	first, err := ask(greedy)
	check(t, err)
	if _, err := ask(greedy); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("a second large request gives %v", err)
	}
	check(t, callEcho(t.Context(), greedy, at(station)))
	_, err = ask(other)
	check(t, err)
	first.Close()
	eventually(t, "the memory of a request that has ended is free again", func() bool {
		_, err := ask(greedy)
		return err == nil
	})
}
