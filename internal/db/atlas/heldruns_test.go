package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
)

func TestARunIsDescribedOnceHoweverOftenItIsAskedFor(t *testing.T) {
	p := NewSea(t, 4).Add()
	for i := range 30 { // six runs of five commits
		if p.CommitLines(Put(fmt.Sprint("r", i), "")); i%5 == 4 {
			Check(t, p.Commits.Seal())
		}
	}
	var want []history.Stretch
	for _, s := range [][2]uint64{{26, 99}, {1, 1}, {3, 3}, {12, 16}, {13, 14}, {23, 22}} {
		want = append(want, history.Stretch{Writer: p.Head().Tips[0].Writer, From: s[0], To: s[1]})
	}
	var firsts []uint64
	for _, run := range Must(p.Commits.HeldRuns(slices.Repeat(want, 3))) {
		firsts = append(firsts, run.First)
	}
	if !slices.Equal(firsts, []uint64{1, 11, 16, 26}) {
		t.Errorf("the runs start at %v", firsts)
	}
}

func TestTheSearchForTheCommitsOfCountlessWritersCanBeStopped(t *testing.T) {
	p := NewSea(t, 4).Add()
	tips := make([]history.Tip, 1000)
	for i := range tips {
		tips[i].Seq, tips[i].Writer[0], tips[i].Writer[1] = 1, byte(i>>8), byte(i)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, lacking, err := p.Inside().CoverLocally(ctx, p.Empty(), tips); !errors.Is(err, context.Canceled) {
		t.Errorf("it went through %d writers, and ended with: %v", len(lacking), err)
	}
}
