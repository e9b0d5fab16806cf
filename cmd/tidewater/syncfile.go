package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"tidewater"
	"tidewater/internal/base/op"
)

func (a *app) syncToFile(path string) error {
	if path == "-" {
		return op.BadInput("the report goes to stdout, so --to-file needs a file's name")
	}
	var result tidewater.FileSyncResult
	target := followLinks(path)
	defer tidyIfStopped([]string{target})()
	err := replaceFile(target, func(f *os.File) error {
		return a.tell(func(ctx context.Context, db tidewater.DB) (err error) {
			result, err = db.SyncToFile(ctx, f)
			return err
		})
	})
	if err != nil {
		return err
	}
	return a.reportLine(result, "Saved %s with %s in %s. They stay aboard until a sync finds them settled.",
		count(result.Commits, "commit"), count(result.Edits, "edit"), path)
}

func (a *app) syncFromFile(path string) error {
	in, err := a.openInput(path)
	if err != nil {
		return err
	}
	defer in.Close()
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.FileSyncResult, error) {
		return db.SyncFromFile(ctx, in.reader(ctx))
	})
	if err != nil {
		return err
	}
	return a.report(result, func(w io.Writer) {
		fmt.Fprintf(w, "Took in %s with %s. The next sync settles those that are new.\n",
			count(result.Commits, "commit"), count(result.Edits, "edit"))
		describeCarried(w, result.Carried, result.SetAside)
	})
}
