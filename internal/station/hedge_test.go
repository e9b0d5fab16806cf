package station

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAShareFarBehindMostOthersIsLate(t *testing.T) {
	began := time.Now()
	shares := func(finished int, waitingWeights ...int) (all []*share) {
		for range finished {
			all = append(all, &share{began: began, took: 10 * time.Second, weight: 100, report: &buildReport{}})
		}
		for _, w := range waitingWeights {
			all = append(all, &share{began: began, weight: w})
		}
		return all
	}
	for _, c := range []struct {
		name   string
		shares []*share
		at     time.Duration
		due    int
		next   time.Duration
	}{
		{"not yet", shares(6, 100), 14 * time.Second, 0, 15 * time.Second},
		{"far behind", shares(6, 100, 10), 15 * time.Second, 2, 0},
		{"one has twice the work", shares(6, 100, 200), 15 * time.Second, 1, 28 * time.Second},
		{"the fleet is slow", shares(5, 100, 100), time.Hour, 0, 0},
	} {
		due, next := late(c.shares, (*share).hasRows, began.Add(c.at))
		if len(due) != c.due || next.IsZero() != (c.next == 0) || c.next > 0 && next.Sub(began) != c.next {
			t.Errorf("%s: %d are due, and the next after %v", c.name, len(due), next.Sub(began))
		}
	}
}

// Whatever the order of the reports, each task's rows and conflicts are counted once.
func TestOneSideOfAHedgeCounts(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}, {2, 1}, {0}} {
		st := &stage{done: (*share).hasRows}
		st.tasks = slices.Grow(st.tasks, 2)[:2]
		slow := &share{stage: st, tasks: []int{0, 1}, cancel: func() {}}
		slow.hedges = []*share{{stage: st, tasks: []int{0}, hedged: slow, cancel: func() {}}, {stage: st, tasks: []int{1}, hedged: slow, cancel: func() {}}}
		st.shares = append([]*share{slow}, slow.hedges...)
		for _, i := range order {
			if sh := st.shares[i]; sh.alive() {
				sh.report = &buildReport{}
				sh.callOffRivals()
			}
		}
		if counts := st.counts((*share).hasRows); !slices.Equal(counts, []int{1, 1}) {
			t.Errorf("after reports from %v, the tasks count %v times", order, counts)
		}
	}
}
