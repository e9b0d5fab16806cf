package custody

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A claimKeeper is a registry that has nothing but a store.
type claimKeeper struct {
	*registry
	t *testing.T
}

func newClaimKeeper(t *testing.T, claims []claim) claimKeeper {
	store, err := chunk.Open("/store", chunk.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	k := claimKeeper{&registry{base: &base{store: store}}, t}
	k.outlines() // so that it must keep them up
	k.merge(claims...)
	return k
}

func (k claimKeeper) merge(claims ...claim) {
	if err := k.mergeClaims(claims); err != nil {
		k.t.Fatal(err)
	}
}

func (k claimKeeper) outlines() []claimOutline {
	all, err := k.records.claims.all(k.store)
	if err != nil {
		k.t.Fatal(err)
	}
	return all
}

func (k claimKeeper) sums() bucketSums { return sumBuckets(k.outlines(), claimOutline.wholePrint) }

func claimOfBoat(n int, tag string) claim {
	id := chunk.Sum(fmt.Append(nil, n))
	return claim{Member: member.Member{ID: member.ID(id)}, Tags: map[string][]chunk.Hash{tag: {id}}}
}

func TestMirror(t *testing.T) {
	const boats = 2000
	var claims []claim
	for n := range boats {
		claims = append(claims, claimOfBoat(n, "first"))
	}
	t.Run("a_repeated_claim_is_no_change", func(t *testing.T) {
		k := newClaimKeeper(t, claims)
		before := k.records.claims.version(k.store) + k.records.changes.Load()
		if k.merge(claims[7]); k.records.claims.version(k.store)+k.records.changes.Load() != before {
			t.Error("the station would sum its records up again")
		}
		if k.merge(claimOfBoat(7, "second")); k.records.claims.version(k.store)+k.records.changes.Load() == before {
			t.Error("a new tag would go unnoticed")
		}
	})
	t.Run("has_what_the_store_has", func(t *testing.T) {
		k := newClaimKeeper(t, claims)
		k.merge(claimOfBoat(7, "second"), claim{Member: claims[8].Member, Withdrawn: map[string]int64{"first": 1}})
		if restarted := (claimKeeper{&registry{base: &base{store: k.store}}, t}); !slices.Equal(k.sums(), restarted.sums()) {
			t.Error("the outlines that were kept up differ from those that are read")
		}
	})
	t.Run("sends_only_the_buckets_that_differ", func(t *testing.T) {
		ahead, behind := newClaimKeeper(t, claims), newClaimKeeper(t, claims[1:])
		ahead.merge(claimOfBoat(7, "second"))
		sent, err := ahead.records.claims.read(ahead.store, differing[member.ID](ahead.outlines(), claimOutline.wholePrint, behind.sums()))
		if behind.merge(sent...); err != nil || len(sent) > boats/20 || !slices.Equal(ahead.sums(), behind.sums()) {
			t.Errorf("%d claims were sent for two, or the stations still differ: %v", len(sent), err)
		}
		for _, odd := range []bucketSums{nil, {1}, make(bucketSums, 5000)} {
			if all := differing[member.ID](ahead.outlines(), claimOutline.wholePrint, odd); len(all) != boats {
				t.Errorf("sums of %d bytes are answered with %d claims", len(odd), len(all))
			}
		}
	})
}
