package settle

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

func TestTheIDsOfConflictsAreBoundedOverAllWriters(t *testing.T) {
	ids := slices.Repeat([]string{strings.Repeat("x", 1000)}, MaxConflictIDs)
	conflicts := make([]Conflicts, 900)
	for i := range conflicts {
		conflicts[i] = Conflicts{Writer: record.Writer{byte(i >> 8), byte(i)}, Count: MaxConflictIDs, IDs: ids}
	}
	last := &conflicts[len(conflicts)-1]
	TrimIDs(conflicts, []history.Part{{Info: history.Info{Writer: last.Writer}}})
	listed := 0
	for _, c := range conflicts {
		if listed += len(c.IDs); c.Count != MaxConflictIDs {
			t.Fatalf("a count has become %d", c.Count)
		}
	}
	if 1000*listed > maxIDBytes || len(last.IDs) != MaxConflictIDs {
		t.Errorf("%d ids are left, %d of them for the writer that is waiting", listed, len(last.IDs))
	}
}
