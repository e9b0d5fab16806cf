package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
)

// The two ends of the calls about rules and publishing.

func publishRoutes(mux *router, db tidewater.DB) {
	handle(mux, "publish", func(ctx context.Context, a publishArgs) (tidewater.PublishResult, error) {
		if own, _ := identify(a.Nearest); own != a.NearestID {
			return tidewater.PublishResult{}, op.BadInput("%s is another folder, or none, to the process that serves this peer, %s", a.Nearest, sandboxHint)
		}
		result, err := Publish(ctx, db, a.From, a.Dir, a.Options, tidewater.Options{})
		if errors.Is(err, syscall.EROFS) {
			err = fmt.Errorf("%w; it is so to the process that serves this peer, %s", err, sandboxHint)
		}
		return result, err
	})
	handleDownload(mux, "show-publication", func(ctx context.Context, o tidewater.ShowOptions, w io.Writer) (none, error) {
		return none{}, db.ShowPublication(ctx, o, w)
	})
	handleUpload(mux, "take-publication", db.TakePublication)
	handle(mux, "set-rules", db.SetRules)
	handle(mux, "replace-rules", db.ReplaceRules)
	handle(mux, "rules", func(ctx context.Context, _ none) (tidewater.RuleSet, error) { return db.Rules(ctx) })
	handle(mux, "publications", func(ctx context.Context, _ none) ([]tidewater.Publication, error) { return db.Publications(ctx) })
}

func (c *Client) SetRules(ctx context.Context, yaml string) (tidewater.RuleSet, error) {
	return call[tidewater.RuleSet](ctx, c, "set-rules", yaml)
}

func (c *Client) ReplaceRules(ctx context.Context, edited tidewater.RuleSet) (tidewater.RuleSet, error) {
	return call[tidewater.RuleSet](ctx, c, "replace-rules", edited)
}

func (c *Client) Rules(ctx context.Context) (tidewater.RuleSet, error) {
	return call[tidewater.RuleSet](ctx, c, "rules", none{})
}

func (c *Client) Publications(ctx context.Context) ([]tidewater.Publication, error) {
	return call[[]tidewater.Publication](ctx, c, "publications", none{})
}

func (c *Client) TakePublication(ctx context.Context, frames io.Reader, o tidewater.TakeOptions) (string, error) {
	return exchange[string](ctx, c, "take-publication", o, frames, io.Discard)
}

func (c *Client) ShowPublication(ctx context.Context, o tidewater.ShowOptions, w io.Writer) error {
	_, err := exchange[none](ctx, c, "show-publication", o, nil, w)
	return err
}

type publishArgs struct {
	From, Dir string
	Options   tidewater.PublishOptions
	// Nearest is Dir, or the last folder on the way to it that exists. A service may have another under that path.
	Nearest   string
	NearestID folderID
}

const sandboxHint = "as in a service's sandbox; publish to a folder that both can write, which for the packaged service is /var/lib/tidewater-public"

func newPublishArgs(from, dir string, o tidewater.PublishOptions) publishArgs {
	for a := (publishArgs{From: from, Dir: dir, Options: o, Nearest: dir}); ; a.Nearest = filepath.Dir(a.Nearest) {
		var err error
		if a.NearestID, err = identify(a.Nearest); err == nil || a.Nearest == filepath.Dir(a.Nearest) {
			return a
		}
	}
}

// Publish is [tidewater.Peer.Publish] to the atlas in dir, which is created if there is none. db has the folder from.
// The secrets never leave the process that has that open, so it is the one that reaches dir.
func Publish(ctx context.Context, db tidewater.DB, from, dir string, o tidewater.PublishOptions, open tidewater.Options) (tidewater.PublishResult, error) {
	from, errFrom := filepath.Abs(from)
	dir, err := filepath.Abs(dir)
	if err = errors.Join(errFrom, err); err != nil {
		return tidewater.PublishResult{}, err
	} else if client, served := db.(*Client); served {
		return call[tidewater.PublishResult](ctx, client, "publish", newPublishArgs(from, dir, o))
	}
	source, ok := db.(*tidewater.Peer)
	if !ok {
		return tidewater.PublishResult{}, op.BadInput("this peer can't publish")
	} else if isInside(from, dir) || isInside(dir, from) {
		return tidewater.PublishResult{}, op.BadInput("%s and this peer's folder are the same, or one is in the other; publish to a folder apart", dir)
	}
	if _, err := member.Load(dir); errors.Is(err, fs.ErrNotExist) {
		return publishAfresh(ctx, source, dir, o, open)
	}
	public, err := Connect(ctx, dir, open)
	if err != nil {
		return tidewater.PublishResult{}, err
	}
	defer public.Close() // what it has confirmed is saved
	return source.Publish(ctx, public, o)
}

// publishAfresh leaves no atlas behind if the publication is refused.
func publishAfresh(ctx context.Context, source *tidewater.Peer, dir string, o tidewater.PublishOptions, open tidewater.Options) (tidewater.PublishResult, error) {
	if o.DryRun {
		return source.Publish(ctx, nil, o)
	}
	files, err := os.ReadDir(dir)
	isNew := errors.Is(err, fs.ErrNotExist)
	if len(files) > 0 && !peer.ClearUnfinishedInit(dir) || err != nil && !isNew {
		return tidewater.PublishResult{}, op.BadInput("%s is no atlas, and no empty folder; publish to a new one", dir)
	}
	public, err := tidewater.Init(dir, 0, open)
	if err != nil {
		return tidewater.PublishResult{}, err
	}
	made, _ := os.ReadDir(dir)
	result, err := source.Publish(ctx, public, o)
	if public.Close(); errors.Is(err, op.ErrBadInput) {
		for _, file := range made {
			_ = os.RemoveAll(filepath.Join(dir, file.Name())) // or an empty atlas is left, which the next publication uses
		}
		if isNew {
			_ = os.Remove(dir)
		}
	}
	return result, err
}

// isInside reports whether a path is a folder, or lies under it, by whatever names.
func isInside(path, folder string) bool {
	outer, err := os.Stat(folder)
	if err != nil {
		return false
	}
	for ; ; path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, outer) {
			return true
		} else if filepath.Dir(path) == path {
			return false
		}
	}
}
