package flight

import (
	"slices"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

func TestTrace_followsRecordsIntoAnIndex(t *testing.T) {
	r := &Runner{merger: settle.Merger{Space: extsort.NewSpace(t.TempDir(), 16<<20)}}
	edit := func(id string) epoch.Rows {
		set := r.merger.Space.NewSet()
		defer set.Close()
		w := set.NewWriter()
		sure(0, w.Add(index.DocKey(nil, []byte(id)), []byte("edit")))
		sure(0, w.Close())
		return epoch.Rows{Inline: sure(builder.InlineRows(set, builder.Everything))}
	}
	keys := prolly.Keys{index.UnnamedKey([]byte("a")), index.UnnamedKey([]byte("b"))}
	tasks := prolly.ListTasks(prolly.Task{Span: prolly.Span{Lo: keys[0][:1], Hi: keys[1]}}, prolly.Task{Span: prolly.Span{Lo: keys[1]}})
	needs := sure(r.trace(&tasks, keys, []epoch.Rows{edit("b"), edit("a"), edit("c"), {Name: epoch.Name{1}}}))
	if want := []epoch.Bits{{0b10}, {0b01}, {0}, nil}; !slices.EqualFunc(needs, want, slices.Equal) {
		t.Errorf("the calls need the tasks %b, want %b", needs, want)
	}
}
