package record_test

import (
	"encoding/hex"
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/knownbug"
)

func hiding(n byte) record.Commit { return record.Commit{Dot: by(n).Dot, Exact: true, Hides: true} }

// These bytes are hashed into roots and commits, and docs/format.md explains them.
func TestNamesOfRowsAreFrozen(t *testing.T) {
	const d1, d2 = "0201000000000000000000000001", "0402000000000000000000000001"
	const name1, x1, y2 = "c6c701", "ff01780231", "ff01790232"
	first := must(record.Apply(nil, nil, importOf(t, `,"x":1`), hiding(1), always))
	patch := must(mustEdit(t, `{"op":"patch","id":"a","set":{"y":2}}`).Naming(first, nil))
	patched := must(record.Apply(nil, first, patch, hiding(2), always))
	revived := must(record.Apply(nil, patched, record.NewWithdraw(patch.ID, by(1).Dot), hiding(3), func(d record.Dot) bool { return d.Time == 1 }))
	kept, _ := revived.Keeping(patch.ID)
	for name, c := range map[string]struct {
		got  []byte
		want string
	}{
		"row":     {first, "3c" + d1 + "17" + x1},
		"scope":   {dataOf(patch), "10" + name1},
		"patched": {patched, "a001" + d1 + "180d04ff017900" + "01" + d2 + "06" + "020101" + x1 + y2},
		"share":   {must(patched.Shares())[1].AppendValue(nil), "1e09" + name1 + "00" + y2},
		"kept":    {dataOf(kept), "0604" + "10" + name1 + "0101" + "6100" + "3e10" + name1 + "7e241b" + "0f04ff017900" + d1 + "00"},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("%s is\n%s, want\n%s", name, got, c.want)
		}
	}
}

func TestNamesTakeNoRoomInAPlainRecord(t *testing.T) {
	for _, row := range []record.Edit{mustEdit(t, fish), importOf(t, `,"x":1`)} {
		named, plain := must(record.Apply(nil, nil, row, hiding(1), always)), must(record.Apply(nil, nil, row, exactly(1), always))
		for n := range byte(4) {
			if len(named) != len(plain) {
				t.Errorf("after %d patches of a %v the state has %d bytes, and without names %d", n, row.Op, len(named), len(plain))
			}
			patch := mustEdit(t, fmt.Sprintf(`{"op":"patch","id":"a","set":{"y%d":2}}`, n%3))
			named = must(record.Apply(nil, named, must(patch.Naming(named, nil)), hiding(2+n), always))
			plain = must(record.Apply(nil, plain, patch, exactly(2+n), always))
		}
	}
}

// A query at sea counts on this, for a base of any commits at all.
func TestARowThatIsTakenBackLeavesAnyRecordAsItWas(t *testing.T) {
	row, patch := importOf(t, `,"x":7,"z":7`), mustEdit(t, `{"op":"patch","id":"a","set":{"x":8,"Y":8}}`)
	next := func(s record.State, e record.Edit, n byte) record.State {
		return must(record.Apply(nil, s, e, hiding(100+n), always))
	}
	for seed := range uint64(20 * *histories) {
		w := newWorld(seed)
		for range 1 + seed%8 {
			w.add(w.Rand.IntN(10) < 3)
		}
		base := w.build(w.all(), 0)
		imported, origins := next(base, row, 1), []record.Dot{by(101).Dot, by(102).Dot}
		if withdrawn := next(imported, record.NewWithdraw(row.ID, origins[0]), 3); describe(withdrawn) != describe(base) || withdrawn.Live() != base.Live() {
			t.Fatalf("seed %d: the record was %s, and after a withdraw it is %s", seed, describe(base), describe(withdrawn))
		}
		patched := next(imported, must(patch.Within(record.ScopeOf(origins[0])).Naming(next(nil, row, 1), nil)), 2)
		deleted := next(patched, record.Edit{Op: record.Delete}.Within(record.Scope{Origins: origins, Undoes: true}), 3)
		if got, want := deleted.AppendJSON(nil, nil), base.AppendJSON(nil, nil); string(got) != string(want) || deleted.Live() != base.Live() {
			t.Fatalf("seed %d: the record was %s, and after a delete it is %s", seed, want, got)
		}
	}
}

// Commits keep their meaning. See journal/rows-that-hide.md.
func TestKnownBugARowOfAnEarlierBuildLeavesATrace(t *testing.T) {
	knownbug.Expect(t, "the record was", func(t *testing.T) {
		base := must(record.Apply(nil, nil, mustEdit(t, put("")), old(by(1).Dot), always))
		imported := must(record.Apply(nil, base, importOf(t, `,"x":1`), exactly(2), always))
		if left := must(record.Apply(nil, imported, record.NewWithdraw([]byte("a"), by(2).Dot), hiding(3), always)); describe(left) != describe(base) {
			t.Errorf("the record was %s, and is %s", describe(base), describe(left))
		}
	})
}
