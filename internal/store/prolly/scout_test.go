package prolly

import (
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
)

type scoutedEdits struct {
	Edits
	scout *Scout
}

func (e scoutedEdits) Scout() *Scout { return e.scout }

func scouted(scout *Scout, root chunk.Hash, changes []Change) Edits {
	var keys [][]byte
	for _, c := range changes {
		keys = append(keys, c.Key)
	}
	scout.Add(whole(root), keys)
	scout.Run()
	return scoutedEdits{Changes(changes), scout}
}

func TestScout(t *testing.T) {
	t.Run("changes_no_root", rapid.MakeCheck(func(t *rapid.T) {
		h, s, want := drawHistory(t), openFrameStore(t), model{}
		defer s.Close()
		scout := NewScout(s.Store)
		defer scout.Close()
		var root chunk.Hash
		for range 4 {
			batch := h.batch(t)
			built, err := TrySegment(t.Context(), s, s, Span{}, whole(root), scouted(scout, root, batch.sorted()))
			must(t, err)
			if want.apply(batch); built.Hash != specRoot(want.sorted(), -1) {
				t.Fatalf("the root differs from that of a fresh build")
			}
			root = built.Hash
		}
	}))

	t.Run("reads_no_node_twice", func(t *testing.T) {
		entries, s := rows(20_000, 20), openFrameStore(t).Store
		defer s.Close()
		old, err := BuildSegment(t.Context(), s, s, Span{}, nil, Changes(entries))
		must(t, err)
		var changes []Change
		for i := 0; i < len(entries); i += 500 {
			changes = append(changes, Change{Key: entries[i].Key, Value: []byte("new")})
		}
		reads := func(edits func() Edits) int64 {
			before := s.Stats().ChunksRead
			_, err := BuildSegment(t.Context(), s, discard{}, Span{}, whole(old.Hash), edits())
			must(t, err)
			return s.Stats().ChunksRead - before
		}
		scout := NewScout(s)
		defer scout.Close()
		alone := reads(func() Edits { return Changes(changes) })
		if with := reads(func() Edits { return scouted(scout, old.Hash, changes) }); with != alone {
			t.Errorf("%d nodes were read with a scout, and %d without", with, alone)
		}
	})
}
