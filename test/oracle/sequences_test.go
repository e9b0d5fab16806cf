package oracle_test

import (
	"flag"
	"os"
	"strings"
	"testing"

	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

var sequences = flag.String("sequences", "testdata/sequences.txt", "the `file` of named histories")

// Each history of the file follows a line "== name".
func TestSequences(t *testing.T) {
	t.Parallel()
	for _, text := range strings.Split("\n"+string(Must(os.ReadFile(*sequences))), "\n== ")[1:] {
		name, history, _ := strings.Cut(text, "\n")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustPlay(t, history)
		})
	}
}

func mustPlay(t *testing.T, history string) {
	if steps, failed := replay(t, append(lines(history), "a settles")); failed != "" {
		t.Errorf("%s\n# %s", strings.Join(steps, "\n"), failed)
	}
}

// A label names the last copy of its commit, so b reverts the copy that a has made.
// What a revert of another's commit restores is pinned, so the next import contests it.
func TestARescuedImportThatWasUndoneCountsAgain(t *testing.T) {
	t.Parallel()
	const undone = "i: b import q:x=1; a rescue b; a sync b; r: b revert i; b sees q nothing; "
	for name, history := range map[string]string{
		"import":  undone + "b import q:x=1; b wrote q; b sees q x=1 _deleted?false|true",
		"redone":  undone + "b revert r; b import q:x=1; b wrote; b sees q x=1",
		"rescued": undone + "a rescue b; a sync b; b revert r; b import q:x=1; b wrote; b sees q x=1",
		"seen": "a put q:x=1; a sync b; i: b import q:x=1; a rescue b; a sync b; b revert i; " +
			"b patch q:x=2; b import q:x=1; b wrote q",
		"correction": "b import q:x=0; b sync; i: b import q:x=1; a rescue b; a sync b; b revert i; b sees q x=0; " +
			"b import q:x=1; b wrote q; b sees q x=1 x?0|1",
	} {
		t.Run(name, func(t *testing.T) { mustPlay(t, history) })
	}
}

func TestUndoingAnOlderBuildsEditLeavesARowKnown(t *testing.T) {
	mustPlay(t, "a import s:x=3 +table=v2; a import s:x=3 +table=v1 +corrects; e: a put s:x=8 +old; a revert e; "+
		"a import s:x=3 +table=v1; a wrote")
}

func playEach(t *testing.T, histories map[string]string) {
	t.Parallel()
	for name, history := range histories {
		t.Run(name, func(t *testing.T) { mustPlay(t, history) })
	}
}

func TestImport_ContestsTheRevertOfAPinnedRow(t *testing.T) {
	const redone = "i: c import s:x=5; c sync; u: c revert i; c sync; shore revert u; "
	const contested = "; c sync; c sees s x=6 _deleted?false|true"
	playEach(t, map[string]string{
		"redone":          redone + "shore revert i; c sync; c import s:x=6" + contested,
		"meanwhile":       redone + "c sync; shore revert i; c import s:x=6 +sea" + contested,
		"correction_gone": "i: c import s:x=4; j: c import s:x=5; c sync; shore revert j; shore revert i; c sync; c import s:x=6" + contested,
		"redone_again":    redone + "v: shore revert i; shore revert v; shore sees s x=5",
	})
}

func TestImport_AfterItsWriterHasForked(t *testing.T) {
	const imaged = "a import s:x=1 +sea; a backup; a import r:x=1 +sea; "
	const resumed = "a sync; a restore +fork; a import s:x=3 +sea; a sync; "
	const again = "; a wrote s; a sees s x=2; a patch s:x=4; a import s:x=2 +sea; a wrote"
	playEach(t, map[string]string{
		"longer_branch": imaged + "a import s:x=2; " + resumed + "a import s:x=2" + again,
		"at_sea":        imaged + "a import s:x=2; " + resumed + "a forget; a restart; a import s:x=2 +sea; a restart" + again,
		"later_writer":  imaged + "a sync; a restore; a sync; a import s:x=2; " + resumed + "a import s:x=2" + again,
		"replaced": "a import q:x=1 s:y=2 +sea; a backup; a import q:x=1 r:- s:y=2 +sea; a import q:x=1 r:x=1 s:y=2 +replace; a sync; " +
			"a restore +fork; a import q:x=1 r:z=1 s:x=1,y=2 +replace +sea; a sync; a import q:x=1 r:- s:y=2",
	})
}

func TestARescueAfterItsRevertShowsItsRowsOnceThatIsUndone(t *testing.T) {
	t.Parallel()
	const undone = "i: b import s:x=8 q:x=1; c rescue b; c sync; u: shore revert i; a rescue b; "
	for name, steps := range map[string]string{
		"by_another":   undone + "shore revert u; a rescue b; a sync; a sees s x=8",
		"a_later_file": undone + "b patch s:x=9; b delete q:-; c sync; c rescue b; c revert u; c sees s x=9; c sees q nothing",
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); mustPlay(t, steps) })
	}
}

func TestAnImportThatWasRescuedTwiceIsNotWrittenAgain(t *testing.T) {
	t.Parallel()
	const back = "c import r:x=2; a rescue c; c restore; c rescue a; "
	for name, steps := range map[string]string{
		"corrected":      back + "c patch r:x=5; c sync; c import r:x=2; c sees r x=5",
		"deleted":        back + "c delete r:-; c import r:x=2 +sea; c sees r nothing",
		"corrected_file": back + "a sync; c sync; c import r:x=3; c sync; c sees r x=3",
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); mustPlay(t, steps) })
	}
}

func TestARescuedCopyOnAForkIsReverted(t *testing.T) {
	t.Parallel()
	mustPlay(t, "b put s:x=1 +sea; b backup; b put r:y=8 +sea; b sync; c sync; b restore +fork; b put q:x=1,y=1 +sea; "+
		"c rescue b; p: c patch q:x=2; b sync; b rescue c; b revert p; b sees q x=1,y=1")
}

func TestKnownBugARevertEndsTheConflictOfAnOldImportWithAnUndonePut(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the revert left y of r", func(t *testing.T) {
		mustPlay(t, "p: shore put r:y=8; shore revert p; shore import r:x=35 +old; c sync; i: c import r:x=65 +replace; c revert i")
	})
}
