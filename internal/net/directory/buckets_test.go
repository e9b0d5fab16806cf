package directory

import (
	"slices"
	"strconv"
	"testing"

	"tidewater/internal/net/member"
)

func TestGossipListsOneBucket(t *testing.T) {
	for _, names := range []int{fewEntries + 1, 4 * fewEntries} {
		d := open(t, must(member.Create(t.TempDir(), 4)))
		for i := range names {
			must(d.SetName(member.ID{1, byte(i), byte(i >> 8)}, "Skua "+strconv.Itoa(i)))
		}
		aboard, digest := d.fingerprints(member.Boat, nil)
		added := must(d.SetName(member.ID{2}, "Tern")).fingerprint()
		q := gossip{Digest: digest, Sums: bucketSums(aboard)}
		answer := must(d.serveGossip(t.Context(), member.Member{Role: member.Boat}, q))
		elsewhere := slices.ContainsFunc(answer.Known, func(f uint64) bool { return f%buckets != added%buckets })
		dropBuckets(aboard, answer.Alike)
		if elsewhere || !slices.Contains(answer.Known, added) || len(answer.Known) != len(aboard)+1 {
			t.Errorf("of %d names, %d are listed, and the boat compares %d", names, len(answer.Known), len(aboard))
		}
		q.Sums = q.Sums[1:]
		if answer = must(d.serveGossip(t.Context(), member.Member{Role: member.Boat}, q)); len(answer.Known) != names+1 {
			t.Errorf("with too few sums, %d of %d names are listed", len(answer.Known), names+1)
		}
	}
}
