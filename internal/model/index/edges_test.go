package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

// The corners are on a coarse grid, so that many points are on edges, or in line with corners. The rings cross themselves.
func TestEnclosesAgreesWithAPassOverEveryEdge(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var polygon orb.Polygon
		var rings []stretch
		for range 1 + r.IntN(3) {
			ring := orb.Ring{{0, 0}}
			for range 2 + r.IntN(300) {
				last := ring[len(ring)-1]
				ring = append(ring, orb.Point{last[0] + float64(r.IntN(5)-2), last[1] + float64(r.IntN(5)-2)})
			}
			ring = append(ring, ring[0])
			polygon, rings = append(polygon, ring), append(rings, newStretch(ring))
		}
		for range 300 {
			p := orb.Point{float64(r.IntN(120)-60) / 4, float64(r.IntN(120)-60) / 4}
			want := planar.PolygonContains(polygon, p) || slices.ContainsFunc(polygon, func(r orb.Ring) bool { return onEdge(r, p) })
			if encloses(rings, p) != want {
				t.Fatalf("%v in %v: got %v", p, polygon, !want)
			}
		}
	}
}

func wavyCoast(corners int) (ring orb.Ring) {
	for i := range corners {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(corners))
		radius := 5 + 0.4*math.Sin(200*math.Pi*float64(i)/float64(corners))
		ring = append(ring, orb.Point{radius * cos, radius * sin})
	}
	return append(ring, ring[0])
}

func TestAPointSeesFewCornersOfACoast(t *testing.T) {
	ring := wavyCoast(40_000)
	coast := newStretch(ring)
	for i := 0; i < len(ring); i += 97 {
		if seen := coast.seenFrom(nil, ring[i].Bound()); len(seen) > 64 || !slices.Contains(seen, ring[i]) {
			t.Fatalf("corner %d sees %d", i, len(seen))
		}
	}
}

func BenchmarkEncloses(b *testing.B) {
	rings := []stretch{newStretch(wavyCoast(40_000))}
	for b.Loop() {
		encloses(rings, orb.Point{10*rand.Float64() - 5, 10*rand.Float64() - 5})
	}
}
