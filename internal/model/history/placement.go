package history

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/model/record"
)

// A writer's small runs share their custodians, so that one request finds any stretch of them. A large run
// has custodians of its own, or a member that imports everything would fill three stations. It is always
// one commit, whose number picks them. So a commit has two possible places, and both follow from its number.

// largeRun is the number of edits from which a run of one commit is placed by itself.
const largeRun = 4096

// Key returns the key whose custodians keep the run.
func (i Info) Key() []byte {
	if i.First == i.Last && i.Edits >= largeRun {
		return LargeRunKey(i.Writer, i.First)
	}
	return i.Writer[:]
}

// Key returns the key whose custodians keep the run.
func (r *Run) Key() []byte {
	return Info{Writer: r.Writer(), First: r.First, Last: r.Last(), Edits: r.Commits[0].Edits}.Key()
}

// LargeRunKey returns the key of a commit, if that is a large run.
func LargeRunKey(w record.Writer, seq uint64) []byte { return binary.BigEndian.AppendUint64(w[:], seq) }

// Missing yields the numbers in a stretch that none of the runs has. They must be its writer's, in order.
func (s Stretch) Missing(runs []Info) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seq, rest := s.From, runs; seq <= s.To; {
			if len(rest) > 0 && rest[0].First <= seq {
				seq, rest = max(seq, rest[0].Last+1), rest[1:]
			} else if !yield(seq) || seq == s.To {
				return
			} else {
				seq++
			}
		}
	}
}
