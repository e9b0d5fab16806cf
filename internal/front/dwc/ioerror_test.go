package dwc

import (
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
)

// A faltering reader fails one read.
type faltering struct{ failed bool }

func (f *faltering) Read([]byte) (int, error) {
	if f.failed {
		return 0, io.EOF
	}
	f.failed = true
	return 0, syscall.EIO
}

func TestAnIOErrorOnTheInputIsNoBadInput(t *testing.T) {
	const text = "occurrenceID;scientificName\na;Gadus morhua\n"
	peer := newPeer(t)
	for name, content := range map[string]string{"a.csv": text, "a.csv.gz": gzipped(t, text), "a.json": `[{"occurrenceID":"a"}]`} {
		for _, at := range []int{0, 12, len(content) - 1} {
			in := io.MultiReader(strings.NewReader(content[:at]), new(faltering), strings.NewReader(content[at:]))
			_, err := Import(t.Context(), peer, "-", tidewater.ImportOptions{}, Options{Stdin: in, Name: name})
			if !errors.Is(err, syscall.EIO) || errors.Is(err, op.ErrBadInput) {
				t.Errorf("an I/O error at byte %d of %s gave %v", at, name, err)
			}
		}
	}
	if err := op.BadInput("%w", syscall.EIO); errors.Is(err, op.ErrBadInput) {
		t.Error("the input of a commit is blamed for an I/O error")
	}
}
