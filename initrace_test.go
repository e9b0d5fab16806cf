package tidewater

import (
	"errors"
	"sync"
	"testing"

	"tidewater/internal/base/op"
)

func TestOfSeveralInitsAtOnceOneMakesAWholeFolder(t *testing.T) {
	t.Parallel()
	for range 3 {
		dir, errs, start := t.TempDir(), make([]error, 8), make(chan struct{})
		plant(t, dir, "identity.lock") // as if one had been killed
		var wg sync.WaitGroup
		for i := range errs {
			wg.Go(func() {
				<-start
				var p *Peer
				if p, errs[i] = Init(dir, 0, Options{}); errs[i] == nil {
					errs[i] = p.Close()
				}
			})
		}
		close(start)
		wg.Wait()
		made := 0
		for _, err := range errs {
			if err == nil {
				made++
			} else if !errors.Is(err, op.ErrBadInput) {
				t.Errorf("an init gave %v", err)
			}
		}
		if p, err := Open(dir, Options{}); made != 1 || err != nil || p.Close() != nil {
			t.Errorf("%d inits succeeded, and opening the folder gives %v", made, err)
		}
	}
}

func TestInitSparesAFileWithTheNameOfItsLock(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	intact := plant(t, dir, "identity.lock")
	p, err := Init(dir, 0, Options{})
	check(t, err)
	if check(t, p.Close()); !intact() {
		t.Error("the file is gone")
	}
}
