// Package harness runs whole peers in one process for the tests in test/e2e, each with its own folder and real sockets.
// Those tests assert answers and byte counts, never times.
//
// [NewFleet] starts the stations of an atlas, and [Fleet.Join] adds a member. A [TestPeer] has the public API, and
// [TestPeer.Core] gives its inside. The tests import this package and the root package with a dot.
package harness

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater"
)

// A Fleet is the peers of one atlas. Its first station holds the key.
type Fleet struct {
	T        testing.TB
	Stations []*TestPeer
	Loaded   string // the root that load made
}

func NewFleet(t testing.TB, stations, segmentBits int) *Fleet {
	founder := &TestPeer{T: t, Dir: t.TempDir()}
	founder.Adopt(tidewater.Init(founder.Dir, segmentBits, founder.Options()))
	f := &Fleet{T: t, Stations: []*TestPeer{founder.MustServe(tidewater.ServeOptions{ManualSync: true})}}
	for len(f.Stations) < stations {
		f.Stations = append(f.Stations, f.Join("station").MustServe(tidewater.ServeOptions{ManualSync: true}))
	}
	f.AwaitCopies()
	return f
}

// Join returns a new member that is not serving.
func (f *Fleet) Join(role string) *TestPeer {
	p, founder := &TestPeer{T: f.T, Dir: f.T.TempDir()}, f.Stations[0]
	p.Adopt(tidewater.Join(Patient, p.Dir, Must(founder.Invite(Patient, role)), founder.Addr(), p.Options()))
	return p
}

func (f *Fleet) AwaitCopies() {
	f.T.Helper()
	for _, s := range f.Stations {
		Eventually(f.T, "the stations agreed and had all their copies", func() bool {
			st := Must(s.Status(Patient))
			return len(st.Stations) == len(f.Stations) && st.Replicated && st.Base == Must(f.Stations[0].Status(Patient)).Base
		})
	}
}

// Load settles the sightings from 0 to n.
func (f *Fleet) Load(n int) {
	Must(f.Stations[0].Import(Patient, Sightings(0, n), tidewater.ImportOptions{}))
	f.Loaded = f.Stations[0].MustSync().Root
}

// AddWriters settles a commit of each of n new writers.
func (f *Fleet) AddWriters(n int) {
	s := f.Stations[0]
	base := s.MustSync().Root
	for i := range n { // a commit on a root that lacks its peer's last one takes a new writer
		edit := fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"writer %d on %.8s"}}`, i, base)
		Must(s.Commit(Patient, strings.NewReader(edit), tidewater.CommitOptions{Parent: base}))
	}
	s.MustSync()
}

// CutOff shuts or opens every station's gate.
func (f *Fleet) CutOff(shut bool) {
	for _, s := range f.Stations {
		s.Gate.SetShut(shut)
	}
}

// AwaitCollected has all stations collect, until each has given up some roots and says so to a read.
func (f *Fleet) AwaitCollected(roots ...string) {
	f.T.Helper()
	for _, root := range roots {
		for _, s := range f.Stations {
			Eventually(f.T, "a station had given up an old root", func() bool { s.MustCollect(); return s.HasGivenUp(root) })
		}
		for _, s := range f.Stations {
			Eventually(f.T, "a read said that its root was collected", func() bool { return s.IsCollected(root) })
		}
	}
}

func (f *Fleet) Reopen(o tidewater.Options) {
	for _, s := range f.Stations {
		s.Reopen(o)
	}
	f.AwaitAllCopies()
}

func (f *Fleet) AwaitAllCopies() {
	f.T.Helper()
	f.AwaitCopies()
	for _, s := range f.Stations {
		Eventually(f.T, "everything had all its copies", func() bool { return Must(s.Status(Patient)).AllCopies })
	}
}

// Drop stops a station for good.
func (f *Fleet) Drop(s *TestPeer) {
	Check(f.T, s.Close())
	f.Stations = slices.DeleteFunc(f.Stations, func(o *TestPeer) bool { return o == s })
}
