package history

import (
	"context"
	"encoding/binary"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// taxaDay is the day of each writer that commits a classification. So a root's log, which a boat has aboard, says
// whether there may be one. Otherwise every port call would have to fetch the nodes which prove that there is none.
const taxaDay = recomputeDay - 1

// NewTaxaNonce returns the nonce of a new writer of a classification.
func NewTaxaNonce() Nonce {
	n := NewNonce(time.Time{})
	binary.BigEndian.PutUint16(n[:], taxaDay)
	return n
}

// WritesTaxa reports whether w's commits may have a classification.
func WritesTaxa(w record.Writer) bool { return binary.BigEndian.Uint16(w[:]) == taxaDay }

// MayHaveTaxa reports whether the root holds a commit of such a writer.
func (r Root) MayHaveTaxa(ctx context.Context, src chunk.Source) (found bool, err error) {
	day := prolly.Span{Lo: binary.BigEndian.AppendUint16(nil, taxaDay), Hi: binary.BigEndian.AppendUint16(nil, taxaDay+1)}
	err = prolly.Walk(ctx, src, Tree(r.Log), prolly.Spans{day}, nil, func(_ prolly.Subtree, n *prolly.Node) error {
		if i, _ := n.Search(day.Lo); n.Kind() == prolly.Leaf && i < n.Len() && day.Contains(n.Key(i)) {
			found = true
		}
		return nil
	})
	return found, err
}
