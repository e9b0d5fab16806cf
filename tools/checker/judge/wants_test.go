package judge

import (
	"testing"
	"time"

	"tidewater/tools/checker/history"
)

func drilled() *story {
	s := &story{call: map[string]*history.Call{}}
	s.Notes = []history.Note{{Kind: history.Drill}}
	s.query("read", "a", "", eel, cod)
	s.call["read"].Want = &history.Want{Promise: 30, Exits: []int{0}, Lines: []string{cod, `{"n":2,"scientificName":"eel","occurrenceID":"y"}`}}
	s.add("conflicts", "one", "conflicts", nil, clash).Want = &history.Want{Promise: 5, Exits: []int{0}, Lines: []string{"x n 1 2"}}
	s.add("none", "one", "conflicts", nil).Want = &history.Want{Promise: 92, Exits: []int{0}, Lines: []string{}}
	s.add("sync", "one", "sync --json", nil, `{"root":"r","fresh":false}`).Want = &history.Want{Promise: 10, Exits: []int{0, 3}, Never: `"fresh":true`, Within: time.Second}
	full := s.add("full", "one", "gc", nil)
	full.Exit, full.Stderr, full.Want = 1, "the disk is full", &history.Want{Promise: 46, Exits: []int{1}, Says: "full|space"}
	stuck := s.add("stuck", "one", "query", nil)
	stuck.Exit, stuck.Timeout, stuck.Want = 3, time.Second, &history.Want{Promise: 73, Exits: []int{3}, Stuck: true}
	stuck.End = stuck.Start.Add(2500 * time.Millisecond)
	return s
}

func TestEveryLieInADrillIsCaught(t *testing.T) {
	if v := Check(&drilled().History, 0); len(v.Violations) > 0 {
		t.Fatal("an honest drill fails:", v.Violations)
	}
	for _, lie := range []struct {
		name, call string
		broken     Promise
		tell       func(*history.Call)
	}{
		{"a record is missing", "read", 30, func(c *history.Call) { c.Stdout = []string{cod} }},
		{"a record comes twice", "read", 30, func(c *history.Call) { c.Stdout = []string{cod, eel, eel} }},
		{"a value is old", "read", 30, func(c *history.Call) { c.Stdout = []string{cod0, eel} }},
		{"a conflict is missing", "conflicts", 5, func(c *history.Call) { c.Stdout = nil }},
		{"a conflict is left", "none", 92, func(c *history.Call) { c.Stdout = []string{clash} }},
		{"a root is called fresh", "sync", 10, func(c *history.Call) { c.Stdout = settled("a") }},
		{"a call is slow", "sync", 10, func(c *history.Call) { c.End = c.End.Add(time.Millisecond) }},
		{"an error hides its cause", "full", 46, func(c *history.Call) { c.Stderr = "failed" }},
		{"what is out of reach is bad input", "stuck", 73, func(c *history.Call) { c.Exit = 2 }},
		{"a call outlives its timeout", "stuck", Statuses, func(c *history.Call) { c.End = c.End.Add(time.Millisecond) }},
	} {
		s := drilled()
		lie.tell(s.call[lie.call])
		if v := Check(&s.History, 0).Violations; len(v) != 1 || v[0].Promise != lie.broken {
			t.Errorf("%s: got %v, want one violation of promise %d", lie.name, v, lie.broken)
		}
	}
}
