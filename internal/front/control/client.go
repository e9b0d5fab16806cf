package control

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"

	"tidewater"
	"tidewater/internal/base/op"
)

// A Client is the [tidewater.DB] of the peer that serves a folder. It is safe
// for concurrent use. When Commit or Import fails before its input has ended,
// a read of that input may still be under way.
type Client struct {
	dir    string
	folder folderID

	mu    sync.Mutex
	spare net.Conn // the connection that Dial made, until a call takes it
}

var _ tidewater.DB = (*Client)(nil)

// Dial returns a client of the peer that serves dir, or an error if none does.
func Dial(ctx context.Context, dir string) (*Client, error) {
	var conn net.Conn
	folder, err := identify(dir)
	if err == nil {
		conn, err = dial(ctx, dir)
	}
	if err != nil {
		return nil, fmt.Errorf("no peer is serving %s: %w", dir, err)
	}
	return &Client{dir: dir, folder: folder, spare: conn}, nil
}

// connection returns a connection that no other call has used.
func (c *Client) connection(ctx context.Context) (net.Conn, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if conn := c.takeSpare(); conn != nil {
		return conn, nil
	}
	conn, err := dial(ctx, c.dir)
	if err != nil {
		return nil, op.Unreachable("the peer that was serving %s has stopped, so run the command again: %w", c.dir, err)
	}
	return conn, nil
}

func (c *Client) takeSpare() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn := c.spare
	c.spare = nil
	return conn
}

// Close leaves the peer running.
func (c *Client) Close() error {
	if conn := c.takeSpare(); conn != nil {
		return conn.Close()
	}
	return nil
}

func (c *Client) Commit(ctx context.Context, edits io.Reader, o tidewater.CommitOptions) (tidewater.CommitResult, error) {
	return exchange[tidewater.CommitResult](ctx, c, "commit", o, edits, io.Discard)
}

func (c *Client) Import(ctx context.Context, records io.Reader, o tidewater.ImportOptions) (tidewater.ImportResult, error) {
	return exchange[tidewater.ImportResult](ctx, c, "import", o, records, io.Discard)
}

func (c *Client) Resolve(ctx context.Context, r tidewater.Resolution) (tidewater.CommitResult, error) {
	return call[tidewater.CommitResult](ctx, c, "resolve", r)
}

func (c *Client) Revert(ctx context.Context, o tidewater.RevertOptions) (tidewater.RevertResult, error) {
	return call[tidewater.RevertResult](ctx, c, "revert", o)
}

func (c *Client) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	return exchange[tidewater.QueryResult](ctx, c, "query", q, nil, w)
}

func (c *Client) Summary(ctx context.Context, q tidewater.SummaryQuery, w io.Writer) (tidewater.QueryResult, error) {
	return exchange[tidewater.QueryResult](ctx, c, "summary", q, nil, w)
}

func (c *Client) Overview(ctx context.Context, q tidewater.OverviewQuery) (tidewater.Overview, error) {
	return call[tidewater.Overview](ctx, c, "overview", q)
}

func (c *Client) FieldTypes(ctx context.Context, f tidewater.Filter, root string) (tidewater.FieldTypes, error) {
	return call[tidewater.FieldTypes](ctx, c, "field-types", tidewater.Query{Filter: f, Root: root})
}

func (c *Client) ImportTaxa(ctx context.Context, taxa io.Reader, o tidewater.TaxaOptions) (tidewater.TaxaResult, error) {
	return exchange[tidewater.TaxaResult](ctx, c, "import-taxa", o, taxa, io.Discard)
}

func (c *Client) Get(ctx context.Context, id, root string) (tidewater.Record, error) {
	return call[tidewater.Record](ctx, c, "get", pair{id, root})
}

func (c *Client) Conflicts(ctx context.Context, root string, w io.Writer) error {
	return errorOf(exchange[none](ctx, c, "conflicts", root, nil, w))
}

func (c *Client) ExplainConflicts(ctx context.Context, q tidewater.ConflictQuery, w io.Writer) error {
	return errorOf(exchange[none](ctx, c, "explain-conflicts", q, nil, w))
}

func (c *Client) Pending(ctx context.Context, f tidewater.Filter, w io.Writer) error {
	return errorOf(exchange[none](ctx, c, "pending", f, nil, w))
}

func (c *Client) PendingUnjudged(ctx context.Context, f tidewater.Filter) ([]tidewater.Unjudged, error) {
	return call[[]tidewater.Unjudged](ctx, c, "pending-unjudged", f)
}

func (c *Client) PendingEdits(ctx context.Context, f tidewater.Filter, w io.Writer) error {
	return errorOf(exchange[none](ctx, c, "pending-edits", f, nil, w))
}

func (c *Client) Diff(ctx context.Context, a, b string, w io.Writer) error {
	return errorOf(exchange[none](ctx, c, "diff", pair{a, b}, nil, w))
}

func (c *Client) Log(ctx context.Context, root string, limit int) ([]tidewater.CommitInfo, error) {
	return c.LogWith(ctx, tidewater.LogQuery{Root: root, Limit: limit})
}

func (c *Client) Writers(ctx context.Context, root string) ([]tidewater.WriterTip, error) {
	return call[[]tidewater.WriterTip](ctx, c, "writers", root)
}

func (c *Client) History(ctx context.Context, id, root string) (tidewater.History, error) {
	return call[tidewater.History](ctx, c, "history", pair{id, root})
}

func (c *Client) WriteHistory(ctx context.Context, id, root string, w io.Writer) (truncated bool, err error) {
	return exchange[bool](ctx, c, "write-history", pair{id, root}, nil, w)
}

func (c *Client) Merge(ctx context.Context, roots []string) (string, error) {
	return call[string](ctx, c, "merge", roots)
}

func (c *Client) Verify(ctx context.Context, root string, o tidewater.VerifyOptions) (tidewater.VerifyResult, error) {
	return call[tidewater.VerifyResult](ctx, c, "verify", verifyArgs{root, o})
}

func (c *Client) Tag(ctx context.Context, name, root string) (string, error) {
	return call[string](ctx, c, "tag", pair{name, root})
}

func (c *Client) Untag(ctx context.Context, name string) error {
	return errorOf(call[none](ctx, c, "untag", name))
}

func (c *Client) ShareTag(ctx context.Context, name, root string) (string, error) {
	return call[string](ctx, c, "share-tag", pair{name, root})
}

func (c *Client) UnshareTag(ctx context.Context, name string) error {
	return errorOf(call[none](ctx, c, "unshare-tag", name))
}

func (c *Client) Measure(ctx context.Context, f tidewater.Filter) (tidewater.Size, error) {
	return call[tidewater.Size](ctx, c, "measure", f)
}

func (c *Client) Keep(ctx context.Context, f tidewater.Filter) (tidewater.KeepResult, error) {
	return call[tidewater.KeepResult](ctx, c, "keep", f)
}

func (c *Client) Release(ctx context.Context, f *tidewater.Filter) (int, error) {
	return call[int](ctx, c, "release", f)
}

func (c *Client) Sync(ctx context.Context, o tidewater.SyncOptions) (tidewater.SyncResult, error) {
	return call[tidewater.SyncResult](ctx, c, "sync", o)
}

func (c *Client) Status(ctx context.Context) (tidewater.Status, error) {
	return call[tidewater.Status](ctx, c, "status", none{})
}

func (c *Client) AwaitCaughtUp(ctx context.Context) error {
	return errorOf(call[none](ctx, c, "await-caught-up", none{}))
}

func (c *Client) OwnStatus(ctx context.Context) (tidewater.Status, error) {
	return call[tidewater.Status](ctx, c, "own-status", none{})
}

func (c *Client) Invite(ctx context.Context, role string) (string, error) {
	return call[string](ctx, c, "invite", role)
}

func (c *Client) Name(ctx context.Context, member, name string) error {
	return errorOf(call[none](ctx, c, "name", pair{member, name}))
}

func (c *Client) Members(ctx context.Context) ([]tidewater.MemberInfo, error) {
	return call[[]tidewater.MemberInfo](ctx, c, "members", none{})
}

func (c *Client) Revoke(ctx context.Context, peer string) error {
	return errorOf(call[none](ctx, c, "revoke", peer))
}

func (c *Client) SetCopies(ctx context.Context, copies int) error {
	return errorOf(call[none](ctx, c, "copies", copies))
}

func (c *Client) Retire(ctx context.Context, peer string) error {
	return errorOf(call[none](ctx, c, "retire", peer))
}

func (c *Client) Missing(ctx context.Context) ([]string, error) {
	return call[[]string](ctx, c, "missing", none{})
}

func (c *Client) Collect(ctx context.Context) (tidewater.CollectResult, error) {
	return call[tidewater.CollectResult](ctx, c, "collect", none{})
}

func (c *Client) Repair(ctx context.Context) (tidewater.RepairResult, error) {
	return c.RepairWith(ctx, tidewater.RepairOptions{})
}

func (c *Client) RepairWith(ctx context.Context, o tidewater.RepairOptions) (tidewater.RepairResult, error) {
	return call[tidewater.RepairResult](ctx, c, "repair", o)
}

func errorOf(_ none, err error) error { return err }
