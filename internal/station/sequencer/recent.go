package sequencer

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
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
	bytes := o.Rows.InlineBytes()
	for _, run := range o.Runs {
		bytes += run.Size()
	}
	return bytes
}

// isStripped reports whether only an offer's runs have been kept, so that they must be sorted again.
func isStripped(o epoch.Offer) bool { return o.Station.IsZero() }

// noteRecent keeps no more rows than one epoch can take inline.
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

// maxOverheard bounds the bytes of the offers that a standby keeps, beyond those of the epochs that are not yet copied.
const maxOverheard = 4 << 20

// overheard is the latest small offers that this station has seen settled, as the standby. The rebase of an epoch
// that it inherits needs those commits, and would otherwise have them sorted again while all its calls wait.
type overheard struct {
	offers []epoch.Offer // oldest first
	bytes  int
}

// Overhear takes the offers of a small epoch that another sequencer is publishing.
func (s *Sequencer) Overhear(offers []epoch.Offer) {
	h := &s.overheard
	for _, o := range offers {
		h.offers, h.bytes = append(h.offers, o), h.bytes+bytesOf(o)
	}
	for h.bytes > maxOverheard || len(h.offers) > maxCalls {
		h.bytes -= bytesOf(h.offers[0])
		h.offers[0], h.offers = epoch.Offer{}, h.offers[1:]
	}
}

// supply returns the offers that have the rows of some runs inline, and the other runs.
func (h *overheard) supply(unsorted []history.Info) (offers []epoch.Offer, rest []history.Info) {
	wanted := map[chunk.Hash]bool{}
	for _, run := range unsorted {
		wanted[run.Hash] = true
	}
	for _, o := range h.offers {
		if len(o.Runs) == 0 || o.Rows.Held() || slices.ContainsFunc(o.Runs, func(run history.Info) bool { return !wanted[run.Hash] }) {
			continue
		}
		offers = append(offers, o)
		for _, run := range o.Runs {
			delete(wanted, run.Hash)
		}
	}
	return offers, slices.DeleteFunc(unsorted, func(run history.Info) bool { return !wanted[run.Hash] })
}
