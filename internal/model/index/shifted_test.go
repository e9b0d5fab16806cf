package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/paulmach/orb"

	"tidewater/internal/model/datum"
)

func TestMarginHoldsEveryShift(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	near := func(limit float64) float64 { // mostly by a pole or the antimeridian
		return math.Copysign(limit*(1-math.Pow(r.Float64(), 8)), r.NormFloat64())
	}
	at := func(longitude, latitude float64) rectangle { return around(orb.Point{longitude, latitude}.Bound()) }
	for _, code := range strings.Fields("4301 4230 4267 4277 4202 4203 4272 4284 4618 4248 4275 4222 4135 4322") {
		for range 5000 {
			longitude, latitude := near(180), near(90)
			stored, margin := at(longitude, latitude), region{at(datum.ToWGS84(code, longitude, latitude))}.withMargin()
			if !slices.ContainsFunc(margin, func(r rectangle) bool { return r.contains(stored.west, stored.south) }) {
				t.Fatalf("%v, %v on EPSG:%s is outside the margin %v", longitude, latitude, code, margin)
			}
		}
	}
}
