package revert

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/knownbug"
)

// These are the laws of undoing, which the real edits, reverts and merge rule must keep. They read only what a user sees.

var (
	lawDepth = flag.Int("law-depth", 3, "the most commands in a history of TestLaws_InEveryShortHistory")
	lawSeeds = flag.Uint64("law-seeds", 60, "how many histories TestLaws_InLongHistories tries")
)

// A command makes a commit of a history, unless it would be refused.
type command struct {
	name string
	run  func(p *person, n int) bool
}

func ifLive(p *person, e func(record.State) record.Edit) bool {
	s := p.at(p.head)
	if s.Live() {
		p.commit(p.head, e(s))
	}
	return s.Live()
}

// sparing patches x, and leaves alone the values that a test picks, as update and a sheet do.
func sparing(spares func(v record.Value, shown bool) bool) func(*person, int) bool {
	return func(p *person, n int) bool {
		s, scope := p.at(p.head), record.Scope{}
		for _, field := range s.Values() {
			for _, v := range field.Values {
				if field.Field == "x" && spares(v, string(v.JSON) == string(s.Lookup(record.NameOf("x")).Bytes)) {
					scope = scope.Sparing(record.Spare{Origin: v.Origin, Name: record.NameOf("x")})
				}
			}
		}
		return len(scope.Spared) > 0 && ifLive(p, func(s record.State) record.Edit {
			return must(editOf(record.Patch, fmt.Sprint("x=", n)).Within(scope).Naming(s, nil))
		})
	}
}

func patching(field string) func(*person, int) bool {
	return func(p *person, n int) bool {
		return ifLive(p, func(s record.State) record.Edit {
			return must(editOf(record.Patch, fmt.Sprint(field, "=", n)).Naming(s, nil))
		})
	}
}

var commands = []command{
	{"put", func(p *person, n int) bool { p.put(fmt.Sprintf("x=%d z=%d", n, n)); return true }},
	{"import", func(p *person, n int) bool { p.imports(fmt.Sprintf("x=%d z=%d", n, n)); return true }},
	{"patch-x", patching("x")},
	{"patch-y", patching("y")},
	{"delete", func(p *person, _ int) bool {
		return ifLive(p, func(record.State) record.Edit { return editOf(record.Delete, "") })
	}},
	{"update", sparing(func(_ record.Value, shown bool) bool { return !shown })},
	{"stale-sheet", sparing(func(record.Value, bool) bool { return true })},
}

// A play is a history of two members, and how it was made.
type play struct {
	people [2]*person
	story  []string
}

func newPlay(t *testing.T) *play {
	a, b := newWorld(t)
	return &play{people: [2]*person{a, b}}
}

// aside runs f, and then takes back all that it has done.
func (p *play) aside(f func(a, b *person)) {
	a, b := p.people[0], p.people[1]
	commits, story, heads := len(a.commits), len(p.story), [2]uint64{a.head, b.head}
	f(a, b)
	a.commits, p.story, a.head, b.head = a.commits[:commits], p.story[:story], heads[0], heads[1]
}

// step has a member, who may sync first, give a command or undo a commit. It reports whether that wrote anything.
func (p *play) step(who int, syncs bool, choice int) bool {
	by, n := p.people[who], len(p.people[0].commits)
	told := string(rune('a' + who))
	if syncs {
		if by.head == 1<<n-1 {
			return false
		}
		by.head, told = 1<<n-1, told+" syncs,"
	}
	if choice < len(commands) {
		p.story = append(p.story, fmt.Sprintf("%d: %s %s", n, told, commands[choice].name))
		return commands[choice].run(by, n)
	}
	target := choice - len(commands)
	p.story = append(p.story, fmt.Sprintf("%d: %s undo %d", n, told, target))
	return by.head>>target&1 == 1 && by.commits[by.revert(target)].edit.Op != 0
}

// seen tells a record's values and conflicts, and who first wrote each value.
func (p *person) seen() string {
	if p.view(p.head) == nil {
		return "nothing"
	}
	return fmt.Sprint(p.sees(), slices.Sorted(maps.Keys(p.values(p.head))))
}

// shown tells only what a query gives.
func (p *person) shown() string {
	if s := p.at(p.head); s.Live() {
		return string(s.AppendJSON(nil, []byte("r")))
	}
	return "nothing"
}

// A breach is how a history breaks a law.
type breach func(law, format string, args ...any)

// judge tries each law on the history so far, once both members have all of it.
func (p *play) judge(broken breach) {
	p.aside(func(a, b *person) {
		swap(a, b)
		n := len(a.commits)
		for first := range n {
			p.aside(func(a, _ *person) { redoLeadsBack(a, first, broken) })
			p.aside(func(a, _ *person) { manyAreRedone(a, first, broken) })
			for second := first + 1; second < n; second++ {
				p.undosCommute(first, second, broken)
			}
		}
	})
}

// An undo and its redo leave the same values, conflicts and writers.
func redoLeadsBack(p *person, target int, broken breach) {
	was, shown := p.seen(), p.shown()
	if p.revert(p.revert(target)); p.shown() != shown {
		broken("redo shows", "after the undo of %d and its redo the record shows %s, and showed %s", target, p.shown(), shown)
	} else if p.seen() != was {
		broken("redo", "after the undo of %d and its redo the record is %s, and was %s", target, p.seen(), was)
	}
}

// So do the undoing of a member's commits since some root, and the redo of that. If they were all the commits since, and each
// had seen all before it, the record between the two is as at that root.
func manyAreRedone(p *person, since int, broken breach) {
	was, n, alone := p.seen(), len(p.commits), true
	var undos []int
	for target := n - 1; target >= since; target-- {
		c := p.commits[target]
		if alone = alone && c.by == p.commits[since].by && c.parent == 1<<target-1; c.by == p.commits[since].by {
			undos = append(undos, p.revert(target))
		}
	}
	if start := (&person{world: p.world, head: 1<<since - 1}).seen(); alone && p.seen() != start {
		broken("undo all", "after the undo of all since %d the record is %s, and was %s", since, p.seen(), start)
	}
	for _, undo := range slices.Backward(undos) {
		p.revert(undo)
	}
	if len(undos) > 1 && p.seen() != was {
		broken("redo all", "after the undo of its author's commits since %d and the redo, the record is %s, and was %s", since, p.seen(), was)
	}
}

// Two undos give one result in either order, unless one lists a field or finds nothing to undo. Made apart, they give one of those results or a conflict.
func (p *play) undosCommute(first, second int, broken breach) {
	var results [2]string
	listed := false
	for i, order := range [][2]int{{first, second}, {second, first}} {
		p.aside(func(a, _ *person) {
			for _, target := range order {
				a.revert(target)
				listed = listed || a.left != "" || a.commits[len(a.commits)-1].edit.Op == 0
			}
			results[i] = a.sees()
			staysWhole(a, fmt.Sprint(order, " in turn"), broken)
		})
	}
	if !listed && results[0] != results[1] {
		broken("order", "the undos of %d and %d give %s, and in the other order %s", first, second, results[0], results[1])
	}
	p.aside(func(a, b *person) {
		a.revert(first)
		b.revert(second)
		swap(a, b)
		if staysWhole(a, fmt.Sprint([]int{first, second}, " apart"), broken); !slices.Contains(results[:], a.sees()) && !strings.Contains(a.sees(), "|") {
			law := "apart"
			if a.left+b.left != "" {
				law = "apart, listed"
			}
			broken(law, "the undos of %d and %d give %s apart, and %q in turn", first, second, a.sees(), results)
		}
	})
}

// Every row has x and z, and no command unsets them. So a record has both, whatever is undone.
func staysWhole(p *person, undone string, broken breach) {
	if fields := p.view(p.head); fields != nil && (fields["x"] == "" || fields["z"] == "") {
		law := "whole"
		if fields[record.DeletedField] != "" {
			law = "whole, contested"
		}
		broken(law, "after the undos of %s the record is %q", undone, p.sees())
	}
}

// failing returns the breach that fails a test, unless its law is among those that may be broken.
func (p *play) failing(open ...string) breach {
	return func(law, format string, args ...any) {
		if !slices.Contains(open, law) {
			p.people[0].t.Fatalf("the law of %s is broken after %s: %s", law, strings.Join(p.story, "; "), fmt.Sprintf(format, args...))
		}
	}
}

func TestLaws_InEveryShortHistory(t *testing.T) {
	t.Parallel()
	p, histories := newPlay(t), 0
	var descend func()
	descend = func() {
		n := len(p.story)
		histories++
		p.judge(p.failing("apart, listed", "whole, contested"))
		for next := 0; n < *lawDepth && next < 4*(len(commands)+n); next++ {
			p.aside(func(_, _ *person) {
				if who := next & 1; (n > 0 || who == 0) && p.step(who, next&2 != 0, next>>2) {
					descend()
				}
			})
		}
	}
	descend()
	t.Logf("%d histories", histories)
}

// The known bug has a history that breaks each of the laws that are not tried here.
func TestLaws_InLongHistories(t *testing.T) {
	t.Parallel()
	for seed := range *lawSeeds {
		p, dice := newPlay(t), rand.New(rand.NewPCG(seed, 3))
		for len(p.story) < 9 {
			who, syncs, choice, made := dice.IntN(2), dice.IntN(2) == 0, dice.IntN(len(commands)+len(p.story)), false
			if p.aside(func(_, _ *person) { made = p.step(who, syncs, choice) }); made {
				p.step(who, syncs, choice)
			}
		}
		p.judge(p.failing(slices.Collect(maps.Keys(breakers))...))
	}
}

var breakers = map[string]string{
	"order":            "b put; a syncs put; b syncs undo 1; b undo 2; a undo 1",
	"whole, contested": "a put; b syncs patch-x; b stale-sheet; a undo 0",
	"whole":            "b put; a syncs put; a import; a patch-x; a undo 1",
	"apart, listed":    "a put; a patch-y; a put; a patch-y",
}

func playOf(t *testing.T, story string) *play {
	p := newPlay(t)
	for line := range strings.SplitSeq(story, "; ") {
		words := strings.Fields(line)
		last := words[len(words)-1]
		choice := slices.IndexFunc(commands, func(c command) bool { return c.name == last })
		if choice < 0 {
			choice = len(commands) + must(strconv.Atoi(last))
		}
		p.step(int(line[0]-'a'), words[1] == "syncs", choice)
	}
	return p
}

func TestUndoOfAPatchBringsBackNoValueOfAnUndoneRow(t *testing.T) {
	const story = "a put; a patch-x; a import; a undo 0; a undo 1"
	for story, want := range map[string]string{story: "x=2 z=2", story + "; a undo 3": "x=2|0,2 z=2|0,2"} {
		p := playOf(t, story)
		if got := p.people[0].sees(); got != want {
			t.Errorf("after %s the record is %s, want %s", story, got, want)
		}
		p.judge(p.failing("apart, listed"))
	}
	p := playOf(t, "b put; b patch-x; b import; b undo 0; a syncs put; a undo 4; a undo 1") // which broke the law of redo
	p.judge(p.failing("apart, listed", "whole, contested"))
}

func TestLaws_InTangledHistories(t *testing.T) {
	for _, story := range []string{
		"a put; b syncs delete; a patch-x; b syncs import; b stale-sheet; b undo 0; a undo 2",
		"a put; a patch-x; b syncs import; b undo 0; a undo 1",
		"a put; b syncs patch-y; a delete; a syncs undo 2; b syncs undo 3",
		"a put; b syncs import; a delete; b undo 0; b syncs put",
		"a put; b syncs patch-y; a syncs patch-y; b syncs put; a undo 2; b syncs undo 3",
		"a put; b syncs undo 0; a delete; b syncs put; a syncs put; a delete; b undo 3",
		"a put; b syncs patch-x; a syncs undo 1; a undo 2; b patch-x; a syncs undo 1; a undo 5",
		"a put; b syncs undo 0; a stale-sheet; b syncs put; b stale-sheet",
		"b put; a syncs import; a put; a undo 2; b syncs undo 0; b patch-y; a undo 1",
	} {
		p := playOf(t, story)
		p.judge(p.failing("apart, listed"))
	}
}

func TestUndosOfConcurrentEditsBringBackWhatWasBefore(t *testing.T) {
	for _, story := range []string{
		"a put; b syncs patch-x; a stale-sheet",
		"a put; a put; b syncs undo 1; b patch-x; a patch-x",
		"b put; b import; b import; b undo 2; a syncs undo 0",
		"b import; b import; a syncs stale-sheet; b syncs undo 1; b import",
		"b import; b put; a syncs undo 1; b put; a syncs undo 3",
	} {
		p := playOf(t, story)
		p.judge(p.failing("apart, listed", "order"))
	}
}

// See journal/laws-of-undoing.md.
func TestKnownBugUndosOfTangledHistoriesBreakALaw(t *testing.T) {
	for law, story := range breakers {
		t.Run(strings.NewReplacer(",", "", " ", "_").Replace(law), func(t *testing.T) {
			knownbug.Expect(t, "the law of "+law+" is broken", func(t *testing.T) {
				p := playOf(t, story)
				p.judge(p.failing(slices.DeleteFunc(slices.Collect(maps.Keys(breakers)), func(other string) bool { return other == law })...))
			})
		})
	}
}
