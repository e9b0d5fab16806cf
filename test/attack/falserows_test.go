package attack

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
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
	down := outcome(t, s, holding(s, run, failing(s, epoch.Broken)))
	if down.Answer == nil {
		t.Fatalf("the offer was returned because %s", down.Returned.Why)
	} else if doc := must(f.stations[0].Get(patient, "cod", down.Answer.Root.Hash.String())).Doc; strings.Contains(string(doc), "planted") {
		t.Errorf("the settled record is %s", doc)
	}
	for _, at := range f.stations {
		at.awaitStatus(r.Self.ID().String() + " is given no work")
	}
}
