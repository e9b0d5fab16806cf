package coding

import "math/bits"

// A Tally codes signed integers in one step of the coder, where Integers takes up to twelve. It counts how often each
// class of values comes, and now and then turns the counts into shares of the interval. A class that has no share yet
// is left to an Integers, which learns sooner. The zero value is ready.
type Tally struct {
	due     int32 // values until the shares are next set
	period  int32
	classes []class // the first stands for all that have no share
	places  [classCount]uint8
	finder  [1 << finderBits]uint8 // the class in which each part of the interval starts
	rare    Integers
}

// A class is the values with one sign, length and leading bits.
type class struct {
	start, share uint16
	number       uint16
	count        uint16
}

const (
	exactBits   = 6 // a magnitude of up to so many is a class by itself
	leadingBits = 3 // of a longer one, with its first
	classCount  = 2 * (1<<exactBits + (64-exactBits)<<(leadingBits-1))

	shareBits  = 15
	finderBits = 8

	firstPeriod, longestPeriod = 32, 512
	// countWeight lets counts fade by a part of themselves, although they are whole numbers.
	countWeight = 8
)

// classOf returns v's class, and how many low bits of its magnitude that leaves open.
func classOf(v int64) (number, open int, magnitude uint64) {
	sign := v >> 63
	magnitude = uint64(v ^ sign - sign)
	if number = int(magnitude); magnitude >= 1<<exactBits {
		open = bits.Len64(magnitude) - leadingBits
		number = 1<<exactBits + (open-(exactBits+2-leadingBits))<<(leadingBits-1) + int(magnitude>>(open&63))
	}
	return 2*number - int(sign), open, magnitude
}

// Code codes v.
func (t *Tally) Code(c *Coder, v int64) int64 {
	if t.due--; t.due < 0 {
		t.setShares()
	}
	if c.Decoding {
		return t.decode(c)
	}
	number, open, magnitude := classOf(v)
	place := t.places[number]
	k, unit := &t.classes[place], c.width>>shareBits
	if place == 0 || k.share == 0 {
		return t.codeRare(c, v)
	}
	k.count += countWeight
	if c.Narrow(unit*uint64(k.start), unit*uint64(k.share)); open > 0 {
		c.Raw(open, magnitude)
	}
	return v
}

func (t *Tally) decode(c *Coder) int64 {
	unit := c.width >> shareBits
	target := uint16(c.Target(unit, 1<<shareBits))
	place := int(t.finder[target>>(shareBits-finderBits)&(1<<finderBits-1)])
	for target-t.classes[place].start >= t.classes[place].share {
		place++
	}
	if place == 0 {
		return t.codeRare(c, 0)
	}
	k := &t.classes[place]
	k.count += countWeight
	c.Narrow(unit*uint64(k.start), unit*uint64(k.share))
	magnitude, sign := uint64(k.number/2), -int64(k.number&1)
	if long := magnitude - 1<<exactBits; magnitude >= 1<<exactBits {
		const first = 1 << (leadingBits - 1)
		open := int(long/first) + exactBits + 1 - leadingBits
		magnitude = (first+long%first)<<(open&63) | c.Raw(open, 0)
	}
	return int64(magnitude) ^ sign - sign
}

func (t *Tally) codeRare(c *Coder, v int64) int64 {
	c.Narrow(0, c.width>>shareBits*uint64(t.classes[0].share))
	v = t.rare.Code(c, v)
	number, _, _ := classOf(v)
	if t.places[number] == 0 && len(t.classes) < 1<<8 {
		t.places[number], t.classes = uint8(len(t.classes)), append(t.classes, class{number: uint16(number)})
		t.classes[0].count += countWeight / 2
		t.classes[len(t.classes)-1].count = countWeight / 2
	} else {
		t.classes[t.places[number]].count += countWeight
	}
	return v
}

func (t *Tally) setShares() {
	if t.classes == nil {
		t.classes = append(make([]class, 0, 16), class{count: 1})
	}
	t.period = min(max(t.period+t.period/2, firstPeriod), longestPeriod)
	t.due = t.period
	total := 1
	for _, k := range t.classes {
		total += int(k.count)
	}
	scale, end := uint64(1<<shareBits-1)<<16/uint64(total), 1<<shareBits
	part := len(t.finder) - 1
	for i := len(t.classes) - 1; i >= 0; i-- {
		k := &t.classes[i]
		if k.share = uint16(uint64(k.count) * scale >> 16); i == 0 {
			k.share = uint16(end)
		}
		end -= int(k.share)
		k.start, k.count = uint16(end), k.count-uint16(int32(k.count)*t.period/(3*longestPeriod))
		for ; part >= 0 && part<<(shareBits-finderBits) >= end; part-- {
			t.finder[part] = uint8(i)
		}
	}
}

// A TalliedForecast is a Forecast that codes its distances with a Tally.
type TalliedForecast struct {
	misses
	models [Predictions]*Tally
}

// Code codes v, given three predictions.
func (f *TalliedForecast) Code(c *Coder, v, p0, p1, p2 int64) int64 {
	best, p := f.best(p0, p1, p2)
	if f.models[best] == nil {
		f.models[best] = new(Tally)
	}
	v = p + f.models[best].Code(c, v-p)
	for i, p := range [...]int64{p0, p1, p2} {
		f.missed(i, v-p)
	}
	return v
}
