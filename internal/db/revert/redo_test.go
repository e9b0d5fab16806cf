package revert

import (
	"testing"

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

func TestKnownBugUndoingAPutBringsBackAnUndoneOne(t *testing.T) {
	knownbug.Expect(t, "the record is x=2", func(t *testing.T) {
		a, b := newWorld(t)
		a.put("x=0")
		first, second := a.put("x=1"), a.put("x=2")
		swap(a, b)
		third := a.put("x=3")
		b.revert(second)
		swap(a, b)
		a.revert(first)
		if a.revert(third); a.sees() == "x=2" {
			t.Errorf("the record is %s, with no conflict", a.sees())
		}
	})
}
