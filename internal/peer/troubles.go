package peer

import (
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/db/roots"
	"tidewater/internal/peer/tags"
)

// TagsUnclaimed is among the Troubles while a tag keeps its root only on this peer.
const TagsUnclaimed = "the stations have not heard of the latest tags; the next sync tells them"

// Troubles says what is held up or lost, for status.
func (p *Peer) Troubles() []string {
	lines := p.Upkeep.Troubles()
	if _, differ, _ := p.Tags.Unclaimed(); differ && !p.IsOnlyStation() {
		lines = append(lines, TagsUnclaimed)
	}
	for _, name := range p.Tags.Late() {
		lines = append(lines, tags.LateError(name).Error())
	}
	moved, _ := p.Directory.Moved() // a use of any tag says if they can't be read
	for _, name := range slices.Sorted(maps.Keys(moved)) {
		lines = append(lines, roots.MovedTagError(name, moved[name]).Error())
	}
	if lost, _ := p.DB.Commits.IsHeadLost(); lost {
		lines = append(lines, headLost)
	}
	return append(lines, p.Lost()...)
}

// Lost says what the disk has lost for good, until someone has dealt with that.
func (p *Peer) Lost() []string {
	lines := p.Store.Lost()
	if len(lines) > 0 {
		lines = append(lines, fmt.Sprintf("check the disk, write again what was lost, and then delete %s to end this warning", p.Store.LossFile()))
	}
	return lines
}
