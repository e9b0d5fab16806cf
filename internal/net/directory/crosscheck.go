package directory

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A hostile station can sign any root for a tag that a peer has yet to hear of. A station soon hears
// the true one from a witness, but a boat may never call at another. So it asks the witnesses about each new tag.
// It may be unable to reach them, so it uses the tag meanwhile if most have endorsed it.

// uncheckedPrefix and its key name the note of a tag that the witnesses are still to be asked about.
const uncheckedPrefix = "unconfirmed/"

// recheckKey notes that too few witnesses answered in time, and when they were last asked again, in Unix seconds.
// That is done with more timeout, but only once in a recheckInterval, as a boat behind a gateway never reaches them.
const (
	recheckKey      = "unconfirmed-asked"
	recheckInterval = time.Hour
)

// noteUnchecked comes before a station's entries are saved, or that could stall until there is no time left to ask.
func (d *Directory) noteUnchecked(entries []Entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
		return d.x.Self.Role() == member.Station || !strings.HasPrefix(e.Key, tagPrefix) || e.root() == "" || d.get(e.Key).root() != ""
	})
	if len(entries) == 0 {
		return nil
	}
	var b chunk.Batch
	for _, e := range entries {
		if e.leavesRoom() && e.genuine(d.x.Self.Atlas()) {
			b.Set(uncheckedPrefix+e.Key, history.Marshal(e.Key))
		}
	}
	if _, again, _ := d.x.Store.Meta(recheckKey); again {
		b.Set(recheckKey, history.Marshal(0))
	}
	return d.x.Store.ApplyToRead(&b)
}

func (d *Directory) noteRecheck(asked int64) {
	var b chunk.Batch
	b.Set(recheckKey, history.Marshal(asked))
	_ = d.x.Store.Apply(&b) // or they are asked sooner
}

// crossCheck asks the witnesses whether they hold the unchecked tags. Unless most do, it takes
// the entries of those that don't, so that any dispute comes before arbitrate. from is a station that has just answered.
func (d *Directory) crossCheck(ctx context.Context, from member.ID) {
	var q gossip
	var checked chunk.Batch
	_ = history.ScanMeta(d.x.Store, uncheckedPrefix+tagPrefix, func(note, key string) error { // what can't be read goes unchecked
		if e := d.get(key); e.Key != "" {
			q.Known = append(q.Known, e.fingerprint())
			checked.Delete(note)
		}
		return nil
	})
	asked, again, _ := history.ReadMeta[int64](d.x.Store, recheckKey)
	if len(q.Known) == 0 || time.Since(time.Unix(asked, 0)).Abs() < recheckInterval {
		return
	}
	timeout := d.checkTimeout + 6*d.x.Node.RTT(from) // it has yet to dial them
	if again {
		d.noteRecheck(time.Now().Unix())
		timeout = max(timeout, stationTimeout)
	}
	var mu sync.Mutex
	var others []member.ID
	witnesses := d.x.Rosters.Roster().Witnesses()
	briefly, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := d.poll(briefly, witnesses, majority(witnesses), 0, func(ctx context.Context, id member.ID) (holdsAll bool, err error) {
		if id == from {
			return true, nil // the two have just been left with the same entries
		}
		answer, err := link.Call[gossip, gossip](ctx, d.x.Node, link.Target{ID: id}, gossipMethod, q)
		if holdsAll = len(answer.News) == len(q.Known); err == nil && !holdsAll {
			mu.Lock()
			defer mu.Unlock()
			others = append(others, id)
		}
		return holdsAll, err
	})
	if err == nil {
		checked.Delete(recheckKey)
		_ = d.x.Store.Apply(&checked) // or they are checked again
		return
	}
	if !again {
		d.noteRecheck(0)
	}
	_ = d.poll(ctx, others, 0, stationTimeout, func(ctx context.Context, id member.ID) (bool, error) { return d.exchange(ctx, id) }) // it can't fail
}
