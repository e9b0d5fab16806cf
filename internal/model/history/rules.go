package history

import (
	"context"
	"encoding/binary"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// rulesDay is the day of each writer that commits an atlas's rules. So a root's log, which a boat has aboard, lists them.
const rulesDay = taxaDay - 1

// NewRulesNonce returns the nonce of a new writer of rules.
func NewRulesNonce() Nonce {
	n := NewNonce(time.Time{})
	binary.BigEndian.PutUint16(n[:], rulesDay)
	return n
}

// WritesRules reports whether a writer is such a one.
func WritesRules(w record.Writer) bool { return binary.BigEndian.Uint16(w[:]) == rulesDay }

// RulesWriters lists the writers of a version that may have committed rules. Any member can draw such a writer.
func RulesWriters(ctx context.Context, src chunk.Source, v Version) (writers []record.Writer, err error) {
	day := prolly.Span{Lo: binary.BigEndian.AppendUint16(nil, rulesDay), Hi: binary.BigEndian.AppendUint16(nil, rulesDay+1)}
	add := func(key []byte) {
		if day.Contains(key) && len(key) >= len(record.Writer{}) {
			writers = append(writers, record.Writer(key))
		}
	}
	for _, tip := range v.Tips {
		add(tip.Writer[:])
	}
	for _, base := range v.Bases {
		root, err := LoadRoot(ctx, src, base)
		if err == nil {
			err = prolly.Walk(ctx, src, Tree(root.Log), prolly.Spans{day}, nil, func(_ prolly.Subtree, n *prolly.Node) error {
				for i, _ := n.Search(day.Lo); n.Kind() == prolly.Leaf && i < n.Len(); i++ {
					add(n.Key(i))
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return writers, nil
}
