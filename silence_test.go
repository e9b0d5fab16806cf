package tidewater

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestARequestThatIsNeverAnsweredEndsByTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	// The link stays alive, and a caller that waits for 8 s gets an error of another kind.
	for _, name := range []string{"verify", "directory.share", "directory.members"} {
		f.stations[0].node.Handle(link.Method{Name: name, Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
			return errors.Join(op.Sleep(ctx, 8*time.Second), errors.New("the caller is still waiting"))
		})
	}
	_, verifyErr := boat.Verify(hasty, "", VerifyOptions{Ashore: true})
	_, shareErr := boat.ShareTag(hasty, "paper", "")
	_, membersErr := boat.Members(hasty)
	for _, err := range []error{verifyErr, shareErr, membersErr} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("a call ended with %v", err)
		}
	}
}

func TestAReadThatHasSpentItsTimeoutDoesNotWaitLongToSayWhy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat, root := f.join("boat"), must(chunk.ParseHash(f.loaded))
	link.HandleCall(f.stations[0].node, link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) ([]history.Named, error) {
		return []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}}, op.Sleep(ctx, 1900*time.Millisecond)
	})
	if err := boat.explain(patient, ErrUnreachable, history.Settled(root)); !errors.Is(err, ErrUnreachable) {
		t.Errorf("it waited for the late answer: %v", err)
	}
}

func TestAStationsUpkeepEndsByTheTimeoutWhileTheWitnessesAreSilent(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	f.awaitAllCopies()
	// An answer after 4 s is in time for a station's own timeout.
	var late atomic.Bool
	asker := f.stations[0]
	asker.gate = nil // so that it asks nothing by itself
	asker.reopen(Options{})
	for _, s := range f.stations[1:] {
		s.node.Handle(link.Method{Name: "stock"}, func(ctx context.Context, stream *link.Stream) error {
			err := op.Sleep(ctx, 4*time.Second)
			if err == nil && stream.Peer().ID == asker.self.ID() {
				late.Store(true)
			}
			return err
		})
	}
	for range 3 { // a busy machine may stand still for that long, but not every time
		late.Store(false)
		if _, err := asker.Collect(hasty); errors.Is(err, ErrUnreachable) && !late.Load() {
			return
		}
	}
	t.Error("the collection waited for the late answers")
}

func TestAStationThatChecksARootShowsThatItIsStillThere(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	forge := forger{fleet: f, root: f.stations[0].workingStation().Head()}
	nowhere := prolly.Subtree{Anchor: index.DocKey(nil, nil)[:1], Hash: chunk.Sum(nil), Count: 1, Kind: prolly.Leaf}
	root := history.NewRoot(forge.root.Bits, must(prolly.EditTop(patient, f.stations[0].store, forge, chunk.Hash{}, []prolly.Subtree{nowhere})), forge.root.Log)
	forge.name(root.Top, root.Log)
	stream := must(f.join("boat").node.Open(patient, link.Target{Addr: f.stations[0].addr()}, exchange.VerifyMethod))
	defer stream.Close()
	check(t, stream.Send(exchange.VerifyRequest{Root: root, Timeout: 10 * time.Second}))
	// The check gets nowhere. A caller that heard nothing would give up before the station says why.
	for i := range 6 {
		var notice exchange.VerifyNotice
		if check(t, stream.Recv(&notice)); notice.Progress == nil {
			t.Fatalf("after %d notices: %+v", i, notice)
		}
	}
}

func TestACollectionWaitsForASlowWitnessAsLongAsItsCallerDoes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	gate := f.stations[0].gate
	f.stations[1].gate = nil // so that it must dial
	f.stations[1].reopen(Options{})
	gate.paused.Lock()
	time.AfterFunc(7*time.Second, gate.paused.Unlock)
	if _, err := f.stations[1].Collect(patient); err != nil {
		t.Error(err)
	}
}
