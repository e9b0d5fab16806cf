package undo_test

import (
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A desk is the only peer of an atlas.
type desk struct {
	*Peer
	t *testing.T
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	p := Must(Init(t.TempDir(), 0, Options{}))
	t.Cleanup(func() { p.Close() })
	return desk{p, t}
}

func (d desk) on(parent string, edits ...string) string {
	return Must(d.Commit(Patient, strings.NewReader(strings.Join(edits, "\n")), CommitOptions{Parent: parent})).Root
}

func (d desk) bring(message string, docs ...string) string {
	return Must(d.Import(Patient, strings.NewReader(strings.Join(docs, "\n")), ImportOptions{Message: message})).Root
}

func (d desk) undo(root string) RevertResult {
	return Must(d.Revert(Patient, RevertOptions{Root: root}))
}

const deleteA = `{"op":"delete","id":"a"}`

// holdsValues checks all the values that a peer shows or has in conflict, as "id.field=value".
func holdsValues(t *testing.T, p *Peer, want string) {
	t.Helper()
	var got []string
	for f := range sightOf(p).facts {
		got = append(got, f.id+"."+f.field+"="+f.value)
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		t.Errorf("the values are %s, want %s", got, want)
	}
}

// crowd writes enough to record a, on one root, to crowd it.
func (d desk) crowd(parent, fields string) {
	for range 5 {
		d.on(parent, PutA(fields+`"pad":"`+strings.Repeat("x", 900_000)+`"`))
	}
}

// outlive has the stations collect a root.
func outlive(f *Fleet, root string) {
	f.Stations[0].Rewrite(20, 3)
	f.Reopen(Options{Retention: Brief})
	station := f.Stations[0]
	Eventually(f.T, "the old root was collected", func() bool { station.MustCollect(); return station.IsCollected(root) })
}
