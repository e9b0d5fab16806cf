package homes

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/store/prolly"
)

func TestSplitsOf(t *testing.T) {
	sizes := map[rune]uint64{'a': 1000, 'm': 9000}
	// A task is the letter of its anchor, and those of its old segments.
	for _, c := range []struct {
		name, tasks string
		rows        int
		want        string
	}{
		{"no new anchor", "aa mm", 10, ""},
		{"a few edits, largest first", "aa ba mm nm", 10, "nm ba"},
		{"a first load", "b c", 1000, "b c"},
		{"a survey", "aa ba ca da ea", 1000, "ea b c d"},
		{"an anchor goes", "aam", 10, ""},
		{"an anchor comes just before one that goes", "aa lam", 10, "lm"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var tasks []prolly.Task
			for word := range strings.FieldsSeq(c.tasks) {
				task := prolly.Task{Span: prolly.Span{Lo: []byte{'_', word[0]}, Hi: []byte{'_', word[0] + 1}}}
				for _, old := range word[1:] {
					span := prolly.Span{Lo: []byte{'_', byte(old)}, Hi: []byte{'_', byte(old) + 'm' - 'a'}}
					task.Old = append(task.Old, prolly.Subtree{Anchor: span.Lo, Span: span, Count: sizes[old]})
				}
				tasks = append(tasks, task)
			}
			var got []string
			for _, s := range SplitsOf(new(prolly.ListTasks(tasks...)), func(int) int { return c.rows }) {
				got = append(got, strings.ReplaceAll(fmt.Sprintf("%s%s", s.Anchor, s.Parent), "_", ""))
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("the splits are %v, and not %s", got, c.want)
			}
		})
	}
}
