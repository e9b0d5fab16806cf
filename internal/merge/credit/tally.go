package credit

import "tidewater/internal/model/record"

// A Tally counts records by the commits that wrote them.
type Tally map[record.Writer]map[Written]int64

// Written is the values of one of a writer's commits. Those that it has restored are told apart by where they are from.
type Written struct {
	Seq    uint64
	origin source
}

// Add counts one record.
func (t Tally) Add(s record.State) { s.CreditsByOrigin(t.add) }

// AddDot counts one record for one commit.
func (t Tally) AddDot(d record.Dot) { t.add(d, record.Dot{}) }

func (t Tally) add(d, origin record.Dot) {
	if t[d.Writer] == nil {
		t[d.Writer] = map[Written]int64{}
	}
	t[d.Writer][Written{d.Seq, source{origin.Writer, origin.Seq}}]++
}

// counts has records by writer and number.
type counts map[record.Writer]map[uint64]int64

func (c counts) add(s source, records int64) {
	if c[s.Writer] == nil {
		c[s.Writer] = map[uint64]int64{}
	}
	c[s.Writer][s.Seq] += records
}

// byCommit returns the records of each commit, and how many of those it has restored from each origin.
func (t Tally) byCommit() (all counts, origins map[source]map[source]int64) {
	all, origins = counts{}, map[source]map[source]int64{}
	for w, commits := range t {
		for c, records := range commits {
			at := source{w, c.Seq}
			if all.add(at, records); c.origin == (source{}) {
				continue
			} else if origins[at] == nil {
				origins[at] = map[source]int64{}
			}
			origins[at][c.origin] += records
		}
	}
	return all, origins
}
