package history

import (
	"slices"
	"strings"
	"sync"

	"tidewater/internal/store/chunk"
)

// A Stamp is the place of a root in a line of roots, each of which truly holds the one before.
type Stamp struct {
	_       struct{} `cbor:",toarray"`
	Line, N uint64
}

// An AncestrySummary is stations' word on which roots one root holds. It only ever saves
// looking at runs, so any of it may be lost.
type AncestrySummary struct {
	_     struct{} `cbor:",toarray"`
	Own   Stamp    // zero until the root is published
	Holds []Stamp  // the last root that it holds of each line, newest line first
}

const (
	maxLines                = 8
	recentAncestrySummaries = 1024
)

func (p AncestrySummary) holds(s Stamp) bool {
	return s.N > 0 && slices.ContainsFunc(p.Holds, func(h Stamp) bool { return h.Line == s.Line && h.N >= s.N })
}

func (p AncestrySummary) with(stamps []Stamp) AncestrySummary {
	p.Holds = slices.Clone(p.Holds)
	for _, s := range stamps {
		if i := slices.IndexFunc(p.Holds, func(h Stamp) bool { return h.Line == s.Line }); i >= 0 {
			p.Holds[i].N = max(p.Holds[i].N, s.N)
		} else if len(p.Holds) < maxLines {
			p.Holds = append(p.Holds, s)
		}
	}
	return p
}

// AncestrySummaries is what one peer knows of them. It is safe for concurrent use.
type AncestrySummaries struct {
	store *chunk.Store

	mu         sync.Mutex
	young, old map[chunk.Hash]AncestrySummary
}

// Of returns the ancestry summary of a root, which may be empty.
func (ps *AncestrySummaries) Of(root chunk.Hash) AncestrySummary {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.get(root)
}

func (ps *AncestrySummaries) get(root chunk.Hash) AncestrySummary {
	p, ok := ps.young[root]
	if !ok {
		p, ok = ps.old[root]
	}
	if !ok {
		p, _, _ = ReadMeta[AncestrySummary](ps.store, ancestrySummaryPrefix+root.String())
	}
	return p
}

// Add takes in what a root's seal says.
func (ps *AncestrySummaries) Add(root chunk.Hash, told AncestrySummary) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.add(root, told)
}

func (ps *AncestrySummaries) add(root chunk.Hash, told AncestrySummary) AncestrySummary {
	known := ps.get(root)
	p := AncestrySummary{Own: known.Own}.with(told.Holds).with(known.Holds)
	if p.Own.N == 0 {
		p.Own = told.Own
	}
	if ps.young == nil || len(ps.young) >= recentAncestrySummaries {
		ps.young, ps.old = map[chunk.Hash]AncestrySummary{}, ps.young
	}
	ps.young[root] = p
	return p
}

// Inherit notes that root truly holds all of base.
func (ps *AncestrySummaries) Inherit(root, base chunk.Hash) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if from := ps.get(base); len(from.Holds) > 0 {
		ps.add(root, AncestrySummary{Holds: ps.get(root).with(from.Holds).Holds})
	}
}

// Save has b keep a root's ancestry summary on disk.
func (ps *AncestrySummaries) Save(b *chunk.Batch, root chunk.Hash) {
	if p := ps.Of(root); len(p.Holds) > 0 {
		b.Set(ancestrySummaryPrefix+root.String(), Marshal(p))
	}
}

// TakeNote takes in a note of another copy of this peer's folder, if that is a summary, and has b keep it.
func (ps *AncestrySummaries) TakeNote(b *chunk.Batch, key string, note []byte) {
	name, isSummary := strings.CutPrefix(key, ancestrySummaryPrefix)
	var told AncestrySummary
	if root, err := chunk.ParseHash(name); isSummary && err == nil && Unmarshal(note, &told) == nil {
		ps.Add(root, told)
		ps.Save(b, root)
	}
}

// Prove reports whether root is known to hold all of other.
func (ps *AncestrySummaries) Prove(root, other chunk.Hash) bool {
	return root == other || ps.Of(root).holds(ps.Of(other).Own)
}
