package sequencer

import (
	"slices"

	"tidewater/internal/station/epoch"
)

const (
	// Once a rebase would have maxRecentEdits, or its offers take maxRecentBytes, small offers queue with the large ones.
	maxRecentEdits = 4 * smallEdits
	maxRecentBytes = epoch.MaxInline + 16<<20
)

// meantime is the small offers that have reached the tip since the large lane left it.
type meantime struct {
	recent      []epoch.Offer
	recentEdits uint64
	recentBytes int
}

func (m *meantime) rebaseIsLong() bool {
	return m.recentEdits > maxRecentEdits || m.recentBytes > maxRecentBytes
}

func bytesOf(o epoch.Offer) int {
	bytes := o.InlineBytes()
	for _, run := range o.Runs {
		bytes += run.Size()
	}
	return bytes
}

// noteRecent keeps no more chunks than one epoch can take inline. The other runs are read from their custodians.
func (m *meantime) noteRecent(f *flight) {
	for _, o := range f.taken {
		if m.recentBytes+bytesOf(o) > epoch.MaxInline {
			o = epoch.Offer{Runs: o.Runs}
		}
		m.recent, m.recentEdits, m.recentBytes = append(m.recent, o), m.recentEdits+o.Edits(), m.recentBytes+bytesOf(o)
	}
}

// trimRecent forgets the first n recent offers, or all of them if the large lane is empty.
func (s *Sequencer) trimRecent(n int) {
	if len(s.large.flights) == 0 {
		n = len(s.recent)
	}
	for _, o := range s.recent[:n] {
		s.recentEdits, s.recentBytes = s.recentEdits-o.Edits(), s.recentBytes-bytesOf(o)
	}
	s.recent = slices.Clone(s.recent[n:])
	for _, f := range s.large.flights {
		f.upTo -= n
	}
}
