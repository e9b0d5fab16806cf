package exchange

import (
	"slices"
	"testing"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/prolly"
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
