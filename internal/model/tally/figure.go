package tally

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/wire"
)

const (
	// maxPlaces is how far from the point a value's digits may be. Every double fits, and a sum stays short.
	maxPlaces = 400
	// meanDigits are more than a double has, so a program that reads a mean gets the nearest one.
	meanDigits = 20
)

var exactly = apd.BaseContext // which never rounds

// A Figure is what a group has of one field's values.
type Figure struct {
	Numbers    int64
	NotNumbers int64 // which are in nothing else
	// The least and the greatest of the numbers' units, as bytes. If they differ, the numbers can't be added.
	Unit, OtherUnit string

	sum, least, greatest apd.Decimal
}

func (f *Figure) add(n *apd.Decimal, unit string) { f.join(1, n, n, n, unit, unit) }

func (f *Figure) join(numbers int64, sum, least, greatest *apd.Decimal, unit, otherUnit string) {
	first := f.Numbers == 0
	if first || compare(least, &f.least) < 0 {
		f.least.Set(least)
	}
	if first || compare(greatest, &f.greatest) > 0 {
		f.greatest.Set(greatest)
	}
	if first || unit < f.Unit {
		f.Unit = unit
	}
	f.Numbers, f.OtherUnit = f.Numbers+numbers, max(f.OtherUnit, otherUnit)
	if x, y, exponent, ok := aligned(&f.sum, sum); ok {
		f.sum.SetFinite(x+y, exponent)
	} else {
		_, _ = exactly.Add(&f.sum, &f.sum, sum) // fails only far beyond maxPlaces
	}
}

// aligned returns two numbers as multiples of the lesser of their powers of ten, if their sum then fits a word, as most do.
func aligned(a, b *apd.Decimal) (x, y int64, exponent int32, ok bool) {
	exponent = min(a.Exponent, b.Exponent)
	x, fits := scaled(a, exponent)
	y, ok = scaled(b, exponent)
	return x, y, exponent, fits && ok
}

func scaled(n *apd.Decimal, exponent int32) (int64, bool) {
	const most = 1e17 // ten times that still fits
	if !n.Coeff.IsInt64() {
		return 0, false
	}
	x := n.Coeff.Int64()
	for places := n.Exponent - exponent; places > 0 && x < most; places-- {
		x *= 10
	}
	if n.Negative {
		return -x, x < most
	}
	return x, x < most
}

// compare is Cmp, which counts both numbers' digits, with a short cut: doubles tell most numbers apart.
func compare(a, b *apd.Decimal) int {
	const wellWithin = 100
	if a.Exponent != b.Exponent && a.Coeff.IsUint64() && b.Coeff.IsUint64() && a.Negative == b.Negative && max(a.Exponent-b.Exponent, b.Exponent-a.Exponent) < wellWithin {
		x, y := float64(a.Coeff.Uint64())*math.Pow10(int(a.Exponent-b.Exponent)), float64(b.Coeff.Uint64())
		if math.Abs(x-y) > 1e-9*y && a.Negative {
			return cmp.Compare(y, x)
		} else if math.Abs(x-y) > 1e-9*y {
			return cmp.Compare(x, y)
		}
	}
	return a.Cmp(b)
}

// roughly returns a number to some 15 digits, and a whole one as a whole one.
func roughly(n *apd.Decimal) float64 {
	if !n.Coeff.IsUint64() {
		x, _ := n.Float64() // infinite if it is too large
		return x
	}
	x := float64(n.Coeff.Uint64())
	if n.Exponent < 0 {
		x /= math.Pow10(int(-n.Exponent))
	} else if n.Exponent > 0 && x != 0 {
		x *= math.Pow10(int(n.Exponent))
	}
	if n.Negative {
		return -x
	}
	return x
}

// IsMixed reports whether the numbers are in different units. To have none is a unit too.
func (f *Figure) IsMixed() bool { return f.Unit != f.OtherUnit }

// AppendSum appends a JSON number, or null if there are no numbers or they are mixed. So do the next three.
func (f *Figure) AppendSum(dst []byte) []byte { return f.appendJSON(dst, &f.sum) }

// AppendMin appends the least number.
func (f *Figure) AppendMin(dst []byte) []byte { return f.appendJSON(dst, &f.least) }

// AppendMax appends the greatest.
func (f *Figure) AppendMax(dst []byte) []byte { return f.appendJSON(dst, &f.greatest) }

// AppendMean appends their mean, rounded to meanDigits, or to as many as the sum has.
func (f *Figure) AppendMean(dst []byte) []byte {
	var mean apd.Decimal
	if f.Numbers > 0 {
		rounded := apd.BaseContext
		rounded.Precision, rounded.Rounding = uint32(max(meanDigits, f.sum.NumDigits())), apd.RoundHalfEven
		_, _ = rounded.Quo(&mean, &f.sum, apd.New(f.Numbers, 0))
	}
	return f.appendJSON(dst, &mean)
}

func (f *Figure) appendJSON(dst []byte, n *apd.Decimal) []byte {
	if f.Numbers == 0 || f.IsMixed() {
		return append(dst, "null"...)
	}
	var short apd.Decimal
	short.Reduce(n)
	return short.Append(dst, 'f')
}

// encode is the same in whatever order the values came: each is in its shortest form, and a sum has the least of their exponents.
func (f *Figure) encode(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(f.NotNumbers)), uint64(f.Numbers))
	if f.Numbers == 0 {
		return dst
	}
	dst = wire.AppendBytes(wire.AppendBytes(dst, f.Unit), f.OtherUnit)
	return appendNumber(appendNumber(appendNumber(dst, &f.sum), &f.least), &f.greatest)
}

func (f *Figure) merge(r *wire.Reader, intern func([]byte) string) {
	f.NotNumbers += int64(r.Uvarint())
	if numbers := int64(r.Uvarint()); numbers > 0 {
		unit, otherUnit := intern(r.Bytes()), intern(r.Bytes())
		var sum, least, greatest apd.Decimal
		readNumber(r, &sum)
		readNumber(r, &least)
		readNumber(r, &greatest)
		f.join(numbers, &sum, &least, &greatest, unit, otherUnit)
	}
}

// appendNumber appends the exponent with the sign, and the coefficient.
func appendNumber(dst []byte, n *apd.Decimal) []byte {
	head := int64(n.Exponent) << 1
	if n.Sign() < 0 {
		head |= 1
	}
	var room [16]byte
	_, _, coefficient, _ := n.Decompose(room[:0])
	return wire.AppendBytes(binary.AppendVarint(dst, head), coefficient)
}

func readNumber(r *wire.Reader, n *apd.Decimal) {
	head, coefficient := r.Varint(), r.Bytes()
	if exponent := head >> 1; max(exponent, -exponent) > maxPlaces || len(coefficient) > maxPlaces { // a byte has 2.4 digits
		r.Fail()
		return
	}
	n.Coeff.SetBytes(coefficient)
	n.Form, n.Negative, n.Exponent = apd.Finite, head&1 != 0, int32(head>>1)
}
