package record_test

import (
	"bytes"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func FuzzShare(f *testing.F) {
	edit, hider := mustEdit(f, put(`,"x":1`)), record.HiderOf(dot(3))
	for _, c := range []record.Commit{old(record.Dot{Time: -1, Seq: 2}), {Dot: dot(1)}, {Dot: dot(1), Original: dot(2)}} {
		s := record.Written(c, edit)[0]
		corpus.Add(f, s.AppendKey(nil), s.AppendValue(nil))
		s.Hiders = hider
		corpus.Add(f, s.AppendKey(nil), s.AppendValue(nil))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		s, err := record.ReadShare(key, value)
		if err != nil {
			return
		}
		if !bytes.Equal(s.AppendKey(nil), key) || !bytes.Equal(s.AppendValue(nil), value) {
			t.Fatalf("%x %x came back as %+v", key, value, s)
		}
		state, _ := record.Summarize(func(add func(record.Share) error) error { return add(s.Common(s)) })
		if s.Validate() == nil && state.Validate() != nil {
			t.Fatalf("a valid share gave the state %x", state)
		}
	})
}
