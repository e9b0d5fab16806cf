package sift

import (
	"reflect"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/tally"
	"tidewater/internal/store/prolly"
)

// earlierAnswer is an Answer as builds up to protocol 12 had it.
type earlierAnswer struct {
	Spans   prolly.Spans `cbor:"1,keyasint,omitempty"`
	Entries uint64       `cbor:"2,keyasint,omitempty"`
	Names   []string     `cbor:"3,keyasint,omitempty"`
	Sums    *earlierSums `cbor:"4,keyasint,omitempty"`
}

type earlierSums struct {
	Records int64    `cbor:"1,keyasint,omitempty"`
	Groups  [][]byte `cbor:"3,keyasint,omitempty"`
	Counts  []int64  `cbor:"4,keyasint,omitempty"`
}

// A folder has answers only in its findings. Those are joined, and so have no sums.
func TestAnswersOfEarlierBuilds(t *testing.T) {
	spans, names := prolly.Spans{{Lo: []byte("a"), Hi: []byte("b")}}, []string{"Gadus"}
	want := Join([]Answer{{Spans: spans, Entries: 7, Names: names, Sums: &tally.Sums{Records: 1}}})
	var stored Answer
	if err := history.Unmarshal(history.Marshal(earlierAnswer{spans, 7, names, nil}), &stored); err != nil || !reflect.DeepEqual(stored, want) {
		t.Errorf("a finding reads as %+v, with the error %v", stored, err)
	}
	earlier := earlierAnswer{Sums: &earlierSums{1, [][]byte{[]byte("2020\n")}, []int64{1}}}
	if err := history.UnmarshalReceived(history.Marshal(earlier), new(Answer)); err == nil {
		t.Error("earlier groups were taken for today's")
	}
	if err := history.UnmarshalReceived(history.Marshal(Answer{Sums: &tally.Sums{Records: 1, Groups: []byte{1}}}), new(earlierAnswer)); err == nil {
		t.Error("today's groups were taken for earlier ones")
	}
}
