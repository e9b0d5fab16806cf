package exchange

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

func sampleLeaf(key string) chunk.Chunk {
	return prolly.EncodeLeaf([][]byte{[]byte(key)}, [][]byte{[]byte("value")})
}

func framed(body []byte) []byte {
	var out bytes.Buffer
	_ = sendFrame(&out, body) // a buffer takes everything
	return out.Bytes()
}

func batched(nodes ...[]byte) []byte { return framed(new(nodebatch.Encoder).Encode(nodes)) }

// Whatever a source sends, a walk takes only the nodes that it asked for, and knows what is left.
func FuzzWalkAnswer(f *testing.F) {
	a, b := sampleLeaf("da"), sampleLeaf("db")
	root := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("da"), Hash: a.Hash, Count: 1}, {Key: []byte("db"), Hash: b.Hash, Count: 1}})
	corpus.Add(f, batched(root.Data, a.Data, b.Data), byte(1))
	corpus.Add(f, batched(root.Data, nil, a.Data), byte(1))
	corpus.Add(f, append(append(framed(chunk.Raw(root).Body), 0), framed(chunk.Pack(b, chunk.Chunk{}).Body)...), byte(0))
	var bundled bytes.Buffer
	out := bundleSender{to: &bundled}
	if errors.Join(out.send(chunk.Raw(root).Body), out.send(nil), out.send(chunk.Pack(b, chunk.Chunk{}).Body), out.flush()) != nil {
		f.Fatal("a buffer refused a bundle")
	}
	corpus.Add(f, bundled.Bytes(), byte(2))
	f.Fuzz(func(t *testing.T, answer []byte, form byte) {
		bundles := func(in byteStream) receiver { return bundleReceiver(in, func() {}) }
		receive := []func(byteStream) receiver{frameReceiver, batchReceiver, bundles}[form%3](bytes.NewReader(answer))
		var entries uint64
		left, _ := traverse([]prolly.Subtree{{Hash: root.Hash, Count: 2}}, nil, fetch.Leaves, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
			_, c, held, err := receive(s.Hash)
			if held && chunk.Sum(c.Data) != s.Hash {
				t.Fatalf("took %q for chunk %s", c.Data, s.Hash.Short())
			}
			if held && s.Kind == prolly.Leaf {
				entries += s.Count
			}
			return c, held, err
		})
		if entries+entriesIn(left) != 2 {
			t.Errorf("%d entries came, and %d are left", entries, entriesIn(left))
		}
	})
}

func FuzzWalkRequest(f *testing.F) {
	from := []prolly.Subtree{{Hash: sampleLeaf("da").Hash, Anchor: []byte("d"), Span: prolly.RangeSpan('d')}}
	corpus.Add(f, history.Marshal(newWalkRequest(index.Selection{}, from, fetch.Single)))
	corpus.Add(f, history.Marshal(newWalkRequest(index.Selection{Keys: [][]byte{[]byte("da")}}, from, fetch.Inner)))
	corpus.Add(f, history.Marshal(newWalkRequest(index.Selection{Range: index.Cell, Filter: index.Filter{BBox: "0,0,1,1", From: "2020"}}, from, fetch.Leaves)))
	f.Fuzz(func(t *testing.T, message []byte) {
		var req walkRequest
		if history.Unmarshal(message, &req) != nil {
			return
		}
		w, err := req.want()
		if err != nil {
			return
		}
		sel, err := w.Select.Selector()
		if err != nil {
			return
		}
		left, err := traverse(w.From, sel, w.Depth, func(prolly.Subtree) (chunk.Chunk, bool, error) { return chunk.Chunk{}, false, nil })
		if err != nil || len(left) > len(w.From) {
			t.Errorf("a peer that holds nothing lacks %d of %d subtrees: %v", len(left), len(w.From), err)
		}
	})
}

func FuzzPages(f *testing.F) {
	page := numberedPage{Segment: 300, First: true, Page: recipe.Page{Steps: []byte{2, 1, 3}, Prints: []byte{1, 2}, Rows: [][]byte{sampleLeaf("da").Data}}}
	if got, err := pageReceiver(bytes.NewReader(batched(page.pieces()...)))(); err != nil || !reflect.DeepEqual(got, page) {
		f.Fatalf("got %+v: %v", got, err)
	}
	corpus.Add(f, batched(page.pieces()...))
	f.Fuzz(func(t *testing.T, answer []byte) {
		next := pageReceiver(bytes.NewReader(answer))
		for got, err := next(); err == nil; got, err = next() {
			if again, err := pageReceiver(bytes.NewReader(batched(got.pieces()...)))(); err != nil || !reflect.DeepEqual(again.pieces(), got.pieces()) {
				t.Fatalf("%+v came back as %+v: %v", got, again, err)
			}
		}
	})
}
