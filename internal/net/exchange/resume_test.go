package exchange

import (
	"bytes"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

// Whatever a source sends for a start, the boat takes only the node that it awaits.
func FuzzResumedAnswer(f *testing.F) {
	leaf := sampleLeaf("da")
	whole := encodeAlone(leaf.Data)
	start := whole[:len(whole)/2]
	rest := framed(lessStart(whole, []partial.Prefix{{}, partial.PrefixOf(start)}))
	receive := func(answer []byte) (chunk.Chunk, bool) {
		r := &resumer{byteStream: bytes.NewReader(answer), awaited: &leaf.Hash, starts: [][]byte{[]byte("other"), start}}
		_, c, held, _ := batchReceiver(r)(leaf.Hash)
		return c, held
	}
	if _, held := receive(rest); !held || len(rest) >= len(whole) {
		f.Fatalf("%d bytes of %d did not complete the frame", len(rest), len(whole))
	}
	corpus.Add(f, rest)
	corpus.Add(f, framed(whole))
	f.Fuzz(func(t *testing.T, answer []byte) {
		if c, held := receive(answer); held && !bytes.Equal(c.Data, leaf.Data) {
			t.Errorf("took %q", c.Data)
		}
	})
}

func TestTheStartOfANodeThatComesAmongOthersIsDropped(t *testing.T) {
	sh := newShore(t, 1, 1, 2000, 100)
	station, segment := sh.stations[0], sh.segments[0]
	boat := sh.boatAt(station)
	boat.Partial = partial.Open(t.TempDir())
	below := must(prolly.Decode(must(chunk.GetOne(patient, station.Store, segment.Hash)))).Children(segment)
	boat.Partial.Save(partial.Key{Owner: brokeEarly, Chunk: below[len(below)-1].Hash}, 0, make([]byte, partial.Least))
	if err := boat.Fetch(patient, fetch.Want{From: sh.segments}, nil); err != nil {
		t.Fatal(err)
	}
	if left := boat.Partial.Of(brokeEarly); len(left) > 0 {
		t.Errorf("%d starts are left of nodes that the boat has", len(left))
	}
}
