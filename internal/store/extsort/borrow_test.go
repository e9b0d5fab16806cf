package extsort

import "testing"

func TestBorrow_worksUntilTheSetIsFreed(t *testing.T) {
	set := NewSpace(t.TempDir(), 64<<10).NewSet()
	w := set.NewWriter()
	if err := w.Add([]byte("key"), nil); err != nil {
		t.Fatal(err)
	} else if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	first, _ := set.Borrow()
	set.Close()
	second, ok := set.Borrow()
	if !ok {
		t.Fatal("a set that one borrower keeps open can't be lent to another")
	}
	first()
	rows := set.Read(nil, nil)
	if !rows.Next() {
		t.Errorf("the second borrower finds no row: %v", rows.Err())
	}
	rows.Close()
	second()
	if _, ok := set.Borrow(); ok {
		t.Error("a set is lent after it was freed")
	}
}
