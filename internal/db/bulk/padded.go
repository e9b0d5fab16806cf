package bulk

import (
	"context"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
	"tidewater/internal/model/spelling"
	"tidewater/internal/store/prolly"
)

// A spreadsheet takes the zeros off all of a column's ids, so it is enough to try the first rows that seem changed.
const triedRows, triedZeros = 100, 12

// checkID refuses a row of an export whose id, such as 7, has lost its zeros and now names another record than 007.
func (s *sheet) checkID(ctx context.Context, e *entry) error {
	if len(s.sides.exports) == 0 || s.triedIDs == triedRows || !spelling.Digits(string(e.id)) {
		return nil
	}
	differing := s.differingFrom(e, e.was)
	if differing == 0 {
		return nil
	}
	s.triedIDs++
	for zeros := range triedZeros {
		id := strings.Repeat("0", zeros+1) + string(e.id)
		// What this peer has exported, it holds. One key at a time is never too large.
		states, _, err := s.sides.exports[s.placeOf(e.root)].snapshot.HeldStates(ctx, prolly.Keys{index.DocKey(nil, []byte(id))})
		if err == nil && states[0].Live() && s.differingFrom(e, states[0]) < differing {
			return op.BadInput("the row of record %q is more like record %q, as if a spreadsheet had taken the zeros off its id, so nothing "+
				"was changed; open the export with occurrenceID as text, or if the id is right, leave out its _root with --map _root=", e.id, id)
		}
	}
	return nil
}

// differingFrom counts the cells of a row that say something else than a record.
func (s *sheet) differingFrom(e *entry, state record.State) (n int) {
	s.eachCell(e, func(field string, c resave.Cell, _ string) {
		if !resave.Same(c.Value, valueIn(state, field)) {
			n++
		}
	})
	return n
}
