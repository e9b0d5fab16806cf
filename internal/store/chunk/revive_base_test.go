package chunk

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
)

// A delta that reads right says nothing of the bytes of its base that it doesn't copy.
func TestASoundDeltaDoesNotReviveAWrongBase(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	data := make([]byte, 4000)
	rand.NewChaCha8([32]byte{}).Read(data)
	base, wrong, next := New(data), bytes.Clone(data), New(append(bytes.Clone(data[:3900]), "another end"...))
	wrong[3990] ^= 0x55
	delta := Pack(next, base)
	for _, f := range []Frame{{Hash: base.Hash, Body: Raw(New(wrong)).Body}, delta} {
		if err := s.PutFrame(f); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := GetOne(context.Background(), s, base.Hash); err == nil || delta.Base.IsZero() {
		t.Fatal("the base was read, or its successor is no delta")
	}
	s.Has(next.Hash)
	if s.Has(base.Hash) {
		t.Fatal("a base that was found wrong is held again")
	}
	if err := s.Put(base, Chunk{}); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Get(context.Background(), []Hash{base.Hash, next.Hash}); err != nil {
		t.Fatalf("after the base was put again: %v", err)
	}
}
