package ask_test

import (
	"bytes"
	"reflect"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// Each wrong leaf has a right checksum, and hides the data set that is asked for.
func TestAWrongCopyLeavesNoWrongAnswerOrSummary(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	newSurvey(8).load(f, 3000)
	station, holder := f.Stations[0].Core().DB, f.Join("reader").Core()
	top := Must(station.Base(Patient, station.Head())).Top
	Must(station.Reader().Walk(Patient, fetch.Want{From: history.Tree(top)}, func(_ prolly.Subtree, n *prolly.Node) error {
		frame := chunk.Raw(n.Chunk())
		if n.Kind() == prolly.Leaf {
			frame.Body = bytes.ReplaceAll(frame.Body, []byte("set3"), []byte("setX"))
		}
		return holder.Store.PutFrame(frame)
	}))
	sifter, set := sift.New(nil), index.Selection{Range: index.Documents, Filter: index.Filter{Dataset: []string{"set3"}}}
	for _, spec := range []*tally.Spec{nil, {}} { // the second question goes by the summaries of the first
		q := sift.Question{Top: top, Select: set, Tally: spec}
		segments := Must(q.Segments(Patient, station.Reader()))
		got := Must(sifter.Answer(Patient, holder.DB.Reader(), q, segments, func() {}))
		want := Must(sift.New(nil).Answer(Patient, station.Reader(), q, segments, func() {}))
		if !reflect.DeepEqual(got, want) || spec == nil && want.Entries == 0 {
			t.Errorf("the answer is %+v, and should be %+v", got, want)
		}
	}
}
