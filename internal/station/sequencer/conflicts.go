package sequencer

import (
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// noteCounted marks the calls whose commits are all new to an epoch's base. Others may have met conflicts in epochs that are over.
func noteCounted(calls []*call, plan history.Plan) {
	whole := map[chunk.Hash]bool{}
	for _, p := range plan.Parts {
		whole[p.Hash] = p.From == p.First && p.To == p.Last
	}
	for _, c := range calls {
		c.counted = !slices.ContainsFunc(c.Runs, func(r history.Info) bool { return !whole[r.Hash] })
	}
}

// noteConflicts tells all calls that wait for a vote of the conflicts to which their writers are party,
// in an epoch that has reached the tip.
func (s *Sequencer) noteConflicts(f *flight) {
	byWriter := map[record.Writer]settle.Conflicts{}
	for _, found := range f.assembler.Conflicts() {
		byWriter[found.Writer] = found
	}
	if len(byWriter) == 0 {
		return
	}
	for _, c := range slices.Concat(s.due, s.voters) {
		told := map[record.Writer]bool{}
		for _, r := range c.Runs {
			if found, ok := byWriter[r.Writer]; ok && !told[r.Writer] {
				told[r.Writer] = true
				c.conflicts.Add(settle.Outcome{Conflicts: []settle.Conflicts{found}})
			}
		}
		settle.TrimIDs(c.conflicts.Conflicts, nil)
	}
}
