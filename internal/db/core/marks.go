package core

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// markOdds is how many writers there are for each that has a given member's mark by chance.
const markOdds = 1 << 14

// MarkedNonce follows the day in a marked writer's nonce. That tells it from another of the member's writers that has
// the mark by chance.
const MarkedNonce = "im"

// HasMark reports whether w may be one of an author's marked writers. [IsMarked] tells for sure.
func HasMark(w record.Writer, author [32]byte) bool {
	return xxh3.HashSeed(w[:], binary.BigEndian.Uint64(author[:]))%markOdds == 0
}

// IsMarked reports whether a run's writer was drawn to have its author's mark.
func IsMarked(run *history.Run) bool {
	return HasMark(run.Writer(), run.Author) && bytes.HasPrefix(run.Nonce[2:], []byte(MarkedNonce))
}
