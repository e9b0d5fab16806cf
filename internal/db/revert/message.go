package revert

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// message names the target for people who read the log. The member's text comes first, for scripts that look for it there.
func message(target chunk.Hash, text string) (string, error) {
	mark, gap := fmt.Sprintf("Revert %.12s", target), " "
	if text == "" {
		return mark, nil
	} else if strings.Contains(text, "\n") {
		gap = "\n" // or a last line that looks like a credit's would take the mark in
	}
	if mark = gap + "(" + mark + ")"; len(text+mark) > history.MaxMessage {
		return "", op.BadInput("the message is longer than %d bytes", history.MaxMessage-len(mark))
	}
	return text + mark, nil
}

// restoredDots returns the commits whose values come back, and whose credits the record would otherwise lose.
func (u undoing) restoredDots(r *record.Restoration) (dots []record.Dot) {
	for _, share := range r.Shares {
		stays := func(s record.Share) bool { return s.Dot == share.Dot && outlasts(s, r) }
		if hasValues(share) && !slices.Contains(dots, share.Dot) && !slices.ContainsFunc(u.now.shares, stays) {
			dots = append(dots, share.Dot)
		}
	}
	return dots
}

func hasValues(s record.Share) bool { return len(s.Fields) > 0 || s.Stamp != 0 }

// outlasts reports whether a restoration leaves any of a share's values where they are.
func outlasts(s record.Share, r *record.Restoration) bool {
	kept := s.Only(func(name record.Name) bool { return !names(r.Names).has(name) })
	return len(kept.Fields) > 0 || s.Stamp != 0 && !r.Stamps
}
