package publish

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// A finding is some records that a publication must not go ahead with unasked.
type finding struct {
	ids   map[key]bool
	sum   key
	first []string // the lowest ids
}

const listedIDs = 5

func (f *finding) add(id []byte) {
	at := xxh3.Hash(id)
	if f.ids[at] {
		return
	} else if f.ids == nil {
		f.ids = map[key]bool{}
	}
	f.ids[at], f.sum, f.first = true, f.sum+at, append(f.first, string(id))
	slices.Sort(f.first)
	f.first = f.first[:min(len(f.first), listedIDs)]
}

func (f *finding) count() int64 { return int64(len(f.ids)) }

// name stands for just those records, so that an acceptance which is left in a script covers no others.
func (f *finding) name(kind string) string { return fmt.Sprintf("%s-%08x", kind, f.sum>>32) }

func (f *finding) String() string {
	var ids []string
	for _, id := range f.first {
		ids = append(ids, strconv.Quote(id))
	}
	if more := len(f.ids) - len(ids); more > 0 {
		ids = append(ids, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(ids, ", ")
}

// refusals says what stands against the publication, and what to do about each.
func (r *run) refusals() (all []string) {
	add := func(holds bool, format string, args ...any) {
		if holds {
			all = append(all, fmt.Sprintf(format, args...))
		}
	}
	isRefused := func(f *finding, kind string) bool { return f.count() > 0 && !slices.Contains(r.Accept, f.name(kind)) }
	add(r.Flaw != nil, "%v", r.Flaw)
	add(r.IsBehind && !r.IsChosen, "this peer's head lacks some of what was last published there; run sync, on that publisher too, or choose a root with --root")
	add(r.revived.count() > 0 && !r.IsBehind, "records would go that have been deleted since this peer's last sync (%v); "+
		"run sync, or choose a root with --root", &r.revived)
	add(r.incomplete != "", "%s", r.incomplete)
	add(len(r.result.Idle) > 0, "no record matches these rules: %s; mend their spelling or, if it is right, add `unseen: true` to each",
		strings.Join(r.result.Idle, ", "))
	add(isRefused(&r.released, "exact"), "records would become more exact than the public history has them or their haul (%v), which gives "+
		"its place away if a protected record was deleted or renamed in error; mend that or, if it is meant, add --accept %s",
		&r.released, r.released.name("exact"))
	add(isRefused(&r.pointedOut, "pointed"), "the public history has a more exact place of records that are now protected (%v), and this "+
		"commit would point those out; publish to a new folder to start afresh or, if they may be known, add --accept %s",
		&r.pointedOut, r.pointedOut.name("pointed"))
	if b := r.result.Breaches; b != nil {
		add(!r.Anyway, "records that would go break the rules, in %d of their values; mend what `flaws` lists, or add --anyway. The first is %v",
			b.Count, b.First[0])
	}
	return all
}
