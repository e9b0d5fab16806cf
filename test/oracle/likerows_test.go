package oracle_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A haul is a file whose rows all come to one id, and differ at most in a length. The model has no such rows, so
// they are judged by counting.
type haul struct {
	*testing.T
	*rand.Rand
	boat  *TestPeer
	story []string
}

func (h *haul) expect(ok bool, format string, args ...any) {
	h.Helper()
	if !ok {
		h.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(h.story, "\n"))
	}
}

// records returns the length in each record.
func (h *haul) records() map[string]string {
	all := map[string]string{}
	for _, line := range h.boat.All("") {
		id, row := modelRow([]byte(line))
		all[id] = row["length"]
	}
	var conflicts bytes.Buffer
	Check(h, h.boat.Conflicts(Patient, "", &conflicts))
	h.expect(conflicts.Len() == 0, "a member who only imports has the conflicts %s", &conflicts)
	return all
}

func (h *haul) load(lengths []string, atSea bool) ImportResult {
	text, ctx := "", Patient
	for n, length := range lengths {
		start := `{"occurrenceID":"cod"`
		if n > 0 {
			start = fmt.Sprintf(`%s"occurrenceID":"cod#%d"`, RepeatPrefix, n+1)
		}
		text += fmt.Sprintf(`%s,"length":%q}`+"\n", start, length)
	}
	if atSea {
		ctx = offline
		Must(h.boat.Core().Upkeep.CollectWithin(Patient, noCache))
	}
	result := Must(h.boat.Import(ctx, strings.NewReader(text), ImportOptions{}))
	h.story = append(h.story, fmt.Sprintf("import %v, at sea %v: %+v", lengths, atSea, result))
	return result
}

// changed returns a file with a row more or less, a row corrected, or its rows in another order.
func (h *haul) changed(lengths []string) []string {
	next, at, length := slices.Clone(lengths), h.IntN(len(lengths)), fmt.Sprint(h.IntN(4))
	switch roll := h.IntN(4); {
	case roll == 0 && len(next) > 1:
		return slices.Delete(next, at, at+1)
	case roll == 1:
		next[at] = length
	case roll == 2:
		h.Shuffle(len(next), func(i, j int) { next[i], next[j] = next[j], next[i] })
	default:
		return slices.Insert(next, at, length)
	}
	return next
}

func tally(lengths []string) map[string]int {
	counts := map[string]int{}
	for _, length := range lengths {
		counts[length]++
	}
	return counts
}

// step imports a file, and may then undo that, or import it again.
func (h *haul) step(file []string) {
	before := h.records()
	result := h.load(file, h.IntN(3) == 0)
	after := h.records()
	got := tally(slices.Collect(maps.Values(after)))
	for length, n := range tally(file) {
		h.expect(got[length] == n || got[length] > n && result.NotRemoved > 0, "the records are %v", after)
	}
	h.expect(len(after) >= len(before)-int(result.Removed), "the records were %v, and are %v", before, after)
	switch h.IntN(4) {
	case 0:
		undone := Must(h.boat.Revert(Patient, RevertOptions{Root: result.Root}))
		h.story = append(h.story, "revert")
		h.expect(maps.Equal(h.records(), before) && undone.LeftAloneCount == 0, "the records were %v, and are %v", before, h.records())
	case 1:
		again := h.load(file, false)
		h.expect(again.Unchanged == int64(len(file)) && again.Removed == result.NotRemoved, "the same file again is no repeat")
	}
}

func TestLikeRows(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &haul{T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), boat: NewFleet(t, 1, 3).Join("boat")}
			Stop(h.boat)
			restore, files := h.boat.BackUp(), [][]string{{"1", "1", "2"}}
			Start(h.boat)
			for range 25 {
				files = append(files, h.changed(files[max(h.IntN(len(files)), h.IntN(2)*(len(files)-1))]))
				if h.step(files[len(files)-1]); h.IntN(2) == 0 {
					continue
				}
				h.boat.MustSync()
				if h.story = append(h.story, "sync"); h.IntN(4) == 0 {
					restore()
					Start(h.boat)
					h.boat.MustSync()
					h.story = append(h.story, "restore, and sync")
				}
			}
		})
	}
}
