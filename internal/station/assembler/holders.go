package assembler

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Holders returns the stations that have a key's segment during a rebalance: those of its custodians that had it by
// the earlier roster, or have fetched their shares since. The earlier roster is nil if it is not known.
func Holders(key []byte, earlier, present epoch.Roster, up, filled func(member.ID) bool) []member.ID {
	var had []member.ID
	if earlier != nil {
		had = custodiansIn(earlier, key)
	}
	holders := slices.DeleteFunc(custodiansIn(present, key), func(id member.ID) bool {
		return !up(id) || !filled(id) && !slices.Contains(had, id)
	})
	if len(holders) == 0 { // the key has moved to another group
		return had
	}
	return holders
}

func custodiansIn(roster epoch.Roster, key []byte) []member.ID {
	ids := make([]member.ID, 0, roster.Copies())
	for id := range roster.Order(key) {
		if ids = append(ids, id); len(ids) == cap(ids) {
			break
		}
	}
	return ids
}
