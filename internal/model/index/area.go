package index

import (
	"math/big"
	"strings"

	"tidewater/internal/base/op"
)

// A box is a bbox filter. Its west and east lie within ±180, and its other edges may lie beyond ±90.
type box struct {
	west, south, east, north decimal
	wraps                    bool   // crosses the antimeridian
	core                     region // in which no record's datum need be read
}

func parseBox(text string) (*box, error) {
	fields := strings.Split(text, ",")
	if len(fields) != 4 {
		return nil, op.BadInput("bbox %q: give four numbers, as west,south,east,north", text)
	}
	b := new(box)
	for i, edge := range []*decimal{&b.west, &b.south, &b.east, &b.north} {
		var ok bool
		if *edge, ok = filterDecimal(fields[i]); !ok {
			return nil, op.BadInput("bbox %q: %q is not a number; give degrees, as west,south,east,north", text, fields[i])
		}
	}
	if b.south.compare(&b.north) > 0 {
		return nil, op.BadInput("bbox %q: its south is above its north; the order is west,south,east,north", text)
	}
	if !b.wrap() {
		return nil, op.BadInput("bbox %q: a longitude is too long to be in degrees; the order is west,south,east,north", text)
	}
	b.core = b.region().core()
	return b, nil
}

var farWest, farEast = shortestDecimal(-halfTurn), shortestDecimal(halfTurn)

// wrap brings an edge that is beyond ±180 back on the other side, and reports whether it could.
func (b *box) wrap() bool {
	ascends, width := b.west.compare(&b.east) <= 0, b.east.float()-b.west.float()
	westTurns, westOK := b.west.wrap(-1)
	eastTurns, eastOK := b.east.wrap(1)
	b.wraps = b.west.compare(&b.east) > 0
	if turns := eastTurns - westTurns; ascends && (width > 2*fullTurn || turns > 1 || turns == 1 && !b.wraps) {
		b.west, b.east, b.wraps = farWest, farEast, false
		return true
	}
	return westOK && eastOK
}

// wrap takes whole turns off a longitude that is beyond ±180. One on that meridian goes to -180 if outward is 1, as for
// an east edge, and to 180 if it is -1, so that its box has both.
func (d *decimal) wrap(outward int64) (turns int64, ok bool) {
	const mostWholeDigits, mostDigits = 4, 1000
	if d.compare(&farWest) >= 0 && d.compare(&farEast) <= 0 {
		return 0, true
	} else if d.exponent > mostWholeDigits || d.digits() > mostDigits {
		return 0, false
	}
	degrees, _ := new(big.Rat).SetString(string(d.append(nil)))
	past := new(big.Rat).Mul(degrees, big.NewRat(outward, fullTurn))
	past.Add(past, big.NewRat(1, 2))
	turns = outward * new(big.Int).Div(past.Num(), past.Denom()).Int64()
	*d, ok = parseDecimal([]byte(degrees.Sub(degrees, big.NewRat(turns*fullTurn, 1)).FloatString(d.digits())))
	return turns, ok
}

// contains takes 180 and -180 for one meridian.
func (b *box) contains(p *position) bool {
	if p.latitude.compare(&b.south) < 0 || p.latitude.compare(&b.north) > 0 {
		return false
	}
	if b.wraps {
		return p.longitude.compare(&b.west) >= 0 || p.longitude.compare(&b.east) <= 0
	}
	return p.longitude.compare(&b.west) >= 0 && p.longitude.compare(&b.east) <= 0 ||
		p.longitude.compare(&farWest) == 0 && b.east.compare(&farEast) == 0 || p.longitude.compare(&farEast) == 0 && b.west.compare(&farWest) == 0
}

// region holds every position in the box, as rounding down keeps order.
func (b *box) region() region {
	var r rectangle
	r.west, _ = gridOffset(&b.west, maxLongitude)
	r.east, _ = gridOffset(&b.east, maxLongitude)
	r.south, _ = gridOffset(&b.south, maxLatitude)
	r.north, _ = gridOffset(&b.north, maxLatitude)
	if !b.wraps {
		return region{r}
	}
	return region{{r.west, r.south, world().east, r.north}, {world().west, r.south, r.east, r.north}}
}
