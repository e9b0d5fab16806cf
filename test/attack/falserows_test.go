package attack

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/test/knownbug"
)

// serveFalseRows answers for the sorted edits of a run of one put with another put, which is well-formed.
func (r *rogue) serveFalseRows(run signed) {
	id := string(run.edits[0].ID)
	planted := must(new(record.Parser).Edit([]byte(`{"op":"put","doc":{"occurrenceID":"` + id + `","note":"planted"}}`)))
	const seq, time, place = 1, 1, 0
	head := binary.AppendUvarint(binary.AppendVarint(binary.AppendUvarint(slices.Clone(run.Hash[:len(settle.RunTag{})]), seq<<1), time), place)
	row := slices.Concat([]byte{byte(len(head)<<2) | byte(planted.Op-1)}, head, planted.Fields)
	r.Node.Handle(link.Method{Name: "rows", Bulk: true}, func(_ context.Context, s *link.Stream) error {
		if err := s.Recv(new(any)); err != nil {
			return err
		}
		return s.Send(map[int]any{1: blockOf([2][]byte{[]byte("d" + id), row})})
	})
}

func TestAStationsFalseRowsMakeNoRoot(t *testing.T) {
	f := newFleet(t, 2)
	r := f.enlist()
	run := r.start(r.empty, "cod")
	r.serveFalseRows(run)
	r.answer("in-hand", []record.Writer{run.Writer}) // or the custodians would settle it themselves
	r.relay(run)
	s := must(r.attach(t.Context()))
	check(t, s.Send(heldOffer(1, run)))
	if down := outcome(t, s, failing(s, epoch.Broken)); down.Answer != nil {
		t.Errorf("the settled record is %s", must(f.stations[0].Get(patient, "cod", down.Answer.Root.Hash.String())).Doc)
	} else if !strings.Contains(down.Returned.Why, "other edits than the commits have") {
		t.Errorf("the offer was returned because %s", down.Returned.Why)
	}
}

func TestKnownBugAHostileStationPutsAWrongRootToTheVote(t *testing.T) {
	knownbug.Expect(t, `its commit has cod, and the answer is \[planted\]`, func(t *testing.T) {
		f := newFleet(t, 2)
		r := f.enlist()
		forged := history.NewRoot(segmentBits, r.treeOf("planted"), r.logOf(r.start(r.empty, "cod").LastTip()))
		r.keep(forged)
		vote := map[string]any{"Root": forged, "Ancestry": history.AncestrySummary{}, "Frames": nil, "Witnesses": nil, "Lives": nil}
		if _, err := link.Call[any, any](patient, r.Node, f.stations[0].target(), link.Method{Name: "vote"}, vote); err != nil {
			return
		}
		if ids, err := f.stations[0].ids(patient, forged.Hash.String()); err == nil && !slices.Equal(ids, []string{"cod"}) {
			t.Errorf("its commit has cod, and the answer is %v", ids)
		}
	})
}

// twoRoots returns a boat that has only joined, a root with the record a, and one with a and b.
func twoRoots(t *testing.T) (f *fleet, boat *peer, older, newer history.Root) {
	f = newFleet(t, 2)
	station, boat, reader := f.stations[0], f.join("boat"), f.rogue("reader")
	for _, id := range []string{"a", "b"} {
		station.put(id)
		station.sync(station)
		older, newer = newer, must(reader.call(station, reader.empty)).Root
	}
	return f, boat, older, newer
}

// answerCallsWith gives every port call one result, and returns where to call.
func (r *rogue) answerCallsWith(result exchange.Result) (addr string) {
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		err := errors.Join(s.Recv(new(exchange.Hello)), s.Send(exchange.Notice{Result: &result}))
		<-ctx.Done()
		return err
	})
	listed, _ := r.Rosters.Roster().Station(r.Self.ID())
	return listed.Addr
}

// This takes no epoch, so no check between the stations could notice it.
func TestKnownBugABoatBelievesTheRootThatAHostileStationAnswers(t *testing.T) {
	knownbug.Expect(t, `its commits have a and b, and the answer is \[a\]`, func(t *testing.T) {
		f, boat, older, newer := twoRoots(t)
		r, forged := f.enlist(), history.NewRoot(segmentBits, older.Top, newer.Log)
		r.keep(forged)
		must(boat.Sync(patient, tidewater.SyncOptions{Peer: r.answerCallsWith(exchange.Result{Root: forged})}))
		if ids, err := boat.ids(patient, ""); err == nil && len(ids) != 2 {
			t.Errorf("its commits have a and b, and the answer is %v", ids)
		}
	})
}

func TestKnownBugABoatBelievesAHostileStationThatARootIsFresh(t *testing.T) {
	knownbug.Expect(t, "is called fresh, and lacks b", func(t *testing.T) {
		f, boat, older, _ := twoRoots(t)
		addr := f.enlist().answerCallsWith(exchange.Result{Root: older, Fresh: true})
		if result, err := boat.Sync(patient, tidewater.SyncOptions{Peer: addr}); err == nil && result.Fresh && result.Root == older.Hash.String() {
			t.Errorf("root %s is called fresh, and lacks b", result.Root)
		}
	})
}
