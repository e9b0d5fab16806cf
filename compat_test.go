package tidewater_test

import (
	"reflect"
	"strings"
	"testing"

	"tidewater"
	"tidewater/test/harness"
)

// What a program may rely on to keep compiling.
func TestAPI(t *testing.T) {
	t.Run("DB gains no method", func(t *testing.T) {
		const want = "Close Collect Commit Conflicts Diff ExplainConflicts Get History Import Invite Keep Log Measure Members " +
			"Merge Name Pending Query Release Repair Resolve Retire Revert Revoke ShareTag Status Sync Tag UnshareTag Untag " +
			"Verify Writers"
		var names []string
		for m := range reflect.TypeFor[tidewater.DB]().Methods() {
			names = append(names, m.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("DB has %s; add new methods to FullDB", got)
		}
	})
	t.Run("options are comparable", func(t *testing.T) {
		for _, o := range []any{
			tidewater.Options{}, tidewater.ServeOptions{}, tidewater.CommitOptions{}, tidewater.ImportOptions{},
			tidewater.RevertOptions{}, tidewater.SyncOptions{}, tidewater.VerifyOptions{},
		} {
			if !reflect.TypeOf(o).Comparable() {
				t.Errorf("%T can't be compared with ==", o)
			}
		}
	})
	t.Run("deprecated names still import", func(t *testing.T) {
		p := harness.Must(tidewater.Init(t.TempDir(), 0, tidewater.Options{}))
		defer p.Close()
		lines := tidewater.ShortPrefix + `"occurrenceID":"a"}` + "\n" +
			tidewater.RepeatPrefix + tidewater.ShortPrefix[1:] + `"occurrenceID":"a#2"}`
		o := tidewater.ImportOptions{NamedAfter: tidewater.FileName{Sheet: "Hauls", Chosen: true}}
		if r, err := p.Import(t.Context(), strings.NewReader(lines), o); err != nil || r.New != 2 {
			t.Errorf("got %+v, %v; want two new records", r, err)
		}
	})
}
