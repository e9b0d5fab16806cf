// Package shown notes which values of conflicts a peer has listed to each user. The head can move between listing a
// conflict and resolving it, and a resolution that names no root replaces no others.
package shown

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Notes are those of one folder.
type Notes struct {
	db *atlas.DB
	mu sync.Mutex // held to change them
}

// New returns the notes in db's folder.
func New(db *atlas.DB) *Notes { return &Notes{db: db} }

const (
	shownKey = "shown-conflicts"
	// longListKey has the root of the last list that filled the note. The rest of that list is read there again.
	longListKey = "shown-root"
	// MaxConflicts bounds the note. Of a longer list it has the start.
	MaxConflicts = 4096
	// usersKey lists the named users who have such notes, the one who last listed conflicts first.
	usersKey = "shown-users"
	MaxUsers = 32
	// earlierUsers stands for all who have dropped off that list.
	earlierUsers = "earlier users"
	// forgottenKey is set once a conflict has been listed that no note may tell of any more.
	forgottenKey = "shown-forgotten"
)

// noteOf returns the key of one user's note.
func noteOf(key, user string) string {
	if user == "" {
		return key
	}
	return key + "/" + user
}

// readToRewrite reads a note that b may replace. If it is damaged, b says that what it told of is forgotten.
func readToRewrite[T any](n *Notes, b *chunk.Batch, key string) (T, bool) {
	note, ok, err := history.ReadMeta[T](n.db.Store(), key)
	if err != nil {
		b.Set(forgottenKey, history.Marshal(true))
	}
	return note, ok
}

// noteUser puts a user first in their list, and drops the last if there are too many. It reports whether that changes anything.
func (n *Notes) noteUser(b *chunk.Batch, user string) bool {
	users, _ := readToRewrite[[]string](n, b, usersKey)
	if user == "" || slices.Index(users, user) == 0 {
		return false
	}
	users = slices.Insert(slices.DeleteFunc(users, func(u string) bool { return u == user }), 0, user)
	if last := len(users) - 1; last >= MaxUsers {
		n.dropUser(b, users[last])
		users = users[:last]
	}
	b.Set(usersKey, history.Marshal(users))
	return true
}

// dropUser adds a user's notes to those of the earlier users, which have the values that all of them were shown.
func (n *Notes) dropUser(b *chunk.Batch, user string) {
	theirs, _ := readToRewrite[Conflicts](n, b, noteOf(shownKey, user))
	earlier, _ := readToRewrite[Conflicts](n, b, noteOf(shownKey, earlierUsers))
	all := slices.DeleteFunc(theirs, func(c Conflict) bool { return len(c.Values) == 0 })
	_, forgets := readToRewrite[chunk.Hash](n, b, noteOf(longListKey, user))
	at := map[uint64]int{}
	for i, c := range all {
		at[c.Field] = i
	}
	for _, c := range earlier {
		if i, both := at[c.Field]; both {
			all[i].Values = slices.DeleteFunc(c.Values, func(v uint64) bool { return !slices.Contains(all[i].Values, v) })
		} else if len(all) < MaxConflicts {
			all = append(all, c)
		} else {
			forgets = true
		}
	}
	if forgets {
		b.Set(forgottenKey, history.Marshal(true))
	}
	b.Set(noteOf(shownKey, earlierUsers), history.Marshal(all))
	b.Delete(noteOf(shownKey, user))
	b.Delete(noteOf(longListKey, user))
}

// A Conflict is the hashes of a record's field and of its values.
type Conflict struct {
	Field  uint64
	Values []uint64
}

// resolved is the only value of a conflict that the user has ended. If there is another, it has a value that they never saw.
const resolved = 0

// Resolved returns the note of a conflict that has been ended.
func Resolved(id, field string) Conflicts {
	return Conflicts{{keyOf(id, field), []uint64{resolved}}}
}

func (c Conflict) isResolved() bool { return slices.Equal(c.Values, []uint64{resolved}) }

type Conflicts []Conflict

// keyOf gives both coordinates one key, as a position is chosen whole.
func keyOf(id, field string) uint64 {
	if field == record.LongitudeField {
		field = record.LatitudeField
	}
	return xxh3.HashStringSeed(field, xxh3.HashString(id))
}

// ValueOf tells apart the edits that have met a delete, though each is listed as false: to choose the delete would take them all.
// So it does the reports of one coordinate, which may differ in the other.
func ValueOf(field string, v record.Value) uint64 {
	switch {
	case field == record.DeletedField:
		return xxh3.Hash(binary.BigEndian.AppendUint64(v.Dot.Writer[:], v.Dot.Seq))
	case record.OtherCoordinate(field) != "":
		return xxh3.Hash(slices.Concat(v.Origin.AppendKey(nil), []byte(field), v.JSON))
	}
	return xxh3.Hash(v.JSON)
}

// Add takes the values of one conflict after another.
func (s *Conflicts) Add(id, field string, v record.Value) {
	if key := keyOf(id, field); len(*s) == 0 || (*s)[len(*s)-1].Field != key {
		if len(*s) == MaxConflicts {
			return
		}
		*s = append(*s, Conflict{Field: key})
	}
	last := &(*s)[len(*s)-1]
	last.Values = append(last.Values, ValueOf(field, v))
}

// Note puts the conflicts of a root at the start of a user's note. If the list was shared, those that are
// there keep their values until they are resolved. It comes before they are shown, and is durable.
// A full disk is no reason to fail a read, so it reports nothing.
func (n *Notes) Note(user string, latest Conflicts, root chunk.Hash, shared bool) {
	if len(latest) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	var b chunk.Batch
	earlier, _ := readToRewrite[Conflicts](n, &b, noteOf(shownKey, user))
	kept := map[uint64][]uint64{}
	if shared {
		for _, c := range earlier {
			if !c.isResolved() {
				kept[c.Field] = c.Values
			}
		}
	}
	var all Conflicts
	taken, forgets := map[uint64]bool{}, false
	for _, c := range slices.Concat(latest, earlier) {
		if values, ok := kept[c.Field]; ok {
			c.Values = values
		}
		if wanted := !taken[c.Field] && len(c.Values) > 0; wanted && len(all) == MaxConflicts {
			forgets = true
		} else if wanted {
			all = append(all, Conflict{c.Field, slices.Compact(slices.Sorted(slices.Values(c.Values)))})
		}
		taken[c.Field] = true
	}
	moved := n.noteUser(&b, user)
	last, some := readToRewrite[chunk.Hash](n, &b, noteOf(longListKey, user))
	// Of two long lists, only one's root is kept.
	if forgets = forgets || len(latest) == MaxConflicts && some && last != root; forgets {
		b.Set(forgottenKey, history.Marshal(true))
	}
	if len(latest) == MaxConflicts && !(shared && some) {
		b.Set(noteOf(longListKey, user), history.Marshal(root))
	} else if !moved && !forgets && bytes.Equal(history.Marshal(all), history.Marshal(earlier)) {
		return
	}
	b.Set(noteOf(shownKey, user), history.Marshal(all))
	if store := n.db.Store(); store.Save(&b) != nil {
		_ = store.ApplyToRead(&b) // it counts while this process runs, and is saved with the next write
	}
}

// Noting returns a writer for a list, which notes the conflicts that are listed so far before it lets any bytes through.
// The reader may act on the start of a list whose end never comes.
func (n *Notes) Noting(w io.Writer, user string, listed *Conflicts, root chunk.Hash, shared bool) io.Writer {
	conflicts, values := 0, 0 // as last noted: how many there were, and how many values the last of them had
	return writerFunc(func(b []byte) (int, error) {
		if all := *listed; len(all) > 0 && (len(all) != conflicts || len(all[len(all)-1].Values) != values) {
			n.Note(user, all, root, shared)
			conflicts, values = len(all), len(all[len(all)-1].Values)
		}
		return w.Write(b)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// Last returns the values that were listed of a conflict to the user who asks. One who has not listed
// it may have read any other's list, and so has seen only the values that all those had. They are none if that can't be told.
func (n *Notes) Last(ctx context.Context, id, field string) (values []uint64, listed bool) {
	if values, listed = n.lastShownTo(ctx, op.User(ctx), id, field); listed {
		return values, true
	} else if _, forgotten, err := n.db.Store().Meta(forgottenKey); forgotten || err != nil {
		return nil, true
	}
	users, _, err := history.ReadMeta[[]string](n.db.Store(), usersKey)
	if err != nil {
		return nil, true
	}
	for _, user := range append(users, "", earlierUsers) {
		if theirs, ok := n.lastShownTo(ctx, user, id, field); ok && listed {
			values = slices.DeleteFunc(values, func(v uint64) bool { return !slices.Contains(theirs, v) })
		} else if ok {
			values, listed = theirs, true
		}
	}
	return values, listed
}

// lastShownTo returns the values that were listed of a conflict to one user, if it was. They are none if that can't be told any more.
func (n *Notes) lastShownTo(ctx context.Context, user, id, field string) (values []uint64, listed bool) {
	all, _, err := history.ReadMeta[Conflicts](n.db.Store(), noteOf(shownKey, user))
	if err != nil {
		return nil, true
	}
	key := keyOf(id, field)
	if i := slices.IndexFunc(all, func(c Conflict) bool { return c.Field == key }); i >= 0 {
		return all[i].Values, true
	}
	root, some, err := history.ReadMeta[chunk.Hash](n.db.Store(), noteOf(longListKey, user))
	if !some {
		return nil, err != nil
	}
	named, release, err := n.db.Roots.ResolveToRead(ctx, root.String())
	defer release()
	if err == nil {
		err = n.db.Views.EachConflict(ctx, named.Version, id, func(name string, v record.Value) error {
			if name == field {
				values = append(values, ValueOf(field, v))
			}
			return nil
		})
	}
	return values, err != nil || values != nil
}
