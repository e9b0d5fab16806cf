// These tests play random histories of edits on real peers, and judge them by the promises alone: by what each author
// could see, and by what queries and the list of conflicts show afterwards. They know nothing of the merge rule, which
// test/oracle restates. judge_test.go has the promises, and step_test.go the language of the histories.
//
//	go test ./test/editcheck -run Random -first 1000 -seeds 2000
//	go test ./test/editcheck -run Replay -history '1 A put q:a=1; 2 A revert 1' -v
package editcheck_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 60, "how many random histories to play")
	length    = flag.Int("steps", 30, "how many steps each has")
	shrinks   = flag.Bool("shrink", false, "cut each history that fails down to the steps that it needs")
	replayed  = flag.String("history", "", "the steps for TestReplay")
)

func TestMain(m *testing.M) { testnet.OwnCache{M: m}.Run() }

func TestRandomHistories(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, randomHistory(seed, *length))
		})
	}
}

func TestListedHistories(t *testing.T) {
	for line := range strings.Lines(string(Must(os.ReadFile("testdata/histories.txt")))) {
		if name, steps, _ := strings.Cut(line, " "); name != "#" {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(t, parseHistory(steps))
			})
		}
	}
}

func TestReplay(t *testing.T) {
	if *replayed == "" {
		t.Skip("give -history")
	}
	t.Log(check(t, parseHistory(*replayed)).transcript)
}

func check(t *testing.T, h history) outcome {
	o := play(t, h)
	if o.breach == nil {
		return o
	}
	if *shrinks {
		h, o = shrink(t, h, o)
	}
	t.Fatalf("%v\n-history '%v'\n%s", o.breach, h, o.transcript)
	return o
}

// shrink drops steps and rows for as long as the same promise is broken.
func shrink(t *testing.T, h history, o outcome) (history, outcome) {
	try := func(shorter history) bool {
		again := play(t, shorter)
		fails := again.breach != nil && again.breach.promise == o.breach.promise
		if fails {
			h, o = shorter, again
		}
		return fails
	}
	for before := ""; before != h.String(); {
		before = h.String()
		for i := len(h) - 1; i >= 0; i-- {
			if try(slices.Delete(slices.Clone(h), i, i+1)) {
				continue
			}
			for r := len(h[i].rows) - 1; r >= 0 && len(h[i].rows) > 1; r-- {
				shorter := slices.Clone(h)
				shorter[i].rows = slices.Delete(slices.Clone(h[i].rows), r, r+1)
				try(shorter)
			}
		}
	}
	return h, o
}
