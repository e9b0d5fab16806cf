package credit

import (
	"context"

	"tidewater/internal/model/history"
)

// A copy of a revert keeps its original's message and values, which name commits that may never arrive themselves.

// A standIn is a copy, and the commit that it stands for.
type standIn struct{ Origin, Copy source }

// findStandIns notes those among a copy's sources, and among the pending commits of its parent, which were copied with it.
// Only a run of one commit can have a credit. It renames the sources that were copied.
func (f Finder) findStandIns(ctx context.Context, parent history.Version, n *note) error {
	var want []history.Stretch
	for _, t := range parent.Tips {
		want = append(want, history.StretchTo(0, t))
	}
	for _, s := range n.Sources {
		if f.isHeld(s) {
			want = append(want, history.Stretch{Writer: s.Writer, From: s.Seq, To: s.Seq})
		}
	}
	runs, err := f.FindRuns(ctx, want)
	for _, r := range runs {
		if r.OriginFirst > 0 && r.First == r.Last {
			n.StandIns = append(n.StandIns, standIn{source{r.OriginWriter, r.OriginFirst}, source{r.Writer, r.First}})
		}
	}
	for i, s := range n.Sources {
		n.Sources[i], _ = n.copyOf(s)
	}
	return err
}

// copyOf returns the stand-in for a commit, or else that commit.
func (n note) copyOf(s source) (_ source, found bool) {
	for _, c := range n.StandIns {
		if c.Origin == s {
			return c.Copy, true
		}
	}
	return s, false
}

// creditedFor returns the commit that has the credit of the values which a copy has restored from an origin. If there is
// none, the copy's message stands in.
func (f Finder) creditedFor(n note, origin source) (_ source, found bool) {
	if !n.Copy || n.Import {
		return source{}, false
	}
	s, copied := n.copyOf(origin)
	return s, copied || f.isHeld(s)
}

func (f Finder) isHeld(s source) bool {
	return f.Past != nil && s.Seq > 0 && f.Past.Seq(s.Writer) >= s.Seq
}
