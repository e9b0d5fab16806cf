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

// rowsFor returns a block with one edit, as the sorted edits of a run of one commit.
func rowsFor(run signed, e record.Edit) []byte {
	const time, place = 1, 0
	head := binary.AppendUvarint(slices.Clone(run.Hash[:len(settle.RunTag{})]), run.First<<1)
	head = binary.AppendUvarint(binary.AppendVarint(head, time), place)
	return blockOf([2][]byte{append([]byte("d"), e.ID...), slices.Concat([]byte{byte(len(head)<<2) | byte(e.Op-1)}, head, e.Fields)})
}

// falseRowsFor has another put than the run's, which is well-formed.
func falseRowsFor(run signed) []byte {
	line := `{"op":"put","doc":{"occurrenceID":"` + string(run.edits[0].ID) + `","note":"planted"}}`
	return rowsFor(run, must(new(record.Parser).Edit([]byte(line))))
}

// serveRows answers every request for rows with a block.
func (r *rogue) serveRows(block []byte) {
	r.Node.Handle(link.Method{Name: "rows", Bulk: true}, func(_ context.Context, s *link.Stream) error {
		if err := s.Recv(new(any)); err != nil {
			return err
		}
		return s.Send(map[int]any{1: block})
	})
}

func TestAStationsFalseRowsMakeNoRoot(t *testing.T) {
	f := newFleet(t, 2)
	r := f.enlist()
	run := r.start(r.empty, "cod")
	r.serveRows(falseRowsFor(run))
	r.answer("in-hand", []record.Writer{run.Writer}) // or the custodians would settle it themselves
	r.relay(run)
	s := r.attachBeside(t.Context())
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
