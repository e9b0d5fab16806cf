package oracle

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tidewater/tools/internal/survey"
)

// Check returns the number of records in an NDJSON answer, or an error unless it has
// exactly those that match at the root, each once, with every value as it went in. The
// order of records, and of a record's fields, is free.
func (w *Wave) Check(held Held, filter survey.Filter, answer io.Reader) (int, error) {
	world := w.ledger.world
	want := map[uint64]survey.Record{}
	var text []byte
	w.each(held, filter, func(r *survey.Record) {
		text = world.AppendJSON(text[:0], r)
		want[digest(text)] = *r
	})
	total := len(want)
	lines := bufio.NewScanner(answer)
	lines.Buffer(make([]byte, 1<<20), 2<<20)
	for n := 1; lines.Scan(); n++ {
		d := digest(lines.Bytes())
		if _, ok := want[d]; !ok {
			return 0, fmt.Errorf("line %d of the answer to %q is wrong:\n got %s\nwant %s", n, filter.Args(), lines.Bytes(), counterpart(world, want, lines.Bytes()))
		}
		delete(want, d)
	}
	if err := lines.Err(); err != nil {
		return 0, err
	}
	for _, r := range want {
		return 0, fmt.Errorf("the answer to %q lacks %d of %d records, such as %s", filter.Args(), len(want), total, world.AppendJSON(nil, &r))
	}
	return total, nil
}

// Count returns the number of records that match at the root.
func (w *Wave) Count(held Held, filter survey.Filter) (n int64) {
	w.each(held, filter, func(*survey.Record) { n++ })
	return n
}

// counterpart describes what a wrong line should have been.
func counterpart(world *survey.World, want map[uint64]survey.Record, line []byte) []byte {
	for _, r := range want {
		if bytes.Contains(line, []byte(`"`+world.ID(&r)+`"`)) {
			return world.AppendJSON(nil, &r)
		}
	}
	return []byte("no such line: that record came already, doesn't match, or doesn't exist")
}

// digest hashes a compact JSON object, whatever the order of its members. Generated
// records have no nested values and no escapes; text that has gets some other digest.
func digest(object []byte) uint64 {
	members, opened := bytes.CutPrefix(bytes.TrimSpace(object), []byte("{"))
	members, closed := bytes.CutSuffix(members, []byte("}"))
	if !opened || !closed {
		return 0
	}
	var sum uint64
	start, quoted := 0, false
	for i, c := range members {
		if c == '"' {
			quoted = !quoted
		} else if c == ',' && !quoted {
			sum += xxh3.Hash(members[start:i])
			start = i + 1
		}
	}
	return sum + xxh3.Hash(members[start:])
}
