package atlas

import (
	"bytes"
	"errors"
	"maps"
	"testing"
	"testing/iotest"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// One commit of some lines must be refused, or show what one commit for each line shows.
func FuzzCommit(f *testing.F) {
	f.Add([]byte(put("a", `"x":1`) + "\r\n\n" + patch("a", `"y":2`) + "\n" + put("b", "") + "\n" + remove("b")))
	f.Add([]byte(put("a", "") + "\n" + remove("a") + "\n" + remove("a")))
	f.Add([]byte(patch("a", "") + "\n" + put("a", "")))
	f.Fuzz(func(t *testing.T, text []byte) {
		if bytes.Contains(text, []byte("\ufeff")) {
			return // allowed only at the start
		}
		sea := newSea(t, 2)
		together, apart := sea.add(), sea.add()
		_, err := together.Commit(ctx, iotest.OneByteReader(bytes.NewReader(text)), nil, "")
		var apartErr error
		for line := range bytes.Lines(text) {
			_, err := apart.Commit(ctx, bytes.NewReader(line), nil, "")
			apartErr = errors.Join(apartErr, err)
		}
		if (err == nil) != (apartErr == nil) || err != nil && !errors.Is(err, op.ErrBadInput) {
			t.Fatalf("together: %v; apart: %v", err, apartErr)
		}
		if got := together.all(together.Head()); err == nil && !maps.Equal(got, apart.all(apart.Head())) || err != nil && len(got) > 0 {
			t.Fatalf("together they give %v: %v", got, err)
		}
	})
}

func FuzzJournalEntry(f *testing.F) {
	edit := record.Edit{Op: record.Delete, ID: []byte("a")}.Append(nil)
	f.Add(history.Marshal(journalEntry{Start: &history.Run{First: 1}, Message: "m", Edits: [][]byte{edit}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var entry journalEntry
		if history.Unmarshal(data, &entry) != nil {
			return
		}
		if open, err := (*openRun)(nil).with(entry); err == nil && (len(open.hashes) != len(open.run.Commits) || len(open.dots) != len(open.edits)) {
			t.Fatalf("one entry gave the run %+v", open)
		}
	})
}
