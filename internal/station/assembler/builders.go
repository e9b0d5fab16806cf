package assembler

import (
	"math"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Builders says who made each segment of the epochs in flight, in 16 bytes for each. It is only a hint,
// so two segments that share a short hash would cost a fetch. The zero value is empty.
type Builders struct {
	bySegment map[uint64]builtBy
	ids       member.Numbering
}

type builtBy struct{ station, rows uint32 }

func shortHash(segment chunk.Hash) uint64 { return xxh3.Hash(segment[:]) }

// Built implements Fleet.
func (b *Builders) Built(segment chunk.Hash, by Builder) {
	if b.bySegment == nil {
		b.bySegment = map[uint64]builtBy{}
	}
	b.bySegment[shortHash(segment)] = builtBy{uint32(b.ids.Number(by.Station)), uint32(min(by.Rows, math.MaxInt32))}
}

// Builder implements Fleet.
func (b *Builders) Builder(segment chunk.Hash) (Builder, bool) {
	by, ok := b.bySegment[shortHash(segment)]
	if !ok {
		return Builder{}, false
	}
	return Builder{Station: b.ids.ID(int(by.station)), Rows: int(by.rows)}, true
}

// Forget takes an epoch that has ended.
func (b *Builders) Forget(a *Assembler) {
	for segment := range a.Segments {
		delete(b.bySegment, shortHash(segment))
	}
	if len(b.bySegment) == 0 {
		*b = Builders{} // a map never shrinks
	}
}

// Known counts the segments.
func (b *Builders) Known() int { return len(b.bySegment) }
