package member

import (
	"encoding/binary"
	"time"

	"tidewater/internal/base/op"
)

const (
	// MinCopies and MaxCopies bound the number of custodians of a segment or a run, given so many stations.
	MinCopies = 3
	MaxCopies = 4
	// CopiesBySize is the setting for three copies in a small fleet, and four in one of FourCopiesFrom stations or more.
	CopiesBySize = 0
	// FourCopiesFrom is the smallest fleet of which a tenth can be a whole group of three. See journal/four-copies.md.
	FourCopiesFrom = 30
)

// CopiesFor returns the number of copies that a setting means in a fleet of some size.
func CopiesFor(setting, stations int) int {
	switch {
	case setting != CopiesBySize:
		return setting
	case stations >= FourCopiesFrom:
		return MaxCopies
	}
	return MinCopies
}

func isCopiesSetting(n int) bool { return n == CopiesBySize || n >= MinCopies && n <= MaxCopies }

// Copies returns the number of custodians of each segment and run, if there are so many stations.
func (r *Roster) Copies() int { return r.placement.copies }

// copiesSetting returns the atlas's setting, and whether it has been set since the atlas was made.
// One that has none keeps three copies at any size, so that no upgrade moves its data or fills its disks.
func (r *Roster) copiesSetting() (setting int, changed bool) {
	if s := r.statements[slot{kind: kindCopies}]; s != nil {
		return s.copies, s.version > 0
	}
	return MinCopies, false
}

// WithCopies sets the number of copies. The latest setting stands. That of a new atlas has the zero time.
func (r *Roster) WithCopies(i *Identity, setting int, now time.Time) (*Roster, error) {
	if !isCopiesSetting(setting) {
		return nil, op.BadInput("an atlas keeps %d or %d copies, not %d", MinCopies, MaxCopies, setting)
	}
	key, err := i.needAtlasKey("set the number of copies")
	if err != nil {
		return nil, err
	}
	version := versionAfter(r.statements[slot{kind: kindCopies}], now)
	return r.state(signStatement(i.atlas, key, kindCopies, binary.AppendUvarint([]byte{byte(setting)}, version)))
}
