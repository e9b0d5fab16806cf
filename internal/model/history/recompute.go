package history

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A wrong root has the same log as the right one, and passes its fault on to
// every root that is built on it. The way out is a commit without edits, a
// recompute request, and one rule: it is never applied to the trees of a root
// that lacks it. Whoever settles it starts from the empty root, with all commits.
//
// So a root that holds the request owes nothing to any tree made before it. As
// it holds one commit more than the wrong root, it replaces that one everywhere, in the
// ordinary way. And it is still just the root of its set of commits.

// recomputeDay starts the writer of a recompute request, so that a log shows which it holds.
const recomputeDay = 0xffff

// NewRecomputeNonce draws the nonce of a recompute request.
func NewRecomputeNonce() Nonce {
	n := NewNonce(time.Time{})
	binary.BigEndian.PutUint16(n[:], recomputeDay)
	return n
}

// Recomputes reports whether w's commits are recompute requests.
func Recomputes(w record.Writer) bool { return binary.BigEndian.Uint16(w[:]) == recomputeDay }

// Recomputes reports whether the plan brings a recompute request.
func (p Plan) Recomputes() bool {
	return slices.ContainsFunc(p.Parts, func(part Part) bool { return Recomputes(part.Writer) })
}

// RecomputedApart reports whether each of two roots holds a recompute request that the other lacks.
func RecomputedApart(ctx context.Context, src chunk.Source, a, b Root) (onlyA, onlyB bool, err error) {
	err = DiffLogs(ctx, src, a, b, func(inA, inB Tip) error {
		if Recomputes(inA.Writer) {
			onlyA, onlyB = onlyA || inA.Seq > inB.Seq, onlyB || inB.Seq > inA.Seq
		}
		return nil
	})
	return onlyA, onlyB, err
}
