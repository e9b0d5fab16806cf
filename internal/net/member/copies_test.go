package member

import (
	"slices"
	"testing"
	"time"
)

func fourSites(n int) []int { return []int{n / 4, (n + 1) / 4, (n + 2) / 4, (n + 3) / 4} }

func TestCopies_Setting(t *testing.T) {
	for _, c := range []struct{ stations, setting, want int }{
		{29, CopiesBySize, 3}, {30, CopiesBySize, 4}, {250, 3, 3}, {5, 4, 4}, {2, 4, 2},
	} {
		if got := withCopies(shore(c.stations), c.setting).Custodians(nil); len(got) != c.want {
			t.Errorf("%+v: the custodians are %v", c, got)
		}
	}
	if got := shore(250).Copies(); got != 3 {
		t.Errorf("an atlas with no setting has %d copies", got)
	}
}

func TestCopies_LatestSettingStands(t *testing.T) {
	founder, now := must(Create(t.TempDir(), 14)), time.Now()
	first := must(NewRoster(founder.Atlas()).WithCopies(founder, CopiesBySize, time.Time{}))
	three := must(first.WithCopies(founder, 3, now))
	for name, four := range map[string]*Roster{
		"by a slow clock":      must(three.WithCopies(founder, 4, now.Add(-time.Hour))),
		"in a restored folder": must(first.WithCopies(founder, 4, now.Add(time.Hour))),
	} {
		if must(three.MergeEncoded(four.Encode())).Copies() != 4 || must(four.MergeEncoded(three.Encode())).Copies() != 4 {
			t.Errorf("a setting made %s has lost to an earlier one", name)
		}
	}
	if _, err := first.WithCopies(founder, 2, now); err == nil {
		t.Error("two copies were accepted")
	}
}

// The sum over all groups bounds the chance that any is down.
func TestCopies_ATenthDownSeldomTakesAGroup(t *testing.T) {
	for n := 4; n <= 300; n++ {
		r := withCopies(shore(fourSites(n)...), CopiesBySize)
		chance := float64(len(r.placement.groups()))
		for k := range r.Copies() {
			chance *= float64(n/10-k) / float64(n-k)
		}
		if chance > 0.01 {
			t.Errorf("%d stations: %.2f%%", n, 100*chance)
		}
	}
}

func TestCopies_TheFourthMovesNoOther(t *testing.T) {
	for _, sizes := range [][]int{{4}, {30}, {29, 1}, {15, 15}, {10, 10, 10}, {10, 10, 9, 1}, fourSites(96)} {
		three := shore(sizes...)
		four, load := withCopies(three, 4), make([]int, len(three.active))
		for g, group := range four.placement.groups() {
			if len(group) != 4 || !slices.Equal(group[:3], three.placement.groups()[g]) || slices.Contains(group[:3], group[3]) {
				t.Fatalf("sites %v: group %v has become %v", sizes, three.placement.groups()[g], group)
			}
			for _, i := range group {
				load[i]++
			}
		}
		// One of only two sites must have a copy of everything, however small it is.
		if mean := 4 * minGroups / len(load); slices.Max(load) > mean+2 && !slices.Equal(sizes, []int{29, 1}) {
			t.Errorf("sites %v: a station is in %d groups, and the mean is %d", sizes, slices.Max(load), mean)
		}
	}
}

// Readers ask two stand-ins, so they find a key before its new group has fetched it.
func TestCopies_AKeyIsStillFoundAfterAChange(t *testing.T) {
	three, four := withCopies(shore(fourSites(250)...), 3), withCopies(shore(fourSites(250)...), 4)
	for before, after := range map[*Roster]*Roster{three: four, four: three} {
		for i := range 2000 {
			old := before.Custodians(segmentKey(i))
			if !slices.ContainsFunc(after.Rank(segmentKey(i))[:after.Copies()+2], func(id ID) bool { return slices.Contains(old, id) }) {
				t.Fatalf("with %d copies, key %d is on none of the likely holders", after.Copies(), i)
			}
		}
	}
}
