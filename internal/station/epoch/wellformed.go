package epoch

import (
	"slices"

	"tidewater/internal/model/history"
)

// MaxDiskText bounds what a station says of its disk, as that is passed on in pings.
const MaxDiskText = 1 << 10

// MaxMisses bounds a station's list of those that it can't reach, which the sequencer goes through at each tick.
const MaxMisses = 1 << 10

// MaxLacked bounds a job's list of the old segments that it has not found.
const MaxLacked = 64

// WellFormed reports whether a message from another station is safe to give to a machine.
func (m Up) WellFormed() bool {
	return m.Hello.wellFormed() && (m.Disk == nil || len(*m.Disk) <= MaxDiskText) && (m.Offer == nil || m.Offer.wellFormed()) &&
		(m.Pulse == nil || len(m.Pulse.Backlogs) <= MaxBacklogs) && (m.Report == nil || len(m.Report.Lacked) <= MaxLacked) &&
		(m.Misses == nil || len(*m.Misses) <= MaxMisses) && (m.Replay == nil || m.Replay.Base.Valid() && m.Replay.Root.Valid())
}

// WellFormed reports whether a message from another station is safe to give to a machine.
func (m Down) WellFormed() bool {
	return m.Backup.wellFormed() && m.Uncopied.wellFormed() && m.Order.wellFormed() && m.Assignment.wellFormed()
}

func wellFormed(runs []history.Info) bool {
	return !slices.ContainsFunc(runs, func(r history.Info) bool { return !r.WellFormed() })
}

func (o Offer) wellFormed() bool { return wellFormed(o.Runs) }

func (h *Hello) wellFormed() bool {
	return h == nil || len(h.Disk) <= MaxDiskText && len(h.Misses) <= MaxMisses && h.Backup.wellFormed() && len(h.Uncopied) <= MaxUncopied &&
		!slices.ContainsFunc(h.Uncopied, func(u Uncopied) bool { return !u.wellFormed() })
}

func (u *Uncopied) wellFormed() bool {
	return u == nil || u.Base.Valid() && !slices.ContainsFunc(u.Offers, func(o Offer) bool { return !o.wellFormed() })
}

func (a *Assignment) wellFormed() bool {
	return a == nil || a.Base.Valid() && (a.Holding == nil || a.Holding.Valid()) &&
		!slices.ContainsFunc(a.Offers, func(o Offer) bool { return !o.wellFormed() })
}

func (b *Backup) wellFormed() bool {
	return b == nil || !slices.ContainsFunc(b.Epochs, func(batch Batch) bool {
		return batch.Holding != nil && !batch.Holding.Valid() ||
			slices.ContainsFunc(slices.Concat(batch.Offers, batch.Carried), func(o Offer) bool { return !o.wellFormed() })
	})
}

func (o *Order) wellFormed() bool {
	return o == nil || o.Stage <= Indexes && wellFormed(o.Runs) && (o.Stage != Documents || o.Commits != nil && o.Commits.Plan.WellFormed())
}
