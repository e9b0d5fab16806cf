//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/tools/internal/fleet"
)

// faultyMachine gives a build that goes wrong at the step named by $FAULT, where the sums don't show it.
func faultyMachine() []edit {
	const settle = "tidewater/internal/merge/settle/"
	return []edit{
		{settle + "fault.go", "", `package settle
			import ("bytes"; "os")
			func strikes(step string) bool {
				if os.Getenv("FAULT") == step { println("the fault strikes") }
				return os.Getenv("FAULT") == step
			}
			func spoil(step string, b []byte) []byte {
				if !bytes.Contains(b, []byte("Gadus")) || !strikes(step) { return b }
				return bytes.ReplaceAll(b, []byte("Gadus"), []byte("Solea"))
			}`},
		{settle + "stage.go", "w.rows.Add(w.key, w.row)", `w.rows.Add(w.key, spoil("sorting", w.row))`},
		{settle + "batch.go", "\t\treturn state, nil\n", "return spoil(`merging`, state), nil\n"},
		{settle + "tally.go", "return value, err", `return spoil("building", value), err`},
		{settle + "build.go", "current.noteBuilt(segments[i])",
			`if segments[i].Count > 0 && strikes("hashing") { segments[i].Hash[7]++ }; current.noteBuilt(segments[i])`},
		{settle + "settle.go", "top, err := built.EditTop(",
			`if len(built.Roots) > 0 && strikes("assembling") { built.Roots = slices.Clone(built.Roots); built.Roots[0].Hash[7]++ }; top, err := built.EditTop(`},
	}
}

// A faultyShore is some stations, of which one has a fault, and a boat.
type faultyShore struct {
	*testing.T
	stations     fleet.Fleet
	faulty, boat *fleet.Peer
}

func (s faultyShore) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func newFaultyShore(t *testing.T, binary, fault string, stations, faulty int) faultyShore {
	t.Parallel()
	var all fleet.Fleet
	for range stations + 1 {
		p := &fleet.Peer{Binary: binary, Dir: filepath.Join(t.TempDir(), "p"), Role: fleet.Station, Listen: "127.0.0.1:0", Manual: true, Timeout: time.Minute}
		p.Env, all = []string{p.OwnCache()}, append(all, p)
	}
	s := faultyShore{t, all[:stations], all[faulty], all[stations]}
	s.boat.Role, s.faulty.Env = fleet.Boat, append(s.faulty.Env, "FAULT="+fault)
	t.Cleanup(func() {
		s.check(all.Kill())
		if log, _ := os.ReadFile(s.faulty.LogPath()); !bytes.Contains(log, []byte("the fault strikes")) {
			t.Error("the fault never struck")
		}
	})
	s.check(all.Found(t.Context(), 8))
	return s
}

// call has the boat put some records, of which the fault can spoil every hundredth, and call at the faulty station.
func (s faultyShore) call(from, to int) (fleet.Report, error) {
	var edits []byte
	for n := from; n < to; n++ {
		name := "Clupea harengus"
		if n%100 == 0 {
			name = "Gadus morhua"
		}
		edits = fmt.Appendf(edits, `{"op":"put","doc":{"occurrenceID":"r%d","scientificName":%q,"remarks":"%0200d"}}`+"\n", n, name, n)
	}
	_, err := s.boat.Commit(s.Context(), edits)
	s.check(err)
	return s.boat.Do(s.Context(), "sync", "--peer", s.faulty.Addr())
}

// settlesRightly makes a small call, a large one and a small one.
func (s faultyShore) settlesRightly() {
	for _, span := range [][2]int{{0, 300}, {200, 12_000}, {11_900, 12_200}} {
		result, err := s.call(span[0], span[1])
		s.check(err)
		_, err = s.boat.Output(s.Context(), "verify", "--commits", "--root", result.Root)
		s.check(err)
		records, err := s.boat.Output(s.Context(), "query", "--root", result.Root)
		if s.check(err); bytes.Count(records, []byte("Gadus")) != span[1]/100 {
			s.Fatalf("root %s has %d cod, not %d", result.Root, bytes.Count(records, []byte("Gadus")), span[1]/100)
		}
	}
}

func TestFaultyStation(t *testing.T) {
	if testing.Short() {
		t.Skip("this starts fleets")
	}
	binary, err := buildEdited(t.Context(), filepath.Join(t.TempDir(), "tidewater"), faultyMachine()...)
	if err != nil {
		t.Fatal(err)
	}
	for _, fault := range []string{"sorting", "merging", "building", "hashing", "assembling"} {
		t.Run(fault+"/on_the_sequencer", func(t *testing.T) { newFaultyShore(t, binary, fault, 3, 0).settlesRightly() })
	}
	t.Run("building/on_another_of_five", func(t *testing.T) { newFaultyShore(t, binary, "building", 5, 3).settlesRightly() })
	t.Run("building/on_one_of_two", func(t *testing.T) {
		s := newFaultyShore(t, binary, "building", 2, 1)
		s.boat.Timeout = 5 * time.Second
		if result, err := s.call(0, 300); err == nil || !strings.Contains(err.Error(), "exit status 3") {
			t.Fatalf("with nobody to say which is right, the call gave %+v, %v", result, err)
		}
		s.check(s.faulty.Stop())
		s.faulty.Env, s.boat.Timeout = s.faulty.Env[:1], time.Minute
		s.check(s.faulty.Serve(t.Context()))
		s.settlesRightly()
	})
}
