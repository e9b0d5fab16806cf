package flight

import (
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
	spans prolly.Spans // of each cell
	tasks []taskRange  // likewise; nil until they are needed
}

// A taskRange is the tasks from one number up to another.
type taskRange struct{ from, to int32 }

func (c covers) add(rows epoch.Rows) {
	if !rows.Held() {
		return
	}
	top := rows.Cover.Top
	if c.byTop[top] == nil {
		c.byTop[top] = &covered{grid: settle.NewGrid(c.src, top)}
	}
	if c.byTop[top].cells.Add(rows.Cover) != nil {
		c.byTop[top].grid = nil
	}
}

// all returns keys that include all the rows that were added.
func (c covers) all(ctx context.Context) (spans prolly.Spans) {
	for _, one := range c.byTop {
		var err error
		if one.grid != nil {
			one.spans, err = one.grid.Keys(ctx, one.cells)
		}
		if one.grid == nil || err != nil {
			one.grid, one.spans = nil, builder.Everything
		}
		if spans == nil {
			spans = one.spans
		} else {
			spans = spans.Union(one.spans)
		}
	}
	return spans
}

// against returns what finds the tasks that may need some rows that were added. That is every task, if the rows
// lie in more than most stretches. It must be called after all.
func (c covers) against(tasks *prolly.TaskList, most int) (touches func(epoch.Rows) epoch.Bits) {
	every := epoch.AllBits(tasks.Len())
	return func(rows epoch.Rows) epoch.Bits {
		one := c.byTop[rows.Cover.Top]
		if !rows.Held() {
			return nil
		} else if one.grid == nil || rows.Cover.Runs() > most {
			return every
		} else if one.tasks == nil {
			one.tasks = tasksIn(tasks, one.spans)
		}
		bits := epoch.NewBits(tasks.Len())
		one.cells.Places(rows.Cover, func(cell int) {
			for t := one.tasks[cell].from; t < one.tasks[cell].to; t++ {
				bits.Set(int(t))
			}
		})
		return bits
	}
}

// tasksIn returns the tasks that reach into each of the spans.
func tasksIn(tasks *prolly.TaskList, spans prolly.Spans) []taskRange {
	ranges, from := make([]taskRange, len(spans)), 0
	for i, span := range spans {
		for from < tasks.Len() && !tasks.Span(from).Overlaps(prolly.Span{Lo: span.Lo}) {
			from++
		}
		to := from
		for to < tasks.Len() && tasks.Span(to).Overlaps(span) {
			to++
		}
		ranges[i] = taskRange{int32(from), int32(to)}
	}
	return ranges
}
