package record_test

import (
	"bytes"
	"testing"

	"tidewater/internal/model/record"
)

func FuzzShare(f *testing.F) {
	s := record.NewShare(record.Dot{Time: -1, Seq: 2}, record.Edit{Op: record.Put, Fields: record.AppendField(nil, record.NameOf("x"), record.Text{Bytes: []byte("1")})})
	f.Add(s.AppendKey(nil), s.AppendValue(nil))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		s, err := record.ReadShare(key, value)
		if err != nil {
			return
		}
		if !bytes.Equal(s.AppendKey(nil), key) || !bytes.Equal(s.AppendValue(nil), value) {
			t.Fatalf("%x %x came back as %+v", key, value, s)
		}
		var z record.Summarizer
		z.Add(s.Common(s))
		if state := z.State(); s.Validate() == nil && state.Validate() != nil {
			t.Fatalf("a valid share gave the state %x", state)
		}
	})
}
