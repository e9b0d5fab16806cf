package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/store/chunk"
)

// One custodian takes all its bundles before the other begins, and they are twice as many as fit.
func TestSealedBundles(t *testing.T) {
	const n = 2 * maxSealedBytes >> 20
	var s sealedBundles
	for _, want := range []int{n, n / 2} {
		sealed := 0
		for i := range byte(n) {
			data, _, err := s.take(nodeQueue{alone: []chunk.Hash{{i}}}, 2, func() ([]byte, int, error) {
				sealed++
				return bytes.Repeat([]byte{i}, 1<<20), 1, nil
			})
			if err != nil || data[0] != i || s.bytes > maxSealedBytes {
				t.Fatalf("bundle %d came for %d, and %d bytes wait: %v", data[0], i, s.bytes, err)
			}
		}
		if sealed != want {
			t.Errorf("%d bundles were sealed, not %d", sealed, want)
		}
	}
}

// A read of the store from within another hangs for good once a collection waits between the two.
func TestSeal_WithShortcutsEndsBesideCollections(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	var q nodeQueue
	var short shortcuts
	base := chunk.New(make([]byte, 1<<10))
	for i := range 200 {
		next := chunk.New(fmt.Append(bytes.Clone(base.Data), i))
		if err := errors.Join(store.Put(base, chunk.Chunk{}), store.Put(next, chunk.Chunk{})); err != nil {
			t.Fatal(err)
		}
		short.add(chunk.Pack(next, base))
		q.alone = append(q.alone, next.Hash)
	}
	seal := func() error {
		data, _, err := q.seal(store, &short)
		return errors.Join(err, new(chunk.Unbundler).Each(data, func(f chunk.Frame) error {
			if f.Base.IsZero() {
				return errors.New("a node was sent whole")
			}
			return nil
		}))
	}
	collect := func() error {
		_, err := store.Collect(t.Context(), time.Hour, func(func(chunk.Hash) bool) error { return nil })
		return err
	}
	var rounds [2]atomic.Int64
	ended := make(chan error, len(rounds))
	for i, work := range []func() error{seal, collect} {
		go func() {
			var err error
			for ; err == nil && min(rounds[0].Load(), rounds[1].Load()) < 100; rounds[i].Add(1) {
				err = work()
			}
			ended <- err
		}()
	}
	for range len(rounds) {
		select {
		case err := <-ended:
			if err != nil {
				t.Fatal(err)
			}
		case <-time.After(2 * time.Minute):
			t.Fatalf("the store hangs after %d bundles and %d collections", rounds[0].Load(), rounds[1].Load())
		}
	}
	store.Close() // not deferred, as a store that hangs can't be closed
}
