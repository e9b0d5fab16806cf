package blame_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A meetingLink holds one lookup of commits, late in a history, until another joins it.
type meetingLink struct {
	Link
	lookups atomic.Int32
	joined  chan struct{}
	join    sync.Once
	met     atomic.Bool
}

func (l *meetingLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	const held = blame.LongTrail + 2*trailWriters + 1 // the first of the branches' next edits
	if n := l.lookups.Add(1); n > held {
		l.join.Do(func() { close(l.joined) })
	} else if n == held {
		select {
		case <-l.joined:
			l.met.Store(true)
		case <-time.After(time.Minute):
		}
	}
	return l.Link.Runs(ctx, want)
}

const trailWriters = 4

func TestALongHistoryFollowsSeveralBranchesAtOnce(t *testing.T) {
	sea := NewSea(t, 4)
	station, reader := sea.Add(), sea.Add()
	meeting := &meetingLink{Link: Link{Peer: reader}, joined: make(chan struct{})}
	reader.Cfg.Network = meeting
	reader.Restart()
	const each = blame.LongTrail/trailWriters + 4
	var heads []history.Version
	for w := range trailWriters {
		boat := sea.Add()
		for n := range each {
			boat.CommitLines(Put("a", fmt.Sprintf(`"n":%d`, w*each+n)))
			boat.Settle()
		}
		heads = append(heads, boat.Head())
	}
	root := history.Settled(station.Settle(heads...).Hash)

	want, _, err := blame.History(ctx, station.DB, root, "a")
	if err != nil || len(want) != trailWriters*each {
		t.Fatalf("%d edits: %v", len(want), err)
	}
	got, whole, err := blame.Trace(ctx, reader.DB, root, "a")
	if err != nil || !whole || len(got) != len(want) {
		t.Fatalf("%d edits of %d, whole %v: %v", len(got), len(want), whole, err)
	}
	searched := Must(blame.Search(ctx, station.DB, Must(blame.Parts(ctx, station.DB, root)), []byte("a")))
	for i := range got {
		if got[i].Hash != searched[i].Hash {
			t.Fatalf("edit %d is not the one that a search of all commits gives", i)
		}
	}
	if !meeting.met.Load() {
		t.Errorf("none of %d lookups was made beside another", meeting.lookups.Load())
	}
}

var ctx = context.Background()

func TestRowsThatAnImportFoundUnchangedAreNoChange(t *testing.T) {
	p := NewSea(t, 6).Add()
	put := p.CommitLines(Put("a", `"n":1`))
	edits := []record.Edit{record.NewSeen([]byte("a"), []byte{1}), {Op: record.Import, ID: []byte("b")}}
	Must(p.Write(ctx, head.Command{Parent: p.Head(), Header: history.Header{Kind: history.Import}, Edits: func(f func(record.Edit) error) error {
		return errors.Join(f(edits[0]), f(edits[1]))
	}}))
	traced, _, err := blame.History(ctx, p.DB, p.Head(), "a")
	searched := Must(blame.Search(ctx, p.DB, Must(blame.Parts(ctx, p.DB, p.Head())), []byte("a")))
	for _, changes := range [][]blame.Change{traced, searched} {
		if err != nil || len(changes) != 1 || changes[0].Hash != put {
			t.Errorf("the record's history is %+v: %v", changes, err)
		}
	}
	if c := Must(blame.Log(ctx, p.DB, p.Head(), 1))[0]; c.Kind != history.Import || c.Edits != 2 || c.Seen != 1 {
		t.Errorf("the log has %+v", c)
	}
}

func TestALongHistoryIsNeverInMemoryAtOnce(t *testing.T) {
	const versions, most = 60, 33 << 20
	p := NewSea(t, 4).Add()
	track := strings.Repeat("x", 900_000)
	for n := range versions {
		p.CommitLines(Put("a", fmt.Sprintf(`"track":"%d %s"`, n, track)))
		if n%7 == 0 {
			p.Settle()
		}
	}
	for name, mostEdits := range map[string]uint64{"traced": 0, "searched": versions} {
		changes, whole, err := blame.HistoryOnTab(ctx, p.DB, p.Head(), "a", mostEdits)
		if err != nil || !whole || len(changes) != versions {
			t.Fatalf("%s: %d edits, whole %v: %v", name, len(changes), whole, err)
		}
		n := versions
		Check(t, blame.Each(ctx, p.DB, "a", changes, func(c blame.Change) error {
			held := 0
			for _, c := range changes {
				held += c.Edit.Size()
			}
			if n--; held > most+7*len(track) || !strings.Contains(string(c.Edit.AppendJSON(nil)), fmt.Sprintf(`"%d %s"`, n, track)) {
				t.Errorf("%s: edit %d is %.60s, and %d MiB are held", name, n, c.Edit.AppendJSON(nil), held>>20)
			}
			return nil
		}))
		if n != 0 {
			t.Errorf("%s: %d edits are left out", name, n)
		}
	}
}
