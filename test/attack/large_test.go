package attack

import (
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

// Many runs are checked at once, each with a block in memory.
func TestABlockThatIsLargerThanAnyTrueOneIsRefusedAsItArrives(t *testing.T) {
	f := newFleet(t, 1)
	r, block := f.rogue("boat"), chunk.New(make([]byte, 2*editblock.MaxRaw+1))
	run := history.Run{Nonce: newNonce(), First: 1, Parent: r.empty, Author: r.PublicKey(), Tip: chunk.Hash{1},
		Blocks: []chunk.Hash{block.Hash}, Commits: []history.Commit{{Time: 1, Edits: 1}}}
	c := run.Sign(r)
	_, err := r.call(f.stations[0], r.empty, signed{Info: history.NewInfo(c.Hash, &run, []chunk.Hash{run.Tip}), chunks: []chunk.Chunk{c, block}})
	if err == nil || !strings.Contains(err.Error(), "larger than any") {
		t.Errorf("the call ended with: %v", err)
	}
}

func TestAShortMessageCannotClaimHugeLists(t *testing.T) {
	f := newFleet(t, 1)
	selections := slices.Repeat([]cbor.RawMessage{{0xa2, 3, 0xf6, 4, 0xf6}}, 2<<20) // {3: null, 4: null}
	_, err := link.Call[any, any](patient, f.rogue("reader").Node, f.stations[0].target(), link.Method{Name: "estimate"},
		map[string]any{"Top": chunk.Hash{}, "Selections": selections})
	if err == nil || !strings.Contains(err.Error(), "would take") {
		t.Errorf("the request ended with: %v", err)
	}
}
