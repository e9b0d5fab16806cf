// Package editmodel says what imports, reverts and merges should do, as plainly as it can, for tests to compare the
// product with. It shares no code with the product, keeps every commit in memory, and knows no bytes, trees or peers.
//
// A root is a [Set] of commits, and [History.Root] gives its records. Each command is a function of roots, commits
// and its input. promises.go judges those commands again, by the list of commits alone.
package editmodel

import (
	"cmp"
	"maps"
	"math/big"
)

// A Dot names a commit by its clock, its writer and its number there. Only a forked writer has two of one number.
type Dot struct {
	Time   int64
	Writer string
	Seq    uint64
}

func (d Dot) compare(o Dot) int {
	return cmp.Or(cmp.Compare(d.Time, o.Time), cmp.Compare(d.Writer, o.Writer), cmp.Compare(d.Seq, o.Seq))
}

// A Kind is the command that made a commit.
type Kind string

// The kinds of commit.
const (
	ByEdit   Kind = "edit"
	ByImport Kind = "import"
	ByRevert Kind = "revert"
)

// An Op is what an edit does.
type Op string

// The ops.
const (
	Put      Op = "put"
	Patch    Op = "patch"
	Delete   Op = "delete"
	Import   Op = "import"
	Restore  Op = "restore"
	Withdraw Op = "withdraw"
	Seen     Op = "seen"
)

// A Row has a value for each field. The empty value is null.
type Row map[string]string

// An Edit is what a commit does to one record.
type Edit struct {
	Op       Op
	Row      Row
	listed   []string          // the writers whose values an import removes
	restored map[string][]cell // for each field that a restore names
	besides  []cell            // that it writes without naming their fields
	// Rows are those that the author of a patch or a restore was shown.
	Rows []*Commit
	// PickedBy is the field by which a correction in bulk found the record.
	PickedBy string
	// Spared has, for some origins, the fields in which a patch leaves their values alone.
	Spared map[*Commit][]string
	// Scope, unless it is nil, has the origins of the only values that the edit acts on.
	Scope  []*Commit
	Undoes bool // it leaves those values undone
	Hides  bool // or displaced for good
}

// A Commit is one command's edits, by id.
type Commit struct {
	N        int // its place in the history, which is after all that it has seen
	Dot      Dot
	Member   string
	Kind     Kind
	Old      bool    // it has no header, and follows the rule from before there were stamps
	Table    string  // of an import
	Target   *Commit // the original of what a revert undoes
	Original *Commit // itself, unless it is a copy
	Past     Set
	Edits    map[string]Edit

	copiesSeen map[string]Set // by id, the originals of the copies in its past that edit that record
}

// covers reports whether the commit has seen another's edit of a record, or a copy of that.
func (c *Commit) covers(other *Commit, id string) bool {
	return c.Past.Has(other) || c.copiesSeen[id].Has(other.Original)
}

// Version returns the commit and its past.
func (c *Commit) Version() Set { return c.Past.With(c) }

// isOwnOf reports whether a member made both the commit and its original.
func (c *Commit) isOwnOf(member string) bool {
	return c.Member == member && c.Original.Member == member
}

// A Set is some commits of one history: the bytes of a number that has a bit for each.
type Set string

func (s Set) bits() *big.Int { return new(big.Int).SetBytes([]byte(s)) }

// Has reports whether c is in s.
func (s Set) Has(c *Commit) bool {
	at := len(s) - 1 - c.N/8
	return at >= 0 && s[at]>>(c.N%8)&1 != 0
}

// Only returns the set of one commit.
func Only(c *Commit) Set { return Set("").With(c) }

// With returns s and c.
func (s Set) With(c *Commit) Set { return Set(new(big.Int).SetBit(s.bits(), c.N, 1).Bytes()) }

// Union returns what is in s or o.
func (s Set) Union(o Set) Set { return Set(new(big.Int).Or(s.bits(), o.bits()).Bytes()) }

// Minus returns what is in s and not in o.
func (s Set) Minus(o Set) Set { return Set(new(big.Int).AndNot(s.bits(), o.bits()).Bytes()) }

// A History is all the commits that were ever made. Its zero value has none.
type History struct {
	commits []*Commit
	roots   map[Set]Root
}

// Add numbers a commit, and keeps it.
func (h *History) Add(c Commit) *Commit {
	c.N, c.Original = len(h.commits), cmp.Or(c.Original, &c)
	c.copiesSeen = map[string]Set{}
	for _, seen := range where(h.Commits(c.Past), func(d *Commit) bool { return d != d.Original }) {
		for id := range seen.Edits {
			c.copiesSeen[id] = c.copiesSeen[id].With(seen.Original)
		}
	}
	h.commits = append(h.commits, &c)
	return &c
}

// Commits returns those of a set, each after all that it has seen.
func (h *History) Commits(s Set) []*Commit { return where(h.commits, s.Has) }

// Originals returns the originals of a set's commits.
func (h *History) Originals(s Set) (originals Set) {
	for _, c := range h.Commits(s) {
		originals = originals.With(c.Original)
	}
	return originals
}

// Root returns the records that a set of commits makes.
func (h *History) Root(s Set) Root {
	if s == "" {
		return Root{}
	} else if h.roots == nil {
		h.roots = map[Set]Root{}
	}
	if _, ok := h.roots[s]; !ok {
		last := h.commits[s.bits().BitLen()-1]
		root := maps.Clone(h.Root(s.Minus(Only(last))))
		for id := range last.Edits {
			root[id] = root[id].after(last, id, h.Commits(s))
		}
		h.roots[s] = root
	}
	return h.roots[s]
}

func where[T any](all []T, is func(T) bool) (some []T) {
	for _, v := range all {
		if is(v) {
			some = append(some, v)
		}
	}
	return some
}
