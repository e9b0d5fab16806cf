package custody

import (
	"fmt"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

func TestLatestMerges(t *testing.T) {
	const n = 10_000
	var halves [2]claim
	for i := range n {
		alias := history.Alias{Hash: chunk.Sum(fmt.Append(nil, i)), Version: history.Settled(chunk.Hash{1})}
		halves[i%2].Merges = append(halves[i%2].Merges, merged{alias, int64(i)}, merged{alias, int64(i - 1)})
	}
	sum := halves[0].with(halves[1])
	if want := exchange.MaxAliasBytes / len(history.Marshal(sum.Merges[0].Alias)); len(sum.Merges) != want {
		t.Errorf("%d merges are kept, and there is room for %d", len(sum.Merges), want)
	}
	for i, m := range sum.Merges {
		if m.Time != int64(n-1-i) {
			t.Fatalf("merge %d is that of time %d", i, m.Time)
		}
	}
	if !sum.equal(halves[1].with(halves[0])) || !sum.equal(sum.with(halves[0])) {
		t.Error("stations that hear of the same merges in another order disagree")
	}
}
