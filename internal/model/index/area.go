package index

import (
	"strings"

	"tidewater/internal/base/op"
)

// A box is a bbox filter. Its edges may lie beyond ±180 and ±90.
type box struct {
	west, south, east, north decimal
	wraps                    bool // crosses the antimeridian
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
	b.wraps = b.west.compare(&b.east) > 0
	return b, nil
}

func (b *box) contains(p *position) bool {
	if p.latitude.compare(&b.south) < 0 || p.latitude.compare(&b.north) > 0 {
		return false
	}
	if b.wraps {
		return p.longitude.compare(&b.west) >= 0 || p.longitude.compare(&b.east) <= 0
	}
	return p.longitude.compare(&b.west) >= 0 && p.longitude.compare(&b.east) <= 0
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
