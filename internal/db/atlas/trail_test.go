package atlas

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/model/history"
)

// A meetingLink holds one lookup of commits, late in a history, until another joins it.
type meetingLink struct {
	link
	lookups atomic.Int32
	joined  chan struct{}
	join    sync.Once
	met     atomic.Bool
}

func (l *meetingLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	const held = longTrail + 2*trailWriters + 1 // the first of the branches' next edits
	if n := l.lookups.Add(1); n > held {
		l.join.Do(func() { close(l.joined) })
	} else if n == held {
		select {
		case <-l.joined:
			l.met.Store(true)
		case <-time.After(time.Minute):
		}
	}
	return l.link.Runs(ctx, want)
}

const trailWriters = 4

func TestALongHistoryFollowsSeveralBranchesAtOnce(t *testing.T) {
	sea := newSea(t, 4)
	station, reader := sea.add(), sea.add()
	meeting := &meetingLink{link: link{reader}, joined: make(chan struct{})}
	reader.cfg.Network = meeting
	reader.restart()
	const each = longTrail/trailWriters + 4
	var heads []history.Version
	for w := range trailWriters {
		boat := sea.add()
		for n := range each {
			boat.commit(put("a", fmt.Sprintf(`"n":%d`, w*each+n)))
			boat.settle()
		}
		heads = append(heads, boat.Head())
	}
	root := history.Settled(station.settle(heads...).Hash)

	want, _, err := station.History(ctx, root, "a")
	if err != nil || len(want) != trailWriters*each {
		t.Fatalf("%d edits: %v", len(want), err)
	}
	got, whole, err := reader.trace(ctx, root, "a")
	if err != nil || !whole || len(got) != len(want) {
		t.Fatalf("%d edits of %d, whole %v: %v", len(got), len(want), whole, err)
	}
	searched := must(station.search(ctx, must(station.allParts(ctx, root)), []byte("a")))
	for i := range got {
		if got[i].Hash != searched[i].Hash {
			t.Fatalf("edit %d is not the one that a search of all commits gives", i)
		}
	}
	if !meeting.met.Load() {
		t.Errorf("none of %d lookups was made beside another", meeting.lookups.Load())
	}
}
