package atlas_test

import (
	"bytes"
	"errors"
	"maps"
	"testing"
	"testing/iotest"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/test/corpus"
)

// One commit of some lines must be refused, or show what one commit for each line shows.
func FuzzCommit(f *testing.F) {
	corpus.Add(f, []byte(Put("a", `"x":1`)+"\r\n\n"+Patch("a", `"y":2`)+"\n"+Put("b", "")+"\n"+Remove("b")))
	corpus.Add(f, []byte(Put("a", "")+"\n"+Remove("a")+"\n"+Remove("a")))
	corpus.Add(f, []byte(Patch("a", "")+"\n"+Put("a", "")))
	f.Fuzz(func(t *testing.T, text []byte) {
		if bytes.Contains(text, []byte("\ufeff")) {
			return // allowed only at the start
		}
		sea := NewSea(t, 2)
		together, apart := sea.Add(), sea.Add()
		_, err := together.Commit(ctx, iotest.OneByteReader(bytes.NewReader(text)), nil, "")
		var apartErr error
		for line := range bytes.Lines(text) {
			_, err := apart.Commit(ctx, bytes.NewReader(line), nil, "")
			apartErr = errors.Join(apartErr, err)
		}
		if (err == nil) != (apartErr == nil) || err != nil && !errors.Is(err, op.ErrBadInput) {
			t.Fatalf("together: %v; apart: %v", err, apartErr)
		}
		if got := together.All(together.Head()); err == nil && !maps.Equal(got, apart.All(apart.Head())) || err != nil && len(got) > 0 {
			t.Fatalf("together they give %v: %v", got, err)
		}
	})
}
