package scratch

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"tidewater/internal/base/memory"
)

func TestFile_givesWhatWasWritten(t *testing.T) {
	for _, size := range []int{0, 1, checkedBytes, 3*checkedBytes + 7} {
		f, err := NewFile(t.TempDir(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		want := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(want)
		for piece := range slices.Chunk(want, 3000) {
			if _, err := f.Write(piece); err != nil {
				t.Fatal(err)
			}
		}
		if err := iotest.TestReader(f.Reader(), want); err != nil {
			t.Errorf("of %d bytes: %v", size, err)
		}
	}
}

func TestSpool_givesNoDamagedByte(t *testing.T) {
	want := bytes.Repeat([]byte("0123456789"), SpoolMemory/9)
	for _, at := range []int{0, checkedBytes + 5, len(want) - 1} {
		var s Spool
		defer s.Close()
		_, _ = s.Write(want) // Reader has its error
		r, err := s.Reader()
		if err == nil {
			_, err = s.File.file.WriteAt([]byte{want[at] ^ 1}, int64(at))
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(r); err == nil || !strings.Contains(err.Error(), "damaged") || !bytes.HasPrefix(want, got) {
			t.Errorf("after a flip at %d it gives %d bytes, and %v", at, len(got), err)
		}
	}
}

func TestASpoolHoldsLittleWhileTheBudgetIsSpent(t *testing.T) {
	var share memory.Share
	hold := share.Hold()
	defer hold.Release()
	if err := hold.Resize(t.Context(), memory.Ceiling); err != nil {
		t.Fatal(err)
	}
	var s Spool
	defer s.Close()
	line := bytes.Repeat([]byte("0123456"), 100)
	for range SpoolMemory / 2 / len(line) {
		if _, err := s.Write(line); err != nil || cap(s.tail) > 2*leastSpoolMemory {
			t.Fatalf("it holds %d bytes: %v", cap(s.tail), err)
		}
	}
	r, _ := s.Reader()
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, bytes.Repeat(line, SpoolMemory/2/len(line))) {
		t.Errorf("%d other bytes came back: %v", len(got), err)
	}
}
