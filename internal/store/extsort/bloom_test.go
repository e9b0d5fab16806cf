package extsort

import (
	"fmt"
	"testing"
)

func TestASievePassesEveryKeyAndFewOthers(t *testing.T) {
	const n = 4096
	set := NewSpace(t.TempDir(), 64<<10).NewSet()
	defer set.Close()
	w := set.NewWriter()
	for i := range n {
		if err := w.Add(fmt.Append(nil, i), nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	others := 0
	for i := range n {
		if !set.MayHave(fmt.Append(nil, i)) {
			t.Fatalf("it denies key %d", i)
		}
		if set.MayHave(fmt.Append(nil, n+i)) {
			others++
		}
	}
	if others > n/20 {
		t.Errorf("it passes %d of %d keys that it lacks", others, n)
	}
}
