package epoch

import (
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"tidewater/internal/base/wire"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// some draws a short list, which is nil if it is empty.
func some[T any](t *rapid.T, draw func() T) (list []T) {
	for range rapid.IntRange(0, 4).Draw(t, "length") {
		list = append(list, draw())
	}
	return list
}

func TestTheListsOfOrdersAndReportsArriveAsTheyWereSent(t *testing.T) {
	decoder, _ := cbor.DecOptions{}.DecMode()
	rapid.Check(t, func(t *rapid.T) {
		small := func() byte { return rapid.ByteRange(0, 2).Draw(t, "byte") }
		key := func() []byte { return slices.Repeat(some(t, small), 1+40*int(small())) }
		anchor := func() []byte { return append(key(), 'd') }
		span := func() prolly.Span { return prolly.Span{Lo: anchor(), Hi: some(t, small)} }
		built := func() prolly.Subtree {
			return prolly.Subtree{Hash: chunk.Sum(key()), Count: rapid.Uint64().Draw(t, "count"), Anchor: anchor(), Kind: prolly.Kind(small()), Level: small()}
		}
		old := func() prolly.Subtree { s := built(); s.Span = span(); return s }
		source := func() Source { return Source{member.ID{small()}, Name{small()}} }
		var sent, got struct {
			Order  Order
			Result Result
		}
		sent.Order.Tasks = some(t, func() prolly.Task { return prolly.Task{Span: span(), Old: some(t, old), Drops: some(t, anchor)} })
		sent.Order.Inputs = some(t, func() Input { return Input{Name{small()}, some(t, source)} })
		sent.Result.Segments = some(t, built)
		b, err := cbor.Marshal(sent)
		if err == nil {
			err = wire.Unmarshal(decoder, b, &got)
		}
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Fatalf("%+v came as %+v: %v", sent, got, err)
		}
	})
}

func TestAListThatIsCutShortOrAlteredDoesNoHarm(t *testing.T) {
	span := prolly.Span{Lo: []byte("da"), Hi: []byte("db")}
	b, _ := Tasks{{Span: span, Old: []prolly.Subtree{{Span: span, Anchor: span.Lo}}}}.MarshalBinary()
	if len(b) > 55 {
		t.Errorf("a task with two keys of two bytes takes %d bytes", len(b))
	}
	for i := range b {
		if new(Tasks).UnmarshalBinary(b[:i]) == nil {
			t.Errorf("its first %d bytes pass for a list", i)
		}
		for other := range 256 {
			altered := slices.Clone(b)
			altered[i] = byte(other)
			_, _, _ = new(Tasks).UnmarshalBinary(altered), new(Segments).UnmarshalBinary(altered), new(Inputs).UnmarshalBinary(altered)
		}
	}
}
