package flight

import (
	"tidewater/internal/model/index"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// trace finds, for each call's inline rows, the tasks in which some keys of the same records lie.
func (r *Runner) trace(tasks *prolly.TaskList, keys prolly.Keys, sorted []epoch.Rows) ([]epoch.Bits, error) {
	byID := map[string][]int{}
	for _, key := range keys {
		if id, t := index.ID(key), taskOf(tasks, key); id != nil && t >= 0 {
			byID[string(id)] = append(byID[string(id)], t)
		}
	}
	needs := make([]epoch.Bits, len(sorted))
	for i, rows := range sorted {
		if rows.Held() {
			continue
		}
		own, err := r.keysOf(rows.Inline)
		if err != nil {
			return nil, err
		}
		needs[i] = epoch.NewBits(tasks.Len())
		for _, key := range own {
			for _, t := range byID[string(index.ID(key))] {
				needs[i].Set(t)
			}
		}
	}
	return needs, nil
}

func (r *Runner) keysOf(blocks [][]byte) (prolly.Keys, error) {
	set := r.merger.Space.NewSet()
	defer set.Close()
	if err := builder.AddBlocks(set, blocks); err != nil {
		return nil, err
	}
	return builder.KeysOf(set)
}

// taskOf returns the last task that starts at or before a key, or -1.
func taskOf(tasks *prolly.TaskList, key []byte) int {
	t, starts := tasks.Search(key)
	if !starts {
		t--
	}
	return t
}
