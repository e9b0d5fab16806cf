package station

import (
	"context"
	"log/slog"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A tightStream takes messages of up to a kilobyte.
type tightStream struct{ sent []any }

func (s *tightStream) Queue(message any) error {
	if encoded, err := cbor.Marshal(message); err != nil || len(encoded) > 1000 {
		return link.ErrTooLarge
	}
	s.sent = append(s.sent, message)
	return nil
}

func (s *tightStream) Flush() error { return nil }

// carried returns what a tightStream carries of a message.
func carried(t *testing.T, message any, instead func(any, error) any) []any {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	m, stream := &mailbox{cancel: cancel}, new(tightStream)
	m.post(func() (any, error) { return message, nil })
	_ = m.deliver(ctx, stream, instead)
	return stream.sent
}

func TestAMessageThatIsTooLargeIsNeverTakenForSilence(t *testing.T) {
	log, name, long := slog.New(slog.DiscardHandler), epoch.Name{7}, make([]byte, 2000)
	conflicts := []settle.Conflicts{{Count: 3, IDs: []string{string(long)}}}

	sent := carried(t, epoch.Up{Report: &epoch.Report{Name: name, Result: &epoch.Result{Conflicts: conflicts}}}, tooLarge(log, nil))
	if len(sent) != 1 || sent[0].(epoch.Up).Report.Name != name || sent[0].(epoch.Up).Report.Failure == nil {
		t.Errorf("for a report, the stream carried %+v", sent)
	}

	var failed epoch.Name
	down := tooLargeDown(log, func(o *epoch.Order, _ error) { failed = o.Name })
	if carried(t, epoch.Down{Order: &epoch.Order{Name: name, Inline: [][]byte{long}}}, down); failed != name {
		t.Error("the order's job did not fail")
	}

	sent = carried(t, epoch.Down{Answer: &epoch.Answer{Calls: []epoch.Settled{{Call: 5, Conflicts: conflicts}}}}, down)
	if len(sent) != 1 || sent[0].(epoch.Down).Answer.Calls[0].Conflicts[0].Count != 3 || len(conflicts[0].IDs) != 1 {
		t.Errorf("for an answer, the stream carried %+v", sent)
	}
}

func TestAVoteFitsInAMessage(t *testing.T) {
	frames, body := make([]chunk.Frame, 100), make([]byte, 1<<20)
	for i := range frames {
		frames[i].Body = body
	}
	if first, bytes := firstFrames(frames); len(first) == 0 || len(first)*len(body) > bytes || bytes > link.MaxMessage {
		t.Errorf("it has %d frames, of %d bytes", len(first), bytes)
	}
}

func TestALongHistoryIsOfferedInPartsThatCanSettle(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	empty := history.NewRoot(8, chunk.Hash{}, chunk.Hash{})
	if err := store.Put(empty.Chunk(), chunk.Chunk{}); err != nil {
		t.Fatal(err)
	}
	var runs []history.Info // each builds on the next
	for n := range byte(10) {
		run := history.Info{Hash: chunk.Hash{n}, Writer: record.Writer{n}, First: 1, Last: 1}
		if n < 9 {
			run.Parent.Tips = []history.Tip{{Writer: record.Writer{n + 1}, Seq: 1}}
		}
		runs = append(runs, run)
	}
	first, err := firstRuns(t.Context(), store, empty, runs, 3*runs[0].Size())
	if err != nil || len(first) != 3 || first[0].Hash != runs[9].Hash || first[2].Hash != runs[7].Hash {
		t.Errorf("it offers %v (%v)", first, err)
	}
}
