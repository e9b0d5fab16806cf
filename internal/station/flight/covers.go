package flight

import (
	"bytes"
	"context"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// scatteredRuns is how many stretches of segments, for each station, some rows must lie in for nearly every job to need them.
const scatteredRuns = 8

// covers reads where the held rows of a stage lie. Hundreds of holders may each have rows for most
// segments, so their covers are joined before they are turned into keys.
type covers struct {
	src   chunk.Source
	byTop map[chunk.Hash]*covered
}

// covered is the cells of one grid that have rows.
type covered struct {
	grid  *settle.Grid // nil if it or a cover can't be read: then the rows may be anywhere
	cells settle.Cells
}

func (c covers) add(rows epoch.Rows) {
	if !rows.Held() {
		return
	}
	top := rows.Cover.Top
	if c.byTop[top] == nil {
		c.byTop[top] = &covered{grid: settle.NewGrid(c.src, top)}
	}
	if _, err := c.byTop[top].cells.Add(rows.Cover); err != nil {
		c.byTop[top].grid = nil
	}
}

// all returns keys that include all the rows that were added.
func (c covers) all(ctx context.Context) (spans prolly.Spans) {
	for _, one := range c.byTop {
		spans = spans.Union(one.spans(ctx, one.cells))
	}
	return spans
}

func (c *covered) spans(ctx context.Context, cells settle.Cells) prolly.Spans {
	if c.grid != nil {
		if spans, err := c.grid.Keys(ctx, cells); err == nil {
			return spans
		}
	}
	c.grid = nil
	return builder.Everything
}

// touches returns the tasks that may need some rows that were added: all, if those lie in more than most stretches.
func (c covers) touches(ctx context.Context, rows epoch.Rows, tasks []prolly.Task, most int) epoch.Bits {
	if !rows.Held() {
		return nil
	}
	if rows.Cover.Runs() <= most {
		var cells settle.Cells
		_, _ = cells.Add(rows.Cover) // add has noted any error
		return tasksIn(tasks, c.byTop[rows.Cover.Top].spans(ctx, cells))
	}
	return epoch.AllBits(len(tasks))
}

// tasksIn returns the tasks that reach into the spans.
func tasksIn(tasks []prolly.Task, spans prolly.Spans) epoch.Bits {
	if len(spans) == 0 {
		return nil
	}
	bits := epoch.NewBits(len(tasks))
	for t := 0; t < len(tasks) && len(spans) > 0; {
		if tasks[t].Span.Overlaps(spans[0]) {
			bits.Set(t)
			t++
		} else if bytes.Compare(tasks[t].Span.Lo, spans[0].Lo) < 0 {
			t++
		} else {
			spans = spans[1:]
		}
	}
	return bits
}
