//go:build linux

package sidebyside

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"text/tabwriter"
	"time"

	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A versioned system can branch and merge. The methods are called once each, in this order.
type versioned interface {
	// load imports and indexes the base records.
	load(ctx context.Context) (timing, error)
	// collect collects garbage, and returns the bytes on disk.
	collect(ctx context.Context) (int64, error)
	// handIn makes the first version, and returns the bytes that it takes to deliver
	// it to a peer that has the base.
	handIn(ctx context.Context, v *survey.Voyage) (int64, error)
	// branch makes the second version from the base, with its indexes.
	branch(ctx context.Context, v *survey.Voyage) (timing, error)
	// merge merges the two. The remaining methods read the result.
	merge(ctx context.Context) (timing, error)
	count(ctx context.Context) (int64, error)
	query(ctx context.Context, f survey.Filter, ndjson io.Writer) error
}

type figures struct {
	load, branch, merge timing
	disk, handedIn      int64
}

func (b *bench) againstDolt(ctx context.Context, wave *oracle.Wave) error {
	d, err := newDolt(ctx, b.dolt, b.Path("dolt"), b.World)
	if err != nil {
		return err
	}
	theirs, err := b.measure(ctx, d, wave)
	if err != nil {
		return fmt.Errorf("on Dolt: %w", err)
	}
	if err := os.RemoveAll(d.dir); err != nil {
		return err
	}
	ours, err := b.measure(ctx, &tidewater{bench: b}, wave)
	if err != nil {
		return fmt.Errorf("on Tidewater: %w", err)
	}
	return b.printFigures(ours, theirs)
}

func (b *bench) measure(ctx context.Context, s versioned, wave *oracle.Wave) (f figures, err error) {
	if f.load, err = s.load(ctx); err != nil {
		return f, err
	}
	if f.disk, err = s.collect(ctx); err != nil {
		return f, err
	}
	log.Printf("%d bytes on disk", f.disk)
	if f.handedIn, err = s.handIn(ctx, wave.Scripts[0].Voyage); err != nil {
		return f, err
	}
	log.Printf("%d bytes handed in", f.handedIn)
	if f.branch, err = s.branch(ctx, wave.Scripts[1].Voyage); err != nil {
		return f, err
	}
	if f.merge, err = s.merge(ctx); err != nil {
		return f, err
	}
	return f, b.checkMerged(ctx, s, wave)
}

// checkMerged compares the number of records, and the answers to checkedFilters, with the model.
func (b *bench) checkMerged(ctx context.Context, s versioned, wave *oracle.Wave) error {
	count, err := s.count(ctx)
	if err != nil {
		return err
	}
	if want := wave.Count(wave.All(), survey.Filter{}); count != want {
		return fmt.Errorf("the merge has %d records, not %d", count, want)
	}
	filters, err := b.checkedFilters(wave)
	if err != nil {
		return err
	}
	checked := 0
	for _, f := range filters {
		var answer bytes.Buffer
		if err := s.query(ctx, f, &answer); err != nil {
			return err
		}
		n, err := wave.Check(wave.All(), f, &answer)
		if err != nil {
			return err
		}
		checked += n
	}
	log.Printf("right: the count of %d, and %d records in %d answers", count, checked, len(filters))
	return nil
}

// checkedFilters are a query on each index, the areas that the voyages corrected, and the
// time in which they collected their new records.
func (b *bench) checkedFilters(wave *oracle.Wave) ([]survey.Filter, error) {
	newYear := func(year int) int64 { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Unix() }
	filters := []survey.Filter{{Period: &survey.Period{From: newYear(2025), To: newYear(2100)}}}
	for _, shape := range []survey.Shape{survey.ShapeSpecies, survey.ShapeBox, survey.ShapeTime} {
		f, err := b.World.Query(shape, 0, b.World.Records/200)
		if err != nil {
			return nil, err
		}
		filters = append(filters, f)
	}
	for _, s := range wave.Scripts {
		filters = append(filters, s.Keep...)
	}
	return filters, nil
}

func (b *bench) printFigures(ours, theirs figures) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	times := func(name string, ours, theirs timing) {
		fmt.Fprintf(w, "%s\t%v\t%v\t%.2f\n", name, ours, theirs, theirs.wall.Seconds()/ours.wall.Seconds())
	}
	sizes := func(name, unit string, per float64, ours, theirs int64) {
		fmt.Fprintf(w, "%s\t%.1f %s\t%.1f %s\t%.2f\n", name, float64(ours)/per, unit, float64(theirs)/per, unit, float64(theirs)/float64(ours))
	}
	fmt.Fprintln(w, "\tTidewater\tDolt\tDolt / Tidewater")
	times("import", ours.load, theirs.load)
	times("make one side", ours.branch, theirs.branch)
	times("merge", ours.merge, theirs.merge)
	sizes("hand in one side", "MB", 1e6, ours.handedIn, theirs.handedIn)
	sizes("disk a record", "B", float64(b.World.Records), ours.disk, theirs.disk)
	return w.Flush()
}
