package custody

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
)

// handedOnPrefix starts the sources of the aliases that stations have left as they retired.
const handedOnPrefix = "retired/"

// idOf is the same only for aliases that are.
func idOf(a history.Alias) chunk.Hash { return chunk.Sum(history.Marshal(a)) }

// tagSource is the source of the alias of a claimed tag.
func tagSource(by member.ID, id string) string { return fmt.Sprintf("tag/%s/%x", by.Hex(), id) }

// aliasesAtOnce is how many aliases a station can store in a fraction of a second.
const aliasesAtOnce = 1024

// handOnAliases gives the remaining record keepers the unions and merges that this station has named, and those that
// were handed on to it. It counts those that some of them still lack.
func (cu *Custodian) handOnAliases(ctx context.Context, h *handing) (left int, err error) {
	keepers := cu.remainingKeepers()
	if h.aliases == nil || !slices.Equal(keepers, h.keepers) {
		h.keepers, h.aliases = keepers, map[chunk.Hash]bool{}
	}
	first := len(h.aliases) == 0 // to hand on those that keep coming is no progress
	due := map[chunk.Hash]history.Alias{}
	add := func(a history.Alias) error {
		if id := idOf(a); !h.aliases[id] {
			due[id] = a
		}
		return nil
	}
	if err := cu.db.EachAlias(ctx, add); err != nil {
		return 0, err
	} else if err := (history.Aliases{Store: cu.store}).EachFrom(handedOnPrefix, add); err != nil {
		return 0, err
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(due)), aliasesAtOnce) {
		var req keepsRequest
		for _, id := range ids {
			req.Aliases = append(req.Aliases, due[id])
		}
		if left > 0 || len(cu.askKeeps(ctx, keepers, req)) < len(keepers) {
			left += len(ids)
			continue
		}
		for _, id := range ids {
			h.aliases[id] = true
		}
		if first {
			h.advanced()
		}
	}
	return left, nil
}

// keepAliases stores those that a retiring station hands on. Notes may use the reserve that a collection needs, so a full disk takes none.
func (cu *Custodian) keepAliases(aliases []history.Alias) error {
	if len(aliases) == 0 {
		return nil
	} else if err := cu.store.Room(); err != nil {
		return err
	}
	var b chunk.Batch
	for _, a := range aliases {
		history.Aliases{Store: cu.store}.Set(&b, handedOnPrefix+idOf(a).String(), a)
	}
	return cu.store.Apply(&b)
}
