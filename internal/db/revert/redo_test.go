package revert

import (
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/knownbug"
)

func TestRedo_BringsTheValuesBack(t *testing.T) {
	for name, story := range map[string]func(a, b *person){
		"beside_the_undo_of_an_earlier_record": func(a, b *person) {
			first := a.put("x=1")
			a.delete()
			swap(a, b)
			undone := a.revert(a.put("x=2"))
			b.revert(first)
			swap(a, b)
			a.revert(undone)
		},
		"beside_the_undo_of_a_delete": func(a, b *person) {
			put := a.put("x=2")
			swap(a, b)
			deleted, undone := b.delete(), a.revert(put)
			a.head |= b.head
			a.revert(undone)
			b.revert(deleted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t)
			story(a, b)
			if swap(a, b); a.sees() != "x=2" {
				t.Errorf("the record is %s", a.sees())
			}
		})
	}
}

func TestUndo_OfEveryPutKeepsTheFirstRevert(t *testing.T) {
	a, b := newWorld(t)
	first := a.put("x=0")
	swap(a, b)
	a.revert(first)
	own, others := a.put("x=2"), b.put("x=3")
	swap(a, b)
	a.revert(own)
	if a.revert(others); a.sees() != "_deleted=|false,true x=0" {
		t.Errorf("the record is %s", a.sees())
	}
}

func TestUndo_OfAPutBesideRevertsOfWhatItReplaced(t *testing.T) {
	for reverts, want := range map[int]string{1: "x=2|1,2", 2: "x=2|0,2"} {
		a, b := newWorld(t)
		a.put("x=0")
		first, second := a.put("x=1"), a.put("x=2")
		swap(a, b)
		third := a.put("x=3")
		b.revert(second)
		if swap(a, b); reverts == 2 {
			a.revert(first)
		}
		if a.revert(third); a.sees() != want {
			t.Errorf("after %d reverts, the record is %s, and not %s", reverts, a.sees(), want)
		}
	}
}

// update patches x, and leaves alone the value that a commit wrote.
func (p *person) update(x string, spared int) int {
	scope := record.Scope{}.Sparing(record.Spare{Origin: p.commits[spared].Origin(), Name: record.NameOf("x")})
	return p.commit(p.head, must(editOf(record.Patch, "x="+x).Within(scope).Naming(p.at(p.head), nil)))
}

func TestRedo_KeepsAValueThatAnEditHadLeftInConflict(t *testing.T) {
	a, b := newWorld(t)
	first, _ := a.imports("x=30"), b.imports("x=60")
	swap(a, b)
	a.update("70", first)
	if a.revert(a.revert(first)); a.sees() != "x=70|30,70" {
		t.Errorf("after the redo the record is %s", a.sees())
	}

	a, b = newWorld(t)
	first = a.imports("x=30")
	swap(a, b)
	a.revert(first)
	b.update("70", first)
	swap(a, b)
	kept, _ := a.at(a.head).Keeping([]byte("r"))
	if a.commit(a.head, kept); a.sees() != "x=70|30,70" {
		t.Errorf("once it is kept the record is %s", a.sees())
	}
}

func TestUndo_BesideASheetsEditOfARedoneRowShowsThatRow(t *testing.T) {
	a, b := newWorld(t)
	row := a.imports("x=1 y=1")
	redo := a.revert(a.revert(row))
	swap(a, b)
	b.update("2", row)
	a.revert(a.revert(a.revert(redo)))
	if swap(a, b); a.sees() != "_deleted=|false,true x=2|1,2 y=1" {
		t.Errorf("the record is %s", a.sees())
	}
}

func TestUndo_OfTwoSidesApartKeepsWhatBothReplaced(t *testing.T) {
	a, b := newWorld(t)
	a.imports("x=12")
	swap(a, b)
	patch := b.patch("x=999")
	swap(a, b)
	corrected := a.imports("x=12")
	swap(a, b)
	a.revert(patch)
	b.revert(corrected)
	if swap(a, b); a.sees() != "x=999|12,999" {
		t.Errorf("the record is %s", a.sees())
	}
}

func TestRedo_BringsBackNoValueThatWasCorrected(t *testing.T) {
	a, b := newWorld(t)
	first := a.put("x=0 z=0")
	swap(a, b)
	b.imports("x=1 z=1")
	redo := b.revert(b.revert(first))
	b.patch("x=4")
	if b.revert(b.revert(redo)); b.sees() != "x=4 z=1|0,1" {
		t.Errorf("the record is %s", b.sees())
	}
}

func TestKnownBugUndosOfAnUnsetAndAConcurrentPutLeaveTheFieldEmpty(t *testing.T) {
	knownbug.Expect(t, "after both undos the record is z=1", func(t *testing.T) {
		p := newPlay(t)
		a, b := p.people[0], p.people[1]
		a.put("x=1 z=1")
		swap(a, b)
		a.patch("x=")
		b.put("z=1")
		swap(a, b)
		a.revert(1)
		if a.revert(2); a.sees() != "x=1 z=1" {
			t.Errorf("after both undos the record is %s", a.sees())
		}
	})
}
