package revert

import "testing"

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
