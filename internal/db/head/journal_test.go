package head

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func TestAClaimNeverWaitsForAPausedProcess(t *testing.T) {
	c := &Continuity{dir: t.TempDir()}
	stuck, other := history.Tip{Writer: record.Writer{1}, Seq: 1}, history.Tip{Writer: record.Writer{2}, Seq: 1}
	c.Note(stuck)
	c.Note(other)
	paused := flock.New(c.path(stuck))
	if err := paused.Lock(); err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	if !c.claim(stuck) || !c.claim(other) {
		t.Fatal("a lock that another process holds stood in the way of a claim")
	}
}

//test:race
func TestOnlyOneFolderClaimsANote(t *testing.T) {
	dir := t.TempDir()
	for n := range byte(100) {
		tip := history.Tip{Seq: uint64(n) + 1, Hash: [32]byte{n + 1}}
		(&Continuity{dir: dir}).Note(tip)
		var wins atomic.Int64
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() {
				c := &Continuity{dir: dir}
				if c.claim(history.Tip{Seq: uint64(n), Hash: [32]byte{n}}) {
					t.Error("an earlier commit was continued")
				}
				if c.claim(tip) {
					wins.Add(1)
				}
			})
		}
		if wg.Wait(); wins.Load() != 1 {
			t.Fatalf("%d folders claimed one note", wins.Load())
		}
	}
}

func TestOldNotesAreRemoved(t *testing.T) {
	c, now := &Continuity{dir: t.TempDir()}, time.Now()
	old, recent := history.Tip{Writer: record.Writer{1}}, history.Tip{Writer: record.Writer{2}}
	for tip, age := range map[history.Tip]time.Duration{old: noteLife + time.Hour, recent: noteLife - time.Hour} {
		c.Note(tip)
		if err := os.Chtimes(c.path(tip), now, now.Add(-age)); err != nil {
			t.Fatal(err)
		}
	}
	if c.tidy(now); c.claim(old) || !c.claim(recent) {
		t.Error("just the old note should be gone")
	}
}

func TestOwnEntries(t *testing.T) {
	entry := func(writer byte, seq uint64) []byte {
		return history.Marshal(core.JournalEntry{Writer: record.Writer{writer}, Seq: seq})
	}
	a, b, c, old := entry(1, 41), entry(1, 42), entry(1, 43), history.Marshal(oldJournalEntry{})
	for name, test := range map[string]struct{ read, want [][]byte }{
		"whole":                    {[][]byte{a, b, c}, [][]byte{a, b, c}},
		"with_losses":              {[][]byte{nil, a, nil, c, nil}, [][]byte{nil, a, nil, c, nil}},
		"begun_by_an_old_build":    {[][]byte{old, old, c}, [][]byte{old, old, c}},
		"earlier_numbers_follow":   {[][]byte{a, b, entry(1, 3), entry(1, 4)}, [][]byte{a, b}},
		"another_writer_follows":   {[][]byte{a, nil, entry(2, 43), nil}, [][]byte{a}},
		"another_is_in_the_middle": {[][]byte{a, entry(1, 2), c}, [][]byte{a, nil, c}},
	} {
		if got := ownEntries(test.read); !slices.EqualFunc(got, test.want, bytes.Equal) {
			t.Errorf("%s: the entries are %x, not %x", name, got, test.want)
		}
	}
}

func FuzzJournalEntry(f *testing.F) {
	edit := record.Edit{Op: record.Delete, ID: []byte("a")}.Append(nil)
	corpus.Add(f, history.Marshal(core.JournalEntry{Start: &history.Run{First: 1}, Message: "m", Edits: [][]byte{edit}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := decodeJournalEntry(data)
		if err != nil {
			return
		}
		if open, err := (*core.OpenRun)(nil).With(entry); err == nil && (len(open.Hashes) != len(open.Run.Commits) || len(open.Dots) != len(open.Edits)) {
			t.Fatalf("one entry gave the run %+v", open)
		}
	})
}
