package tidewater

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
)

// writeOrigins ends the answer to a query for Origins.
func (p *Peer) writeOrigins(ctx context.Context, finder credit.Finder, records *credit.Origins, w io.Writer) ([]Origin, error) {
	origins, spans, err := records.Find(core.Offline(ctx), finder, p.datasetNames)
	if err != nil || slices.ContainsFunc(origins, func(o Origin) bool { return o.Partial }) && !core.AtSea(ctx) {
		origins, spans, err = records.Find(ctx, finder, p.datasetNames)
	}
	if err != nil {
		return nil, err
	}
	out := bufio.NewWriter(w) // keeps its first error for Flush
	for _, s := range spans {
		fmt.Fprintf(out, "[%d,%d]\n", s.Records, s.Origin)
	}
	return origins, out.Flush()
}

// datasetNames returns those that an import was given, or found in its archive. The start of made ids needs no note.
func (p *Peer) datasetNames(ctx context.Context, info history.Info) ([][]string, error) {
	run, err := p.core.DB.LoadRun(ctx, info)
	if err != nil {
		return nil, err
	}
	names := make([][]string, len(run.Commits))
	for i, c := range run.Commits {
		if c.Kind == history.Import {
			names[i] = slices.DeleteFunc(importer.DatasetNames(c.Table)[:2], func(name string) bool { return name == "" })
		}
	}
	return names, nil
}
