package atlas_test

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
)

// `tag 9f3a61c2` looks as if it tagged that root, but gives its digits to the head.
func TestATagThatIsTheStartOfAnotherRootIsAmbiguous(t *testing.T) {
	p := NewSea(t, 4).Add()
	first, second := p.CommitLines(Put("a", "")).String(), p.CommitLines(Put("b", "")).String()
	head := Must(p.Resolve(t.Context(), ""))
	for name, ambiguous := range map[string]bool{first[:8]: true, first[:6]: true, first[:4]: false, second[:8]: false} {
		Check(t, p.Tag(name, head))
		if got, err := p.Resolve(t.Context(), name); errors.Is(err, op.ErrBadInput) != ambiguous || !ambiguous && got.Hash != head.Hash {
			t.Errorf("%s is root %s, %v", name, got.Hash, err)
		}
	}
}
