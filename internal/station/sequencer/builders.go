package sequencer

import (
	"math"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/store/chunk"
)

// builders says who made each segment of the epochs in flight, in 16 bytes for each. It is only a hint,
// so two segments that share a short hash would cost a fetch. The zero value is empty.
type builders struct {
	bySegment map[uint64]builtBy
	ids       member.Numbering
}

type builtBy struct{ station, rows uint32 }

func shortHash(segment chunk.Hash) uint64 { return xxh3.Hash(segment[:]) }

func (b *builders) Built(segment chunk.Hash, by assembler.Builder) {
	if b.bySegment == nil {
		b.bySegment = map[uint64]builtBy{}
	}
	b.bySegment[shortHash(segment)] = builtBy{uint32(b.ids.Number(by.Station)), uint32(min(by.Rows, math.MaxInt32))}
}

func (b *builders) Builder(segment chunk.Hash) (assembler.Builder, bool) {
	by, ok := b.bySegment[shortHash(segment)]
	if !ok {
		return assembler.Builder{}, false
	}
	return assembler.Builder{Station: b.ids.ID(int(by.station)), Rows: int(by.rows)}, true
}

// forgetBuilders takes an epoch that has ended.
func (b *builders) forgetBuilders(a *assembler.Assembler) {
	for segment := range a.Segments {
		delete(b.bySegment, shortHash(segment))
	}
	if len(b.bySegment) == 0 {
		*b = builders{} // a map never shrinks
	}
}
