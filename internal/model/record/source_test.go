package record_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

// by returns the first commit of writer n, made at time n. Its dot is 14 bytes long.
func by(n byte) record.Commit {
	return record.Commit{Dot: record.Dot{Time: int64(n), Writer: record.Writer{n}, Seq: 1}}
}

func importOf(t testing.TB, members string) record.Edit {
	e := mustEdit(t, put(members))
	e.Op = record.Import
	return e
}

// These bytes are hashed into roots and commits, and docs/format.md explains them.
func TestSourcesAreFrozen(t *testing.T) {
	const w1, w2 = "010000000000000000000000", "020000000000000000000000"
	const d1, d2, d3 = "02" + w1 + "01", "04" + w2 + "01", "06030000000000000000000000" + "01"
	const x1, x2 = "ff01780231", "ff01780232"
	id, first := []byte("a"), must(record.Apply(nil, nil, mustEdit(t, put(`,"x":1`)), by(1), always))
	imported := must(record.Apply(nil, first, importOf(t, `,"x":2`), by(2), always))
	restore := must(record.Restoration{Shares: must(first.Shares())}.Edit(id))
	copied := record.Commit{Dot: by(3).Dot, Original: by(1).Dot}
	for name, c := range map[string]struct {
		got  []byte
		want string
	}{
		"stamp":     {first, "3c" + d1 + "09" + x1},
		"hider":     {imported, "da01" + d1 + "89" + "0d" + w2 + "01" + "01" + d2 + "11" + "020001" + "00" + x1 + x2},
		"copy":      {must(record.Apply(nil, nil, mustEdit(t, put(`,"x":1`)), copied, always)), "78" + d3 + "29" + d1 + "00" + x1},
		"withdrawn": {must(record.Apply(nil, nil, record.NewWithdraw(id, by(1).Dot), by(2), always)), "79" + d2 + "25" + d1 + "00"},
		"restored": {must(record.Apply(nil, imported, restore, by(3), always)),
			"f801" + d3 + "28" + d1 + "02" + "01" + d3 + "61" + d3 + "01" + "00" + x1},
		"restore":  {dataOf(restore), "0101" + "6100" + "28" + d1 + "00"},
		"withdraw": {dataOf(record.NewWithdraw(id, by(1).Dot)), d1},
		"seen":     {record.NewSeen(id, []byte{0, 0, 1}).Append(nil), "07016108ff015f0941414142"},
		"key": {record.Written(copied, importOf(t, ""))[0].AppendKey(nil),
			"7ffffffffffffffe" + "feffffffffffffffffffffff" + "fffffffffe000000" +
				"7ffffffffffffffc" + "fcffffffffffffffffffffff" + "fffffffffeffffff" + "ffffffff"},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("%s is\n%s, want\n%s", name, got, c.want)
		}
	}
}

var reserved = record.NameOf("_")

func dataOf(e record.Edit) (data []byte) {
	for it := record.Iterate(e.Fields); it.Next(); {
		if bytes.Equal(it.Name, reserved) {
			data, _ = base64.RawStdEncoding.AppendDecode(nil, it.Value.Bytes)
		}
	}
	return data
}

// withData returns an edit with some data and then some fields, which must sort after the reserved one.
func withData(o record.Op, data []byte, fields ...byte) record.Edit {
	text := record.Text{Bytes: base64.RawStdEncoding.AppendEncode(nil, data), Quoted: true}
	return record.Edit{Op: o, ID: []byte("a"), Fields: append(record.AppendField(nil, reserved, text), fields...)}
}

func TestValidate(t *testing.T) {
	const d1, twin, live, x1 = "0201000000000000000000000001", "02010000000000000000000000818080808020", "6100", "ff01780231"
	edit := func(o record.Op, data, fields string) record.Edit {
		return withData(o, must(hex.DecodeString(data)), must(hex.DecodeString(fields))...)
	}
	if err := edit(record.Restore, "0001"+live+"20"+d1+"00", x1).Validate(); err != nil {
		t.Fatalf("the restore that the cases start from: %v", err)
	}
	for name, e := range map[string]record.Edit{
		"unknown_op":              {Op: record.Seen + 1, ID: []byte("a")},
		"seen_with_a_field":       edit(record.Seen, "00", x1),
		"seen_with_a_long_digest": record.NewSeen([]byte("a"), make([]byte, record.MaxDigest+1)),
		"withdraw_of_nothing":     {Op: record.Withdraw, ID: []byte("a")},
		"withdraw_of_a_twin":      edit(record.Withdraw, twin, ""),
		"withdraw_with_a_field":   edit(record.Withdraw, d1, x1),
		"restore_of_nothing":      {Op: record.Restore, ID: []byte("a")},
		"no_mark":                 edit(record.Restore, "0000"+"20"+d1+"00", x1),
		"two_live_marks":          edit(record.Restore, "0000"+live+live, ""),
		"unpinned_live_mark":      edit(record.Restore, "0000"+"2100", ""),
		"mark_with_values":        edit(record.Restore, "0000"+"22"+d1+"00", x1),
		"summary_mark":            edit(record.Restore, "0001"+live+"23"+d1+"00", x1),
		"both_stamps":             edit(record.Restore, "0101"+live+"38"+d1+"00", x1),
		"unnamed_stamp":           edit(record.Restore, "0001"+live+"28"+d1+"00", x1),
		"unnamed_field":           edit(record.Restore, "0001"+live+"20"+d1+"00"+"20"+d1+"05ff01790231", x1),
		"origin_with_a_twin":      edit(record.Restore, "0001"+live+"20"+twin+"00", x1),
		"no_hiders":               edit(record.Restore, "0001"+live+"a000"+d1+"00", x1),
		"one_hider_twice":         edit(record.Restore, "0001"+live+"a01a"+d1[2:]+d1[2:]+d1+"00", x1),
		"empty_share":             edit(record.Restore, "0000"+live+"20"+d1+"00", ""),
		"value_that_is_no_JSON":   edit(record.Restore, "0001"+live+"20"+d1+"00", "ff01780278"),
		"reserved_name":           edit(record.Restore, "0000"+live, "ff025f7800"),
		"too_large":               withData(record.Restore, make([]byte, record.MaxRestore)),
	} {
		if err := e.Validate(); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A state of any shape that is stored whole must fit in a restore.
func TestRestore(t *testing.T) {
	var state record.State
	for n := range byte(4) {
		state = must(record.Apply(nil, state, mustEdit(t, put(`,"x":"`+strings.Repeat("x", record.MaxSize-100)+`"`)), by(n), never))
	}
	e, err := record.Restoration{Shares: must(state.Shares())}.Edit([]byte("a"))
	if err != nil || e.Validate() != nil || e.TooLarge() != nil {
		t.Fatalf("a restore of %d bytes takes %d: %v", len(state), len(e.Fields), err)
	}
	if back := must(record.Apply(nil, nil, e, by(9), always)); len(back.Values()[1].Values) != 4 {
		t.Errorf("it brings back %d values", len(back.Values()[1].Values))
	}
}

func TestHiders(t *testing.T) {
	const writers = record.MaxHiders + 50
	rng := rand.New(rand.NewPCG(1, 1))
	union := func(ns []int) (h record.Hiders) {
		for _, n := range ns {
			h = h.Union(record.HiderOf(record.Dot{Writer: record.Writer{byte(n / 2 >> 8), byte(n / 2)}, Seq: uint64(1 + n%2)}))
		}
		return h
	}
	all, halves := union(rng.Perm(2*writers)), rng.Perm(2*writers)
	if other := union(halves[:writers]).Union(union(halves[writers:])); !bytes.Equal(all, other) {
		t.Error("the hiders that are kept depend on the order in which they came")
	}
	kept := maps.Collect(all.All())
	if len(kept) != record.MaxHiders || kept[record.Writer{0, 50}] != 1 || slices.Max(slices.Collect(maps.Values(kept))) != 1 {
		t.Errorf("they are not the greatest writers with their lower numbers: %v", kept)
	}
}

// FuzzRestore checks that no data causes a panic, and that what is valid leaves valid states, alike by either way.
func FuzzRestore(f *testing.F) {
	w := newWorld(1)
	for range 30 {
		w.add(false)
		if e := must(w.changes[len(w.changes)-1].Edit("a")); e.Op > record.Import {
			corpus.Add(f, byte(e.Op), dataOf(e), e.Plain())
		}
	}
	before := w.build(w.all(), 0)
	f.Fuzz(func(t *testing.T, o byte, data, plain []byte) {
		e := withData(record.Restore+record.Op(o-byte(record.Restore))%3, data)
		for it := record.Iterate(plain); it.Next(); {
			if it.Name.Compare(reserved) < 0 {
				e.Fields = append(record.AppendField(nil, it.Name, it.Value), e.Fields...)
			} else {
				e.Fields = record.AppendField(e.Fields, it.Name, it.Value)
			}
		}
		c := by(200)
		applied, alone := must(record.Apply(nil, before, e, c, never)), must(record.Apply(nil, nil, e, c, never))
		applied.Conflicts()
		if e.AppendExactJSON(nil); e.Validate() != nil {
			return
		}
		merged := must(record.Merge(nil, before, alone, never, never))
		if over := must(record.Apply(nil, before, e, c, always)); !bytes.Equal(applied, merged) || applied.Validate() != nil || over.Validate() != nil {
			t.Fatalf("applying gave %x and %x, and merging %x", applied, over, merged)
		}
	})
}
