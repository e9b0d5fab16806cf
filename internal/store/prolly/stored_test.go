package prolly

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
)

// A frameStore takes frames, so that nodes are hashed in batches. It refuses a node whose children it lacks.
type frameStore struct{ *chunk.Store }

func openFrameStore(t failer) frameStore {
	s, err := chunk.Open("/store", chunk.Options{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	return frameStore{s}
}

func (s frameStore) PutFrame(f chunk.Frame) error {
	if err := s.Store.PutFrame(f); err != nil {
		return err
	}
	_, c, err := s.Frame(f.Hash)
	if err != nil {
		return fmt.Errorf("reading back: %v", err)
	}
	n, err := Decode(c)
	if err != nil {
		return err
	}
	for _, child := range n.Children(Subtree{}) {
		if !s.Has(child.Hash) {
			return fmt.Errorf("node %s was put before its child", c.Hash.Short())
		}
	}
	return nil
}

func TestTrySegment(t *testing.T) {
	t.Run("gives_the_roots_of_the_specification", rapid.MakeCheck(func(t *rapid.T) {
		h, s, want := drawHistory(t), openFrameStore(t), model{}
		defer s.Close()
		var root chunk.Hash
		for range 8 {
			batch := h.batch(t)
			built, err := TrySegment(t.Context(), s, s, Span{}, whole(root), Changes(batch.sorted()))
			must(t, err)
			if want.apply(batch); built.Hash != specRoot(want.sorted(), -1) {
				t.Fatalf("the root differs from that of a fresh build")
			}
			root = built.Hash
		}
	}))

	// Each leaf in turn is a wrong copy, whose checksum is right.
	t.Run("never_builds_on_a_wrong_copy", func(t *testing.T) {
		entries, source := rows(1000, 100), new(store)
		root := plain(t, source, chunk.Hash{}, entries)
		var edits []Change
		for _, e := range entries {
			edits = append(edits, Change{Key: e.Key, Value: []byte("new")})
		}
		for wrong := range source.leafPuts {
			for _, e := range []Edits{Changes(edits), fussyEdits{Changes(edits)}} {
				s := copyWithWrongLeaf(t, source, root, wrong)
				_, err := TrySegment(t.Context(), s, s, Span{}, whole(root), e)
				if missing, ok := errors.AsType[*chunk.MissingError](err); !ok || !missing.Damaged || s.Has(missing.Hashes[0]) {
					t.Fatalf("with leaf %d wrong: got %v, want damage that the store knows of", wrong, err)
				}
				must(t, s.Close())
			}
		}
	})
}

const wrongByte = 0xEE

func copyWithWrongLeaf(t *testing.T, from chunk.Source, root chunk.Hash, wrong int) *chunk.Store {
	s := openFrameStore(t).Store
	must(t, Walk(t.Context(), from, whole(root), nil, nil, func(_ Subtree, n *Node) error {
		f := chunk.Raw(n.Chunk())
		if n.Kind() == Leaf {
			if wrong--; wrong == -1 {
				f.Body[len(f.Body)-1] = wrongByte
			}
		}
		return s.PutFrame(f)
	}))
	return s
}

// fussyEdits can't cope with a value that nobody wrote.
type fussyEdits struct{ Edits }

func (e fussyEdits) Apply(old []byte) ([]byte, error) {
	if bytes.HasSuffix(old, []byte{wrongByte}) {
		panic("a malformed value")
	}
	return e.Edits.Apply(old)
}
