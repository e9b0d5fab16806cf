package atlas_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/test/knownbug"
)

// `tag 9f3a61c2` looks as if it tagged that root, but gives its digits to the head.
func TestATagThatIsTheStartOfAnotherRootIsAmbiguous(t *testing.T) {
	p := NewSea(t, 4).Add()
	first, second := p.CommitLines(Put("a", "")).String(), p.CommitLines(Put("b", "")).String()
	head := Must(p.Roots.Resolve(t.Context(), ""))
	for name, ambiguous := range map[string]bool{first[:8]: true, first[:6]: true, first[:4]: false, second[:8]: false} {
		Check(t, p.Roots.Tag(name, head))
		if got, err := p.Roots.Resolve(t.Context(), name); errors.Is(err, op.ErrBadInput) != ambiguous || !ambiguous && got.Hash != head.Hash {
			t.Errorf("%s is root %s, %v", name, got.Hash, err)
		}
	}
}

func TestKnownBugAMovedFolderNeverGivesUpTheRootsThatItHadTagged(t *testing.T) {
	knownbug.Expect(t, "its first claim is never withdrawn", func(t *testing.T) {
		p := NewSea(t, 4).Add()
		p.Cfg.Place = "the old disk"
		p.Restart()
		Check(t, p.Roots.Tag("paper", Must(p.Roots.Resolve(ctx, ""))))
		claimed, _, err := p.Roots.TagClaims()
		Check(t, err)
		p.Cfg.Place = "the new disk"
		p.Restart()
		Check(t, p.Roots.AdoptTags())
		Check(t, p.Roots.Untag("paper"))
		_, withdrawn, err := p.Roots.TagClaims()
		Check(t, err)
		for id := range claimed {
			if !slices.Contains(withdrawn, id) {
				t.Error("the tag is gone, but its first claim is never withdrawn")
			}
		}
	})
}
