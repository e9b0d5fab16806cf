package tidewater

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/atlas"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/record"
)

// Conflicts implements DB.
func (p *Peer) Conflicts(ctx context.Context, root string, w io.Writer) error {
	ctx = fetch.ForReading(ctx)
	named, release, err := p.db.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(w, outputBytes)
	encoder := newEncoder(out)
	_, err = p.db.Query(ctx, named.Version, atlas.Query{Range: index.Conflicts}, func(key []byte, state record.State) error {
		if state.Crowded() {
			return p.writeCrowded(ctx, named.Version, string(index.ID(key)), out)
		}
		for _, c := range state.Conflicts() {
			if err := encoder.Encode(newConflict(index.ID(key), c)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return p.explain(ctx, err, named.Version)
	}
	return out.Flush()
}

// writeCrowded writes the conflicts of a crowded record, whose lines may be too long to hold.
func (p *Peer) writeCrowded(ctx context.Context, version history.Version, id string, out *bufio.Writer) error {
	var buf bytes.Buffer
	encoder := newEncoder(&buf)
	write := func(prefix string, v any, cut string) error {
		buf.Reset()
		buf.WriteString(prefix)
		if err := encoder.Encode(v); err != nil {
			return err
		}
		_, err := out.Write(bytes.TrimSuffix(buf.Bytes(), []byte(cut+"\n")))
		return err
	}
	var current, end string // the field whose line is open, and what closes that
	err := p.db.EachConflict(ctx, version, id, func(field string, v record.Value) error {
		separator := ","
		if end == "" || field != current {
			if err := write(end, Conflict{ID: id, Field: field, Values: []ConflictValue{}}, "]}"); err != nil {
				return err
			}
			current, end, separator = field, "]}\n", ""
		}
		return write(separator, newConflictValue(v), "")
	})
	if err == nil {
		_, err = out.WriteString(end)
	}
	return err
}

func newConflictValue(v record.Value) ConflictValue {
	return ConflictValue{Value: v.JSON, Writer: v.Dot.Writer.String(), Time: dotTime(v.Dot)}
}

func newConflict(id []byte, c record.Conflict) Conflict {
	conflict := Conflict{ID: string(id), Field: c.Field}
	for _, v := range slices.Backward(c.Values) {
		conflict.Values = append(conflict.Values, newConflictValue(v))
	}
	if c.Field == record.DeletedField { // the edit is shown, however old: "false" sorts before "true"
		slices.SortStableFunc(conflict.Values, func(a, b ConflictValue) int { return slices.Compare(a.Value, b.Value) })
	}
	return conflict
}

// Resolve implements DB.
func (p *Peer) Resolve(ctx context.Context, r Resolution) (CommitResult, error) {
	head := p.db.Head()
	found := false
	err := p.db.EachConflict(ctx, head, r.ID, func(field string, _ record.Value) error {
		found = found || field == r.Field
		return nil
	})
	if err != nil {
		return CommitResult{}, err
	}
	if !found {
		return CommitResult{}, op.BadInput("record %q has no conflict in field %q", r.ID, r.Field)
	}
	edit := map[string]any{"op": "patch", "id": r.ID}
	switch value := string(bytes.TrimSpace(r.Value)); {
	case r.Field != record.DeletedField:
		edit["set"] = map[string]json.RawMessage{r.Field: r.Value}
	case value == "true":
		edit["op"] = "delete"
	case value != "false":
		return CommitResult{}, op.BadInput("%s must be true, to delete the record, or false, to keep it", record.DeletedField)
	}
	var line bytes.Buffer
	if err := newEncoder(&line).Encode(edit); err != nil {
		return CommitResult{}, op.BadInput("the value is not JSON: %w", err)
	}
	w, err := p.db.Commit(ctx, &line, &head, fmt.Sprintf("Resolve %.200s of %.200s", r.Field, r.ID))
	if err != nil {
		return CommitResult{}, err
	}
	p.noteWrite()
	return CommitResult{Root: w.Root.String(), Edits: w.Edits}, nil
}
