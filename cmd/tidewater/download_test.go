package main

import (
	"context"
	"io"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/control"
)

// halfAnswers is a peer that loses its link in the middle of every answer.
type halfAnswers struct{ tidewater.DB }

func (halfAnswers) OwnStatus(context.Context) (tidewater.Status, error) {
	return tidewater.Status{}, nil
}

func (halfAnswers) Conflicts(_ context.Context, _ string, w io.Writer) error {
	io.WriteString(w, records("half", 1000, 200))
	return op.Unreachable("the link went down")
}

func (h halfAnswers) DiffWith(ctx context.Context, _ tidewater.DiffQuery, w io.Writer) (tidewater.DiffStat, error) {
	return tidewater.DiffStat{}, h.Conflicts(ctx, "", w)
}

func (h halfAnswers) Query(ctx context.Context, _ tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	return tidewater.QueryResult{}, h.Conflicts(ctx, "", w)
}

func TestFailedAnswerPrintsNothing(t *testing.T) {
	t.Parallel()
	f := folder{t, t.TempDir()}
	peer, err := control.Serve(f.dir, halfAnswers{})
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	for command, prints := range map[string]bool{"query": false, "diff a b": false, "conflicts": false, "query --stream": true} {
		stdout, stderr, status := f.run("", strings.Fields(command)...)
		if status != exitUnreachable || (stdout != "") != prints || !strings.Contains(stderr, "the link went down") {
			t.Errorf("%s: exit status %d after %d bytes: %s", command, status, len(stdout), stderr)
		}
	}
}
