package transfer

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An anchor spells its sources, of which only the last has the segment. Source s takes a minute, and any other a second. Source x fails.
func TestRota_NoSegmentWaitsForAnothersSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := map[string]time.Duration{"s": time.Minute, "ab": 2 * time.Second, "acd": 3 * time.Second, "xe": time.Second, "fxg": 2 * time.Second}
		var wanted []wantedSegment
		for anchor := range want {
			wanted = append(wanted, wantedSegment{Segment: prolly.Subtree{Anchor: []byte(anchor), Hash: chunk.Hash{byte(len(wanted))}}})
		}
		var mu sync.Mutex
		began, came, failed := time.Now(), map[string]time.Duration{}, map[member.ID]bool{}
		r := rota{
			sources: func(anchor []byte) (ids []member.ID) {
				for _, c := range anchor {
					ids = append(ids, member.ID{c})
				}
				return ids
			},
			lacks: func(w wantedSegment) bool {
				mu.Lock()
				defer mu.Unlock()
				return came[string(w.Segment.Anchor)] == 0
			},
			usable: func(id member.ID) bool { return !failed[id] },
			failed: func(id member.ID, _ error) { failed[id] = true },
			ask: func(id member.ID, batch []wantedSegment) error {
				if id[0] == 'x' {
					return errors.New("it is down")
				} else if time.Sleep(time.Second); id[0] == 's' {
					time.Sleep(time.Minute - time.Second)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, w := range batch {
					if anchor := w.Segment.Anchor; anchor[len(anchor)-1] == id[0] {
						came[string(anchor)] = time.Since(began)
					}
				}
				return nil
			},
		}
		r.run(wanted)
		for anchor, at := range want {
			if came[anchor] != at {
				t.Errorf("segment %s came after %v, not %v", anchor, came[anchor], at)
			}
		}
	})
}

func TestRota_AsksForALongShareInBatches(t *testing.T) {
	wanted, asked := make([]wantedSegment, 2*copyBatch+1), 0
	for i := range wanted {
		wanted[i].Segment.Count = uint64(i)
	}
	r := rota{
		sources: func([]byte) []member.ID { return []member.ID{{1}} },
		lacks:   func(wantedSegment) bool { return true },
		usable:  func(member.ID) bool { return true },
		ask: func(_ member.ID, batch []wantedSegment) error {
			if len(batch) > copyBatch || batch[0].Segment.Count != uint64(asked) {
				t.Errorf("after %d, it was asked for %d from number %d", asked, len(batch), batch[0].Segment.Count)
			}
			asked += len(batch)
			return nil
		},
	}
	if r.run(wanted); asked != len(wanted) {
		t.Errorf("it was asked for %d of %d", asked, len(wanted))
	}
}
