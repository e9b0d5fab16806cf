package member

import (
	"math/rand/v2"
	"testing"
)

func randomEntries(dice *rand.Rand, n int) (encoded []byte) {
	for range n {
		encoded = entry{KeyHash(dice.Uint64()), KeyHash(dice.Uint64())}.append(encoded)
	}
	return encoded
}

// pull returns its round trips, and about how many bytes they take.
func pull(t testing.TB, to, from *Homes) (trips, bytes int) {
	err := to.Pull(func(ranges []HomeRange) (HomesAnswer, error) {
		a := from.Answer(ranges)
		trips, bytes = trips+1, bytes+20*len(ranges)+len(a.Entries)+3*len(a.Divide)
		return a, nil
	}, func(encoded []byte) error {
		_, err := to.Merge(encoded)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return trips, bytes
}

func TestHomes_APullCostsWhatDiffers(t *testing.T) {
	for _, c := range []struct{ shared, missing, trips, bytes int }{
		{1000, 0, 1, 20}, {1000, 1, 3, 1000}, {730_000, 1, 5, 2000}, {730_000, 3000, 15, 1_500_000}, {0, 730_000, 30, 12_000_000},
	} {
		dice, ours, theirs := rand.New(rand.NewPCG(1, 2)), newHomes(), newHomes()
		must(theirs.Merge(must(ours.Merge(randomEntries(dice, c.shared)))))
		must(theirs.Merge(randomEntries(dice, c.missing)))
		ours.Pin(1)
		theirs.Pin(2)
		if trips, bytes := pull(t, ours, theirs); ours.Sum() != theirs.Sum() || trips > c.trips || bytes > c.bytes {
			t.Errorf("%+v: %d entries after %d round trips and %d bytes", c, ours.Sum().Count, trips, bytes)
		}
	}
}

func TestHomes_TwoSidesComeToAgree(t *testing.T) {
	left, right := newHomes(), newHomes()
	must(left.Merge(entry{1, 10}.append(entry{2, 40}.append(entry{3, 50}.append(nil)))))
	must(right.Merge(entry{1, 20}.append(entry{2, 30}.append(nil))))
	right.Pin(3)
	pull(t, right, left)
	pull(t, left, right)
	for h, moves := range map[*Homes]uint64{left: 1, right: 2} {
		if h.of(1) != 10 || h.of(2) != 30 || h.of(3) != 50 || h.countMoves() != moves || h.Sum() != left.Sum() {
			t.Errorf("the homes are %d, %d and %d, after %d moves", h.of(1), h.of(2), h.of(3), h.countMoves())
		}
	}
}

func TestHomes_MalformedAnswers(t *testing.T) {
	for _, a := range []HomesAnswer{{}, {Done: 2}, {Done: 1, Entries: []byte{1}}, {Done: 1, Divide: []int{1}}, {Done: 1, Divide: []int{0, 0}}, {Done: 1, Divide: []int{0}}} {
		h := newHomes()
		if h.Pull(func([]HomeRange) (HomesAnswer, error) { return a, nil }, func(b []byte) error { _, err := h.Merge(b); return err }) == nil {
			t.Errorf("%+v was accepted", a)
		}
	}
}

func BenchmarkHomes(b *testing.B) {
	entries, a := randomEntries(rand.New(rand.NewPCG(1, 2)), 730_000), newAtlas(shore(250), 100_000)
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			a.homes = newHomes()
			must(a.homes.Merge(entries))
		}
		size := 0
		for _, bucket := range a.homes.buckets {
			size += cap(bucket.entries) * entryBytes
		}
		b.ReportMetric(float64(size)/1e6, "MB")
	})
	b.Run("custodians", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			a.Custodians(a.cold[i%len(a.cold)])
		}
	})
}
