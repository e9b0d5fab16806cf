package oracle_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	model "tidewater/test/editmodel"
)

var (
	firstSeed = flag.Int("seed", 0, "the first random history")
	seeds     = flag.Int("seeds", 20, "how many random histories to play")
	length    = flag.Int("steps", 70, "the steps of each")
	patience  = flag.Duration("shrink", time.Minute, "how long to look for a shorter history after a failure")
)

// A dealer makes up the next step of a history.
type dealer struct {
	*world
	*rand.Rand
	boats  []string
	files  map[string][]map[string]model.Row // each version of each member's file
	values int                               // made so far
	// Each history has its own habits.
	fewValues, wildClocks, watched, tables, old bool
	farOut                                      bool     // boats have no records, and command only at sea
	forks                                       bool     // backups are restored often, and with the memory of their machines
	weights                                     []string // the verbs, each as often as it is likely
}

func newDealer(w *world, seed int) *dealer {
	d := &dealer{world: w, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), files: map[string][]map[string]model.Row{}}
	d.boats = []string{"a", "b", "c"}[:1+min(d.IntN(5), 2)]
	d.fewValues, d.wildClocks, d.watched, d.tables, d.old = d.oneIn(2), d.oneIn(2), d.oneIn(3), d.oneIn(4), d.oneIn(3)
	common := map[string]int{"import": 22, "revert": 20, "put": 6, "patch": 10, "delete": 3, "resolve": 4, "sync": 16}
	rare := map[string]int{"add": 3, "swap": 8, "keep": 2, "forget": 5, "restart": 2, "backup": 3, "restore": 3, "damage": 3, "rescue": 3}
	for _, verb := range sortedIDs(rare) {
		if !d.oneIn(3) {
			common[verb] = rare[verb]
		}
	}
	if seed%20 >= 12 {
		common["update"], common["erase"], common["fill"] = 16, 3, 10
	}
	switch seed % 8 {
	case 3, 4:
		d.farOut, d.watched, common["swap"] = true, false, 8
	case 5:
		d.forks, common["backup"], common["restore"] = true, 8, 8
	case 6:
		common["collect"] = 3
	case 7:
		common["crowd"] = 3
	}
	for _, verb := range sortedIDs(common) {
		d.weights = append(d.weights, slices.Repeat([]string{verb}, common[verb])...)
	}
	return d
}

func (d *dealer) oneIn(n int) bool { return d.IntN(n) == 0 }

func oneOf[T any](d *dealer, all ...T) T { return all[d.IntN(len(all))] }

func (d *dealer) option(n int, text string) string { return d.optionIf(false, n, text) }

// optionIf gives an option always, or else one time in n.
func (d *dealer) optionIf(always bool, n int, text string) string {
	if always || d.oneIn(n) {
		return " +" + text
	}
	return ""
}

func (d *dealer) id() string    { return oneOf(d, "r", "r", "r", "s", "s", "q") }
func (d *dealer) field() string { return oneOf(d, "x", "y", "z") }

func (d *dealer) value() string {
	if d.values++; d.fewValues {
		return oneOf(d, "1", "2")
	}
	return fmt.Sprint(d.values)
}

func (d *dealer) row() model.Row {
	row := model.Row{}
	for range d.IntN(4) {
		row[d.field()] = d.value()
	}
	return row
}

// label returns that of one of some commits, more likely a late one, or "" if there is none.
func (d *dealer) label(among model.Set) string {
	commits := slices.DeleteFunc(d.Commits(among), func(c *model.Commit) bool { return c.N == 0 })
	if len(commits) == 0 {
		return ""
	}
	return d.describe(model.Only(oneOf(d, commits[max(0, len(commits)-oneOf(d, 1, 3, 99)):]...).Original))
}

// file returns a member's next file: the same, a corrected one, an export or an older version.
func (d *dealer) file(f *folder) (text string) {
	versions := d.files[f.Member]
	if versions == nil {
		versions = append(versions, map[string]model.Row{d.id(): d.row()})
	}
	file, id := maps.Clone(versions[len(versions)-1]), d.id()
	switch roll := d.IntN(100); {
	case roll < 35 && file[id] != nil:
		file[id] = maps.Clone(file[id])
		file[id][d.field()] = d.value()
	case roll < 45:
		file[id] = d.row()
	case roll < 55 && f.View(id).Shown != nil:
		file[id] = f.View(id).Shown
	case roll < 70:
		file = oneOf(d, versions...)
	}
	d.files[f.Member] = append(versions, file)
	for _, id := range sortedIDs(file) {
		text += fmt.Sprintf(" %s:%v", id, file[id])
	}
	return text
}

// command returns what follows the verb of a step that commits, or "" if there is nothing for it to work on.
func (d *dealer) command(f *folder, verb string) string {
	id := d.id()
	switch verb {
	case "import":
		text := d.file(f)
		if f == d.shore && d.old { // a member with old imports makes no new ones, as the model has no old import log
			return text + " +old"
		} else if d.tables {
			text += " +table=" + oneOf(d, "v1", "v1", "v2") + d.option(3, "corrects")
		}
		return text + d.option(8, "replace")
	case "revert":
		among := f.Head
		if d.farOut && f != d.shore || d.oneIn(3) {
			among = f.pending()
		}
		if label := d.label(among); label != "" {
			return " " + label
		}
		return ""
	case "resolve":
		if conflicts := f.View(id).Conflicts; len(conflicts) > 0 {
			field := oneOf(d, sortedIDs(conflicts)...)
			return fmt.Sprintf(" %s:%s=%s", id, field, oneOf(d, conflicts[field]...))
		}
		return ""
	case "update", "erase", "fill":
		return d.correction(f, verb)
	case "add":
		return fmt.Sprintf(" %s:%v", id, d.row())
	}
	return d.edits(f, verb, id)
}

func (d *dealer) edits(f *folder, verb, id string) (text string) {
	for _, id := range slices.Compact([]string{id, oneOf(d, id, id, id, d.id())}) {
		row := map[string]model.Row{"put": d.row(), "patch": {d.field(): oneOf(d, d.value(), d.value(), "")}}[verb]
		if verb == "put" || f.View(id).Shown != nil || d.oneIn(8) {
			text += fmt.Sprintf(" %s:%v", id, row)
		}
	}
	if label := d.label(f.Head); text == "" {
		return ""
	} else if d.old && d.oneIn(3) {
		return text + " +old"
	} else if label != "" {
		text += d.option(8, "on="+label)
	}
	return text
}

// crowd returns concurrent edits that give a record nearly enough large values to be crowded, or more.
func (d *dealer) crowd(f *folder) (steps string) {
	parent := d.label(f.Head)
	for i := range oneOf(d, 2, 4, 5) {
		if d.values++; parent != "" && d.Root(f.Head)["r"].Count(isHeavy)+i < 7 {
			steps += fmt.Sprintf("z%d: %s %s r:z=Z%d +on=%s;", d.values, f.Member, oneOf(d, "put", "patch"), d.values, parent)
		}
	}
	return steps
}

// next returns a step, or "" if the one that it tried makes no sense.
func (d *dealer) next() string {
	f, verb := d.folder(oneOf(d, d.boats...)), oneOf(d, d.weights...)
	if d.oneIn(6) && !slices.Contains([]string{"sync", "swap", "keep", "backup", "restore", "damage"}, verb) {
		f = d.shore
	}
	line, n := f.Member+" "+verb, len(d.steps)+1
	switch verb {
	case "sync", "forget", "collect", "restart", "backup":
		return line
	case "crowd":
		return d.crowd(f)
	case "restore":
		return line + d.optionIf(d.forks, 3, "fork")
	case "keep":
		return line + " " + d.id()
	case "swap", "rescue":
		return line + " " + oneOf(d, d.boats...)
	case "damage":
		if label := d.label(f.pending()); label != "" {
			return line + " " + label + d.option(5, "spare") + " +sea"
		}
		return ""
	}
	rest := d.command(f, verb)
	if rest == "" {
		return ""
	} else if d.wildClocks {
		rest += fmt.Sprint(" +at=", 1000*d.IntN(100)+n)
	}
	rest += d.optionIf(d.farOut, 2, "sea")
	return fmt.Sprintf("c%d: %s%s", n, line, rest)
}

func (d *dealer) play(steps int) {
	for range steps {
		line := d.next()
		for ; line == ""; line = d.next() {
		}
		for _, step := range lines(line) {
			d.do(step)
		}
		switch s := parseStep(line); {
		case d.farOut && !s.has("sea"):
			d.do(s.who + " forget")
		case d.watched || !d.farOut && d.oneIn(12):
			d.do(s.who + " look")
		}
	}
	d.do("a settles")
}

func replay(t testing.TB, steps []string) ([]string, failure) {
	return inNewWorld(t, func(w *world) {
		for _, line := range steps {
			w.do(line)
		}
	})
}

// shrink leaves out ever shorter stretches of a failed history, for as long as the same step fails.
func shrink(t testing.TB, steps []string, failed failure) ([]string, failure) {
	deadline := time.Now().Add(*patience)
	for size := len(steps) / 2; size > 0; size /= 2 {
		for end := len(steps) - 1; end > 0 && time.Now().Before(deadline); {
			from := max(0, end-size)
			shorter := slices.Concat(steps[:from], steps[end:])
			if played, again := replay(t, shorter); again != "" && len(played) == len(shorter) {
				steps, failed = shorter, again
			}
			end = from
		}
	}
	return steps, failed
}

// TestRandomHistories takes flags, as in: go test ./test/oracle -run Random -seed 100 -seeds 500 -v
func TestRandomHistories(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	met := map[string]int{}
	t.Cleanup(func() {
		for _, what := range sortedIDs(met) {
			t.Logf("%7d times, %s", met[what], what)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			steps, failed := inNewWorld(t, func(w *world) {
				newDealer(w, seed).play(*length)
				mu.Lock()
				defer mu.Unlock()
				for what, n := range w.met {
					met[what] += n
				}
			})
			if failed != "" {
				steps, failed = shrink(t, steps, failed)
				t.Errorf("with -seed %d, shrunk to what testdata/sequences.txt takes:\n%s\n# %s", seed, strings.Join(steps, "\n"), failed)
			}
		})
	}
}
