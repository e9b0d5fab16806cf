//go:build linux

package aged

import (
	"bytes"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

func TestFleet(t *testing.T) {
	m, err := new(netem.Network).AddMachine(netip.MustParseAddr("10.0.0.1"), netem.Link{})
	if err != nil {
		t.Skip(err)
	}
	m.Close()
	o, err := parseOptions(strings.Fields(`--names 3 --writers 10 --roots 5 --commits 40 --segments 50 --stations 3 --records 20
		--edits 30 --small-edits 5 --repeats 1 --rtt 10ms --idle 10ms --retention 1s --timeout 2m`))
	if err != nil {
		t.Fatal(err)
	}
	rig := &fleet.Rig{Dir: t.TempDir()}
	if o.binary, err = fleet.Build(t.Context(), rig.Dir); err != nil {
		t.Fatal(err)
	}
	saved, err := o.grown(t.Context(), rig, o.oldest)
	if err != nil {
		t.Fatal(err)
	}
	c, err := o.measureCopy(t.Context(), saved, rig.Path("copy"))
	if err != nil {
		t.Fatal(err)
	}
	if len(c.Failures) > 0 {
		t.Fatal(strings.Join(c.Failures, "\n"))
	}
	if a := c.Has; a.Names != 3 || a.Writers < 10 || a.Roots < 5 || a.Commits < 40 || a.Segments < 50 {
		t.Errorf("asked for %+v, and got %+v", o.oldest, a)
	}
	requests := map[string]bool{}
	for _, f := range c.Figures {
		if requests[f.Request] = true; f.Unit == "kB" && f.Value <= 0 {
			t.Errorf("%s took no bytes", f.Request)
		}
	}
	if len(requests) != 19 {
		t.Errorf("%d requests were measured, and not 19: %v", len(requests), requests)
	}
	o.binary = filepath.Join(rig.Dir, "none") // growing would fail
	if again, err := o.grown(t.Context(), rig, o.oldest); err != nil || again != saved {
		t.Errorf("the saved fleet %s is not reused: %s, %v", saved, again, err)
	}
}

func TestModel(t *testing.T) {
	var m model
	stale := m.add(coldArea, 3, asRow)
	m.correct(coldArea, 1)
	rows := [][]byte{m.doc(coldArea, 2), m.doc(coldArea, 0), m.doc(coldArea, 1)}
	lines := func(rows ...[]byte) []byte { return bytes.Join(rows, []byte("\n")) }
	for name, c := range map[string]struct {
		answer []byte
		right  bool
	}{
		"in_any_order":   {lines(rows...), true},
		"an_old_value":   {stale, false},
		"a_record_less":  {lines(rows[:2]...), false},
		"a_record_twice": {lines(rows[0], rows[1], rows[1]), false},
	} {
		t.Run(name, func(t *testing.T) {
			if err := m.check(coldArea, c.answer); (err == nil) != c.right {
				t.Errorf("the check returns %v", err)
			}
		})
	}
}

func TestReport(t *testing.T) {
	young, old := new(column), &column{Failures: []string{"log: exit status 3"}}
	young.note("join", "kB", 10, 100)
	young.note("log", "kB", 10, 100)
	old.note("join", "kB", 50, 100)
	young.Figures = append(young.Figures, figure{Request: "call", Unit: "s", Value: 2, mostRatio: 1.2})
	old.note("call", "s", 3, 0)
	var out strings.Builder
	if err := printTable(&out, []*column{young, old}); err != nil {
		t.Fatal(err)
	}
	table := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"join kB 10 50 5 100 met", "log kB 10 - - 100 MISSED", "call s 2 3 1.5 1.2 times MISSED"} {
		if !strings.Contains(table, want) {
			t.Errorf("the table lacks %q:\n%s", want, &out)
		}
	}
	if err := report([]*column{young, old}, ""); err == nil {
		t.Error("a request that failed is no error")
	}
}
