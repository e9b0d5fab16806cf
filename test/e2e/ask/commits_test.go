package ask_test

import (
	"context"
	"fmt"
	"reflect"
	"testing"

	. "tidewater"
	"tidewater/internal/db/blame"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func rootsOf(log []CommitInfo) (roots []string) {
	for _, c := range log {
		roots = append(roots, fmt.Sprint(c.Root, c.Peer, c.Edits, c.Time))
	}
	return roots
}

func editsOf(h History) (edits []string) {
	for _, c := range h.Changes {
		edits = append(edits, c.Root+string(c.Edit))
	}
	return edits
}

func TestLogAndHistoryFetchLittle(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 9)
	f.Load(10_000)
	for _, writers := range []int{25, 300} {
		f.AddWriters(writers)
		f.Stations[0].MustCommit(Patch(7, fmt.Sprint(`"x":`, writers)))
		f.Stations[0].MustSync()
		boat := f.Join("boat")
		boat.MustSync()
		var log []CommitInfo
		var h History
		if n := boat.Received(func() { log = Must(boat.Log(Patient, "", 20)) }); n > 30_000 {
			t.Errorf("the log takes %d bytes after %d writers", n, writers)
		}
		if n := boat.Received(func() { h = Must(boat.History(Patient, IDOf(7), "")) }); n > 30_000 {
			t.Errorf("the history takes %d bytes after %d writers", n, writers)
		}
		if want := Must(f.Stations[0].Log(Patient, "", 0))[:20]; !reflect.DeepEqual(rootsOf(log), rootsOf(want)) {
			t.Errorf("the log is %v, and not %v", log, want)
		}
		if want := Must(f.Stations[0].History(Patient, IDOf(7), "")); !reflect.DeepEqual(editsOf(h), editsOf(want)) {
			t.Errorf("the history is %v, and not %v", h, want)
		}
	}
}

func TestAStationThatMiscites(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 9)
	f.Load(100)
	honest := f.Stations[0]
	log, edits := rootsOf(Must(honest.Log(Patient, "", 5))), editsOf(Must(honest.History(Patient, IDOf(7), "")))
	for name, spoil := range map[string]func(*blame.Citation){
		"hash":   func(c *blame.Citation) { c.Hash[0]++ },
		"count":  func(c *blame.Citation) { c.Seen++ },
		"number": func(c *blame.Citation) { c.Seq += 9 },
		"edit": func(c *blame.Citation) {
			if c.Edit != nil {
				c.Edit[len(c.Edit)-2]++
			}
		},
	} {
		for _, s := range f.Stations {
			core := s.Core()
			lie := func(ctx context.Context, _ member.Member, req inquiry.CommitsRequest) (inquiry.CommitsReply, error) {
				a := Must(blame.Respond(ctx, core.DB, req.Question))
				spoil(&a.Citations[0])
				return inquiry.CommitsReply{Answer: a, Second: inquiry.SignCitations(core.Self, req.Question, a)}, nil
			}
			link.HandleCall(core.Node, inquiry.CommitsMethod, lie)
		}
		boat := f.Join("boat")
		if got := rootsOf(Must(boat.Log(Patient, f.Loaded, 5))); !reflect.DeepEqual(got, log) {
			t.Errorf("with a false %s, the log is %v", name, got)
		}
		if got := editsOf(Must(boat.History(Patient, IDOf(7), f.Loaded))); !reflect.DeepEqual(got, edits) {
			t.Errorf("with a false %s, the history is %v", name, got)
		}
	}
}

func TestKnownBugAJoinFetchesEveryWriter(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a join takes", func(t *testing.T) {
		f := NewFleet(t, 1, 9)
		var received [2]int64
		for i, writers := range []int{10, 300} {
			f.AddWriters(writers)
			_, received[i] = f.Join("boat").Core().Node.Traffic()
		}
		if received[1] > 2*received[0] {
			t.Errorf("a join takes %d bytes, and %d after 300 more writers", received[0], received[1])
		}
	})
}
