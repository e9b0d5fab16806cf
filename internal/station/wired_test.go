package station

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// These tests show that a working station keeps its messages within bounds. Those in oversized_test.go show how.

func got[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type keySigner struct{ *member.Identity }

func (s keySigner) PublicKey() [32]byte { return s.ID() }

// onlyStation starts the only station of a new atlas.
func onlyStation(t *testing.T) *Station {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	self := got(member.Create(dir, 4))
	rosters := got(member.OpenRosterStore(dir, self.Atlas()))
	got(rosters.Merge(got(rosters.Roster().WithStation(self, "", "", time.Now()))))
	store, node := got(chunk.Open(filepath.Join(dir, "store"), chunk.Options{Small: true})), link.New(self, rosters, log)
	x := exchange.New(self, rosters, node, store, log)
	db := got(atlas.Open(t.Context(), core.Config{
		Store: store, Space: extsort.NewSpace(t.TempDir(), 16<<20), Bits: 4, Network: x, Ashore: true,
		Signer: keySigner{self}, Authorize: func(*history.Run) error { return nil },
	}, atlas.Hooks{}))
	x.Serve(db)
	s := got(Start(x, db, directory.New(x), new(RestartMarker)))
	t.Cleanup(func() {
		s.Close()
		node.Close()
		db.Close()
		store.Close()
	})
	return s
}

// aMinute is how long a test waits for a message that must come.
func aMinute(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestAStationTellsItsSequencerOfAResultThatIsTooLarge(t *testing.T) {
	s, name, heard := onlyStation(t), epoch.Name{7}, make(chan *epoch.Report, 1)
	s.x.Node.Handle(followMethod, func(_ context.Context, stream *link.Stream) (err error) {
		for err == nil {
			var up epoch.Up
			if err = stream.Recv(&up); up.Report != nil {
				heard <- up.Report
				break
			}
		}
		return err
	})
	ctx, cancel := context.WithCancel(aMinute(t))
	defer cancel()
	m, result := &mailbox{cancel: cancel}, &epoch.Result{Added: [][]byte{make([]byte, link.MaxMessage)}}
	m.post(func() (any, error) { return epoch.Up{Report: &epoch.Report{Name: name, Result: result}}, nil })
	var err error
	for len(heard) == 0 && ctx.Err() == nil { // a dial may time out on a busy machine
		err = s.driver.follow(ctx, s.self, m)
	}
	if len(heard) == 0 {
		t.Fatalf("no report came: %v", err)
	} else if r := <-heard; r.Name != name || r.Failure == nil {
		t.Errorf("the report is %+v", r)
	}
}

func TestASequencerAnswersWithoutIDsThatAreTooLarge(t *testing.T) {
	s, ctx := onlyStation(t), aMinute(t)
	l := got(net.Listen("tcp", "127.0.0.1:0"))
	go s.x.Node.Serve(l)
	other := got(member.Redeem(got(s.x.Self.Invite(member.Station))))
	got(s.x.Rosters.Merge(got(s.x.Rosters.Roster().WithStation(other, "", "", time.Now()))))
	node := link.New(other, s.x.Rosters, s.log)
	defer node.Close()
	var stream *link.Stream
	var m *mailbox
	for ; m == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if stream == nil { // a dial may time out on a busy machine
			if stream, _ = node.Open(ctx, link.Target{Addr: l.Addr().String()}, followMethod); stream != nil {
				_ = stream.Flush()
			}
		}
		s.driver.mu.Lock()
		m = s.driver.callers[other.ID()]
		s.driver.mu.Unlock()
	}
	conflicts := []settle.Conflicts{{Count: 3, IDs: []string{strings.Repeat("x", link.MaxMessage)}}}
	m.post(func() (any, error) {
		return epoch.Down{Answer: &epoch.Answer{Calls: []epoch.Settled{{Call: 5, Conflicts: conflicts}}}}, nil
	})
	var down epoch.Down
	for down.Answer == nil {
		if err := stream.Recv(&down); err != nil {
			t.Fatalf("no answer came: %v", err)
		}
	}
	if c := down.Answer.Calls[0].Conflicts[0]; c.Count != 3 || len(c.IDs) != 0 {
		t.Errorf("it counts %d conflicts, and lists %d", c.Count, len(c.IDs))
	}
}

func TestAVoteGoesWithoutTheFramesThatDoNotFit(t *testing.T) {
	s, came := onlyStation(t), make(chan int, 20)
	link.HandleCall(s.x.Node, voteMethod, func(_ context.Context, _ member.Member, req voteRequest) (quorum.Ballot, error) {
		if req.Root.Hash == (chunk.Hash{1}) {
			came <- len(req.Frames)
		}
		return quorum.Ballot{}, nil
	})
	frames := []chunk.Frame{{Body: []byte{1}}, {Body: make([]byte, link.MaxMessage)}}
	s.putToVote(t.Context(), voteRequest{Root: history.Root{Hash: chunk.Hash{1}}, Frames: frames}, nil)
	if len(came) == 0 || <-came != 1 {
		t.Error("the witness was not sent the root with its first frame")
	}
}

func TestAStationOffersOnlyTheFirstRunsOfALongHistory(t *testing.T) {
	s, ctx := onlyStation(t), aMinute(t)
	got(s.db.Commit(ctx, strings.NewReader(`{"op":"put","doc":{"occurrenceID":"a"}}`), nil, ""))
	_, parts, err := s.db.Commits.Outgoing(ctx)
	if err != nil {
		t.Fatal(err)
	}
	// This one is too long to go with any other, and doesn't exist.
	later := history.Info{Writer: record.Writer{1}, First: 1, Last: 1, Parent: history.Settled(s.db.Empty().Hash).With(parts[0].EndTip()), Marks: make([]byte, history.InstalmentBytes)}
	if err := s.driver.deliver(ctx, s.db.Empty(), []history.Info{later, parts[0].Info}, false, func(epoch.Tell) {}); err != nil {
		t.Errorf("the first run did not settle: %v", err)
	}
}
