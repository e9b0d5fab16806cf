package assembler

import (
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// earnedPart is one over the part of its weight that a finished share adds to the budget.
const earnedPart = 10

// A Budget pays for all the work that one lead has done again, in all its epochs. A loss that is certain is paid for
// whatever is left. But while the budget is in debt, only one station in each stallTimeout loses work for being late.
// So lateness can't feed itself. The zero value is empty. See journal/one-budget.md.
type Budget struct {
	rows     int
	blamed   member.ID // last
	blamedAt epoch.Time
}

// Earn takes one of so many first shares of a stage. No more is saved up than that stage would earn.
func (b *Budget) Earn(weight, shares int) {
	b.rows = max(b.rows, min(b.rows+weight/earnedPart, weight*shares/earnedPart))
}

// Spend takes work that is given out again.
func (b *Budget) Spend(weight int) { b.rows -= weight }

// InDebt reports whether more has been done again than was earned.
func (b *Budget) InDebt() bool { return b.rows < 0 }

// Blame reports whether a station that may only be late can have its work taken. If so, that goes for all epochs at that moment.
func (b *Budget) Blame(now epoch.Time, id member.ID) bool {
	if b.InDebt() && now-b.blamedAt < stallTimeout && (id != b.blamed || now != b.blamedAt) {
		return false
	}
	b.blamed, b.blamedAt = id, now
	return true
}
