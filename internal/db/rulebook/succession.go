package rulebook

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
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

// prevailing returns the latest of the entries that none replaces. If those differ, it says so in Doubt.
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
		if e.isLost() {
			latest.Doubt = fmt.Sprintf("the rules of commit %s have lost their text; commit the right ones again", e.Root.Short())
		} else if !bytes.Equal(e.Edition.Text, latest.Edition.Text) {
			latest.Doubt = fmt.Sprintf("the rules of commit %s were made without knowing of those of commit %s; check them, and commit the right ones again",
				latest.Root.Short(), e.Root.Short())
		}
	}
	return latest
}
