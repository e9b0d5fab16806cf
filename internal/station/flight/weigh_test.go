package flight

import (
	"slices"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

func TestWeigh_namesEachTasksMainInput(t *testing.T) {
	keys := func(text string) [][]byte { return slices.Collect(slices.Chunk([]byte(text), 1)) }
	var tasks prolly.TaskList
	for _, bounds := range []string{"bd", "df", "fh"} {
		tasks.Add(prolly.Task{Span: prolly.Span{Lo: keys(bounds)[0], Hi: keys(bounds)[1]}})
	}
	const each, bare = settle.SampleEvery, epoch.TaskRows
	weights, mains := weigh(&tasks, keys("ag"), []*epoch.Result{{Rows: epoch.Rows{Sample: keys("abcd")}}, {Rows: epoch.Rows{Sample: keys("edbe")}}})
	if want := []int{bare + 3*each, bare + 4*each, bare + 1}; !slices.Equal(weights, want) {
		t.Errorf("the weights are %v, not %v", weights, want)
	}
	if want := []epoch.Main{{Input: 0, Rows: 2 * each}, {Input: 1, Rows: 3 * each}, {}}; !slices.Equal(mains, want) {
		t.Errorf("the main inputs are %v, not %v", mains, want)
	}
}
