package importer

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// Made ids have their accents joined to their letters. Builds up to folder version 10 took the bytes as they came, so a
// row may have a record under its loose id, which it then keeps. See journal/files-with-two-readings.md.

// findLooseRecords reports whether the atlas has a row that this member has not imported under its loose id alone.
// All such rows then take theirs, as a lookup for each would cost a round trip.
func (p *plan) findLooseRecords(ctx context.Context) (bool, error) {
	it := p.in.Rows().Read(nil, nil)
	defer it.Close()
	var rows []row
	for it.Next() {
		r := readRow(it.Key(), it.Value())
		if r.loose == nil || r.repeat {
			continue
		} else if key, err := p.importedKey(ctx, r.key, r.loose); err != nil {
			return false, err
		} else if key == nil {
			rows = append(rows, r)
		}
		if len(rows) == batchRows {
			if found, err := p.haveOnlyLooseRecords(ctx, rows); found || err != nil {
				return found, err
			}
			rows = nil
		}
	}
	if it.Err() != nil {
		return false, it.Err()
	}
	return p.haveOnlyLooseRecords(ctx, rows)
}

func (p *plan) haveOnlyLooseRecords(ctx context.Context, rows []row) (bool, error) {
	var keys prolly.Keys
	for _, r := range rows {
		keys = append(keys, r.key, r.loose)
	}
	keys = slices.CompactFunc(settle.SortKeys(keys), bytes.Equal)
	states, reached, err := p.records.states(ctx, keys)
	p.looseUnread = p.looseUnread || slices.Contains(reached, false)
	isLive := func(key []byte) bool {
		i, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
		return states[i].Live()
	}
	return err == nil && slices.ContainsFunc(rows, func(r row) bool { return isLive(r.loose) && !isLive(r.key) }), err
}

// importedKey returns the first of some keys under which an import of this member's stands, or nil.
func (p *plan) importedKey(ctx context.Context, keys ...[]byte) ([]byte, error) {
	for _, key := range keys {
		if h, err := p.reader.history(ctx, index.ID(key)); err != nil || h.stands() {
			return key, err
		}
	}
	return nil, nil
}

// looseKey returns the key of the like rows of which r is the first, and whether that is their loose one.
func (p *plan) looseKey(ctx context.Context, key []byte, r row) (_ []byte, renamed bool, _ error) {
	imported, err := p.importedKey(ctx, key, r.loose)
	if imported == nil && p.othersAreLoose || bytes.Equal(imported, r.loose) {
		p.tookLooseIDs = true
		return r.loose, true, err
	}
	return key, false, err
}

// otherSpellings returns the imported rows of a group whose cells differ in their accents, and so once had ids apart.
func (p *plan) otherSpellings(ctx context.Context, key []byte, group []row) (left []row, _ error) {
	if !slices.ContainsFunc(group, func(r row) bool { return !bytes.Equal(r.loose, group[0].loose) }) {
		return nil, nil
	}
	seen := map[string]bool{string(key): true}
	for _, r := range group {
		if r.loose == nil || seen[string(r.loose)] {
			continue
		}
		seen[string(r.loose)] = true
		past, err := p.reader.history(ctx, index.ID(r.loose))
		if err != nil {
			return nil, err
		} else if !past.stands() {
			continue
		}
		repeats, err := p.leftOver(ctx, r.loose, group)
		if err != nil {
			return nil, err
		}
		left, p.tookLooseIDs = append(append(left, row{key: r.loose, past: past}), repeats...), true
	}
	return left, nil
}
