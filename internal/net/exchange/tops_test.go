package exchange

import (
	"slices"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestTops_AQueryFetchesItsFewNodesAfterOthersHaveTakenTheRest(t *testing.T) {
	sh := newShore(t, 2, 1, 10, 10)
	x, sequencer := sh.stations[0], sh.stations[1].Self.ID()
	x.Tops.Expect(chunk.Hash{1}, sequencer)
	x.Tops.fetchAhead(nodesAhead)
	query := must(x.newJob(fetch.Want{Select: documents, Depth: fetch.Top}, nil))
	query.lessComingTops(patient, slices.Repeat([]prolly.Subtree{{Hash: chunk.Hash{2}, Kind: prolly.Top}}, queryNodes))
	if x.TopSender() != sequencer {
		t.Error("the query has waited until the broadcast was given up")
	}
}
