package rulebook

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/rules"
)

// A serial doesn't tell whether an edition's author had seen another, as after a restore. So its commit's message lists
// those that it replaces. One without that list, as earlier builds made, replaces all of a lower serial.
const replacesMark = "\n\nReplaces: "

// mostReplaced fit in a message. An edition that is so many serials older is replaced in any case.
const mostReplaced = 200

func (e Entry) isLost() bool { return e.Edition.Serial == 0 && !e.Annex.IsZero() }

func (e Entry) id() string {
	if e.isLost() {
		return hex.EncodeToString(e.Annex[:4])
	}
	return hex.EncodeToString(e.Edition.Signature[:4])
}

func (e Entry) replaces(o Entry) bool {
	switch {
	case e.isLost():
		return false
	case o.isLost():
		return e.Annex == o.Annex || slices.Contains(e.Replaces, o.id())
	}
	return e.Edition.Serial > o.Edition.Serial &&
		(e.Replaces == nil || slices.Contains(e.Replaces, o.id()) || e.Edition.Serial-o.Edition.Serial > mostReplaced/2)
}

// successorOf returns the serial of an edition that replaces some, and their ids.
func successorOf(entries []Entry) (serial uint64, replaces []string) {
	rank := func(e Entry) uint64 { return e.Edition.Serial - 1 } // which puts the lost ones first
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return cmp.Compare(rank(b), rank(a)) }) {
		if serial = max(serial, e.Edition.Serial); len(replaces) < mostReplaced && !slices.Contains(replaces, e.id()) {
			replaces = append(replaces, e.id())
		}
	}
	return serial + 1, replaces
}

func messageOf(serial uint64, replaces []string) string {
	message := fmt.Sprintf("Rules, serial %d", serial)
	if len(replaces) > 0 {
		message += replacesMark + strings.Join(replaces, " ")
	}
	return message
}

func replacedBy(message string) []string {
	if _, list, found := strings.Cut(message, replacesMark); found {
		list, _, _ = strings.Cut(list, "\n")
		return strings.Fields(list)
	}
	return nil
}

// prevailing returns the latest of the entries that none replaces. Those that differ from it are its rivals.
func prevailing(entries []Entry) (latest Entry) {
	standing := slices.DeleteFunc(slices.Clone(entries), func(o Entry) bool {
		return slices.ContainsFunc(entries, func(e Entry) bool { return e.replaces(o) })
	})
	for _, e := range standing {
		order := cmp.Or(cmp.Compare(e.Edition.Time, latest.Edition.Time), bytes.Compare(e.Edition.Signature, latest.Edition.Signature))
		if !e.isLost() && (latest.Edition.Serial == 0 || order > 0) {
			latest = e
		}
	}
	for _, e := range standing {
		if !bytes.Equal(e.Edition.Text, latest.Edition.Text) || e.isLost() {
			latest.Rivals = append(latest.Rivals, e)
		}
	}
	return latest
}

// Doubt says why an entry may not have the rules that are meant, and what to do. It is empty if there are no rivals.
func (e Entry) Doubt() string {
	if at := slices.IndexFunc(e.Rivals, Entry.isLost); at >= 0 {
		return fmt.Sprintf("the rules of commit %s have lost their text; commit the right ones again", e.Rivals[at].Root.Short())
	} else if len(e.Rivals) == 0 {
		return ""
	}
	return fmt.Sprintf("the rules of commits %s and %s were made without knowing of each other, so publish hides what either does; "+
		"commit the right ones again", e.Root.Short(), e.Rivals[0].Root.Short())
}

// Strictest returns rules that hide all that an entry or one of its rivals does, in an edition that stands for them all.
// flaw says why nothing may be published under them.
func (e Entry) Strictest() (all Edition, strictest *rules.Rules, flaw error) {
	all, strictest = e.Edition, new(rules.Rules)
	for i, other := range append([]Entry{e}, e.Rivals...) {
		if other.isLost() {
			flaw = errors.New(e.Doubt())
		}
		if other.Edition.Serial == 0 {
			continue
		} else if err := rules.CheckTyping(other.Edition.Text); err != nil && flaw == nil {
			flaw = fmt.Errorf("%v, and commit the rules again", err)
		}
		parsed, err := rules.Parse(other.Edition.Text)
		if err == nil && i == 0 {
			strictest = parsed
		} else if err == nil {
			strictest = strictest.AlsoHiding(parsed)
			all.Serial, all.Signature = max(all.Serial, other.Edition.Serial), slices.Concat(all.Signature, other.Edition.Signature)
		}
	}
	return all, strictest, flaw
}
