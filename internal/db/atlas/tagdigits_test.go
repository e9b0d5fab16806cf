package atlas

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
)

// `tag 9f3a61c2` looks as if it tagged that root, but gives its digits to the head.
func TestATagThatIsTheStartOfAnotherRootIsAmbiguous(t *testing.T) {
	p := newSea(t, 4).add()
	first, second := p.commit(put("a", "")).String(), p.commit(put("b", "")).String()
	head := must(p.Resolve(t.Context(), ""))
	for name, ambiguous := range map[string]bool{first[:8]: true, first[:6]: true, first[:4]: false, second[:8]: false} {
		check(t, p.Tag(name, head))
		if got, err := p.Resolve(t.Context(), name); errors.Is(err, op.ErrBadInput) != ambiguous || !ambiguous && got.Hash != head.Hash {
			t.Errorf("%s is root %s, %v", name, got.Hash, err)
		}
	}
}
