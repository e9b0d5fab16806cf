package rowmodel

import (
	"flag"
	"sync"
	"testing"
)

var (
	depth   = flag.Int("depth", 5, "the most edits in a history, up to 7")
	workers = flag.Int("workers", 4, "how many goroutines share the histories")
)

func TestEveryHistory(t *testing.T) {
	var mu sync.Mutex
	breaches, shortest := map[error]int{}, map[error]History{}
	counts := Explore(*depth, *workers, func() Visitor {
		return func(h History, _ View, broken error) {
			if broken == nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if breaches[broken]++; shortest[broken] == nil || len(h) < len(shortest[broken]) {
				shortest[broken] = append(History(nil), h...)
			}
		}
	})
	t.Logf("histories by length: %v", counts[1:*depth+1])
	for broken, n := range breaches {
		t.Errorf("%v, in %d histories such as%v", broken, n, shortest[broken])
	}
}
