package extsort

import (
	"fmt"
	"os"
	"testing"
)

func TestMembersAreExactInBoundedMemory(t *testing.T) {
	const budget = 64 << 10
	for _, n := range []int{0, 1, 500, 2 * printsInPage, 20_001} {
		dir := t.TempDir()
		m := NewSpace(dir, budget).NewMembers()
		for i := range n {
			if err := m.Add(fmt.Append(nil, 2*i)); err != nil {
				t.Fatal(err)
			}
		}
		if err := m.Seal(); err != nil {
			t.Fatal(err)
		}
		if held := cap(m.prints) * len(fingerprint{}); held > budget/4 || m.Len() != int64(n) {
			t.Errorf("it holds %d bytes for %d of %d keys", held, m.Len(), n)
		}
		for i := range 2*n + 1 {
			if has, err := m.Has(fmt.Append(nil, i)); err != nil || has != (i%2 == 0 && i < 2*n) {
				t.Fatalf("of %d even numbers, it has %d: %v, %v", n, i, has, err)
			}
		}
		m.Close()
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%d scratch files are left", len(left))
		}
	}
}
