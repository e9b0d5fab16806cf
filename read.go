package tidewater

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/atlas"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/record"
)

// outputBytes is how much of an answer is written at once.
const outputBytes = 256 << 10

// Query implements DB.
func (p *Peer) Query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	ctx = fetch.ForReading(ctx)
	query := atlas.Query{Filter: index.Filter(q.Filter)}
	if _, err := index.Compile(query.Filter); err != nil {
		return QueryResult{}, err
	}
	var err error
	if query.After, err = base64.RawURLEncoding.DecodeString(q.After); err != nil || q.Limit < 0 {
		return QueryResult{}, op.BadInput("the limit, or the place to go on from, is not one that a query can have")
	}
	if q.Scan {
		query.Range = index.Documents
	}
	root, release, err := p.db.ResolveToRead(ctx, q.Root)
	defer release()
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String()}
	var out, last []byte
	reading, err := p.db.Query(ctx, root.Version, query, func(key []byte, state record.State) (err error) {
		if q.Limit > 0 && result.Records == q.Limit {
			result.Next = base64.RawURLEncoding.EncodeToString(last)
			return atlas.Stop
		}
		if result.Records++; result.Records == q.Limit {
			last = slices.Clone(key)
		}
		switch {
		case q.Count:
			return nil
		case len(q.Fields) > 0:
			out = state.AppendFields(out, index.ID(key), q.Fields)
		default:
			out = state.AppendJSON(out, index.ID(key))
		}
		if out = append(out, '\n'); len(out) >= outputBytes {
			_, err = w.Write(out)
			out = out[:0]
		}
		return err
	})
	if err == nil && len(out) > 0 {
		_, err = w.Write(out)
	}
	result.Plan = Plan{
		Index: reading.Range.String(), Nodes: reading.Nodes, Leaves: reading.Leaves, Entries: reading.Entries,
		PendingEdits: reading.PendingEdits, Fetched: reading.Fetched.Nodes, FetchedBytes: reading.Fetched.Bytes,
	}
	return result, p.explain(ctx, err, root.Version)
}

// explain says so if a read failed because the stations have collected its root.
func (p *Peer) explain(ctx context.Context, err error, versions ...history.Version) error {
	if err == nil || !p.online() {
		return err
	}
	return p.db.Explain(ctx, err, versions...)
}

// Get implements DB.
func (p *Peer) Get(ctx context.Context, id, root string) (Record, error) {
	ctx = fetch.ForReading(ctx)
	if err := checkID(id); err != nil {
		return Record{}, err
	}
	named, release, err := p.db.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return Record{}, err
	}
	state, err := p.db.Get(ctx, named.Version, id)
	if err != nil {
		return Record{}, p.explain(ctx, err, named.Version)
	}
	if !state.Live() {
		return Record{}, fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	return Record{Root: named.Hash.String(), Doc: state.AppendJSON(nil, []byte(id))}, nil
}

func checkID(id string) error {
	if id == "" || len(id) > record.MaxID {
		return op.BadInput("an id has from 1 to %d bytes", record.MaxID)
	}
	return nil
}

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

// dotTime returns a commit's time, as near as JSON can say it: a writer's clock may be anything.
func dotTime(d record.Dot) time.Time {
	const first, last = -62135596800_000, 253402300799_999 // the years 1 to 9999
	return time.UnixMilli(min(max(d.Time, first), last)).UTC()
}

// Diff implements DB.
func (p *Peer) Diff(ctx context.Context, a, b string, w io.Writer) error {
	ctx = fetch.ForReading(ctx)
	versions, err := p.versions(ctx, a, b)
	if err != nil {
		return err
	}
	type line struct {
		ID     string          `json:"id"`
		Before json.RawMessage `json:"before"`
		After  json.RawMessage `json:"after"`
	}
	out := bufio.NewWriterSize(w, outputBytes)
	encoder := newEncoder(out)
	err = p.db.Diff(ctx, versions[0], versions[1], func(id, before, after []byte) error {
		return encoder.Encode(line{string(id), before, after})
	})
	if err != nil {
		return p.explain(ctx, err, versions...)
	}
	return out.Flush()
}

func commitInfo(c atlas.Logged) CommitInfo {
	return CommitInfo{
		Root: c.Hash.String(), Peer: member.ID(c.Author).String(), Writer: c.Dot.Writer.String(), Seq: c.Dot.Seq,
		Time: dotTime(c.Dot), Message: c.Message, Edits: int64(c.Edits),
	}
}

// Log implements DB.
func (p *Peer) Log(ctx context.Context, root string, limit int) ([]CommitInfo, error) {
	ctx = fetch.ForReading(ctx)
	named, err := p.db.Resolve(ctx, root)
	if err != nil {
		return nil, err
	}
	commits, err := p.db.Log(ctx, named.Version, max(limit, 0))
	log := make([]CommitInfo, len(commits))
	for i, c := range commits {
		log[i] = commitInfo(c)
	}
	return log, err
}

// Writers implements DB.
func (p *Peer) Writers(ctx context.Context, root string) ([]WriterTip, error) {
	named, err := p.db.Resolve(ctx, root)
	if err != nil {
		return nil, err
	}
	tips, err := p.db.LogTips(ctx, named.Version)
	writers := make([]WriterTip, len(tips))
	for i, t := range tips {
		writers[i] = WriterTip{Root: t.Hash.String(), Writer: t.Writer.String(), Seq: t.Seq}
	}
	return writers, err
}

// History implements DB.
func (p *Peer) History(ctx context.Context, id, root string) (History, error) {
	ctx = fetch.ForReading(ctx)
	if err := checkID(id); err != nil {
		return History{}, err
	}
	named, release, err := p.db.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return History{}, err
	}
	found, whole, err := p.db.History(ctx, named.Version, id)
	if err == nil && len(found) == 0 {
		err = fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	changes := make([]Change, len(found))
	for i, c := range found {
		changes[i] = Change{CommitInfo: commitInfo(c.Logged), Edit: c.Edit.AppendJSON(nil)}
	}
	return History{Changes: changes, Truncated: !whole}, err
}

// typicalRecordBytes is what a kept record takes on disk, as measured on survey data.
const typicalRecordBytes = 130

// Measure implements DB.
func (p *Peer) Measure(ctx context.Context, f Filter) (Size, error) {
	records, err := p.db.Measure(ctx, index.Filter(f))
	return Size{Records: int64(records), Bytes: int64(records) * typicalRecordBytes}, err
}

// Keep implements DB.
func (p *Peer) Keep(ctx context.Context, f Filter) (KeepResult, error) {
	version, records, err := p.db.Keep(ctx, index.Filter(f))
	if err != nil {
		return KeepResult{}, err
	}
	named, err := p.db.Name(ctx, version)
	return KeepResult{Root: named.Hash.String(), Records: records}, err
}

// Release implements DB.
func (p *Peer) Release(ctx context.Context, f *Filter) (int, error) {
	return p.db.Release(ctx, (*index.Filter)(f))
}
