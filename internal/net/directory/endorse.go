package directory

import (
	"slices"
	"strings"

	"tidewater/internal/net/member"
)

// A tag has one station's signature, and a hostile station can sign any. So each witness that holds a tag says so in
// an endorsement, an entry that travels with the others. Those of most witnesses prove a tag to a peer that can't reach them.

const endorsementPrefix = "held/"

func endorsementsOf(station member.ID) string { return endorsementPrefix + station.String() + "/" }

func endorsementKey(station member.ID, tag Entry) string {
	return endorsementsOf(station) + tag.root() + "/" + strings.TrimPrefix(tag.Key, tagPrefix)
}

// endorsements returns those that the present witnesses have given to a tag's root.
func (d *Directory) endorsements(tag Entry) (found []Entry) {
	for _, id := range d.x.Rosters.Roster().Witnesses() {
		if e := d.get(endorsementKey(id, tag)); e.Key != "" && member.Claimed(e.Credential).ID == id {
			found = append(found, e)
		}
	}
	return found
}

// endorsed reports whether most witnesses have held a tag.
func (d *Directory) endorsed(tag Entry) bool {
	return len(d.endorsements(tag)) >= majority(d.x.Rosters.Roster().Witnesses())
}

// endorse has a witness sign for the tags that it holds and that too few have signed for, as when they are new or the witnesses are.
func (d *Directory) endorse() {
	self := d.x.Self.ID()
	if !slices.Contains(d.x.Rosters.Roster().Witnesses(), self) {
		return
	}
	var news []Entry
	for _, tag := range d.list(tagPrefix) {
		if key := endorsementKey(self, tag); tag.root() != "" && d.get(key).Key == "" && !d.endorsed(tag) {
			news = append(news, d.sign(Entry{Key: key, Version: 1}, member.ID{}))
		}
	}
	_ = d.save(news, Entry.replaces) // the next exchange tries again
}

// unproved reports whether a boat or reader has a tag on the word of too few witnesses, and so must not use it.
func (d *Directory) unproved(tag Entry) bool {
	_, unchecked, err := d.x.Store.Meta(uncheckedPrefix + tag.Key)
	return (unchecked || err != nil) && !d.endorsed(tag)
}
