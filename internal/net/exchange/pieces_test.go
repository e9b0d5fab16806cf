package exchange

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestALongListOfChunksIsServedAPieceAtATime(t *testing.T) {
	from := make([]prolly.Subtree, 2*walkPiece+5)
	for i := range from {
		from[i] = prolly.Subtree{Hash: chunk.Hash{byte(i), byte(i >> 8), byte(i >> 16)}, Anchor: []byte{byte(i / (walkPiece + 7))}}
	}
	var served []prolly.Subtree
	for piece := range newWalkRequest(fetch.Want{}.Select, from, fetch.Single).pieces() {
		w := must(piece.want())
		if served = append(served, w.From...); len(w.From) > walkPiece {
			t.Errorf("a piece has %d chunks", len(w.From))
		}
	}
	if !slices.EqualFunc(served, from, func(a, b prolly.Subtree) bool { return a.Hash == b.Hash && a.Anchor[0] == b.Anchor[0] }) {
		t.Error("the pieces don't add up to the request")
	}
}

// The list is cut short at its end, which shows whether the station has looked that far before it answers.
func TestAStationAnswersTheFirstPieceOfAListBeforeItTakesInTheRest(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station := sh.stations[0]
	s := must(sh.boatAt(station).Node.Open(patient, link.Target{ID: station.Self.ID()}, walkMethod))
	defer s.Close()
	if err := s.Send(walkRequest{Depth: fetch.Single, Chunks: []chunkList{{Hashes: bytes.Repeat([]byte{1}, walkPiece*len(chunk.Hash{})+1)}}}); err != nil {
		t.Fatal(err)
	}
	if answer, err := io.ReadAll(s); len(answer) < walkPiece || err == nil {
		t.Errorf("it sent %d bytes, and ended with: %v", len(answer), err)
	}
}
