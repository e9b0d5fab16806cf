package coding

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

func TestTally(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		draw func(i int) int64
		bits float64 // at most, for each
	}{
		"constant":    {func(int) int64 { return 1 }, 0.02},
		"uniform":     {func(int) int64 { return r.Int64N(1 << 20) }, 20.1},
		"moving":      {func(i int) int64 { return int64(i/5000*8) + r.Int64N(4) }, 3.2},
		"every class": {func(int) int64 { return int64(r.Uint64()) >> r.IntN(64) }, 40},
		"extremes":    {func(int) int64 { return []int64{math.MinInt64, math.MaxInt64, 0, -64}[r.IntN(4)] }, 35},
	} {
		t.Run(name, func(t *testing.T) {
			values, e := make([]int64, 30_000), NewEncoder()
			var writing, reading Tally
			for i := range values {
				values[i] = writing.Code(&e, c.draw(i))
			}
			stream := e.Finish()
			if bits := float64(8*len(stream)) / float64(len(values)); bits > c.bits {
				t.Errorf("each takes %.2f bits", bits)
			}
			d := NewDecoder(stream)
			for i, want := range values {
				if got := reading.Code(&d, 0); got != want {
					t.Fatalf("value %d is %d, not %d", i, got, want)
				}
			}
		})
	}
}

func TestAppendDecimal_agreesWithPrintf(t *testing.T) {
	for _, power := range append(powersOfTen[:], math.MaxUint64) {
		for _, units := range []uint64{power - 1, power, power / 3} {
			for form := range 22 * 22 {
				width, places := form/22, form%22
				want := fmt.Sprintf("%0*d", width+places, units)
				if places > 0 {
					want = want[:len(want)-places] + "." + want[len(want)-places:]
				}
				if got := AppendDecimal([]byte("x"), units, width, places); string(got) != "x"+want {
					t.Fatalf("%d with %d and %d digits is %s", units, width, places, got)
				}
			}
		}
	}
}
