package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/atomicfile"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
	"tidewater/internal/front/export"
)

func exportCommand(a *app) *cobra.Command {
	var q tidewater.Query
	var format string
	var p export.Publication
	cmd := &cobra.Command{
		Use:   "export FILE [FILTERS]",
		Short: "Save the records that match, for a GIS or a paper, and print their root",
		Long: `Export saves the matching records of one root in the format that FILE's name asks
for: .csv, .geojson, .parquet (GeoParquet), .zip (a Darwin Core Archive) or
.ndjson. All but the last name the root inside the file, so that it can be cited,
and the licences and citations of the records' data sets; for NDJSON those go to
FILE.credits.txt. FILE appears only when it is whole; - is stdout. If a credit
is out of reach, export exits 3 and leaves FILE alone. To stdout it then still
writes all the records.

` + filterHelp,
		Example: `  tidewater export cod.parquet --species "Gadus morhua" --from 2020
  tidewater export north-sea.zip --bbox=-5,50,15,62 --root cod-paper`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return a.export(args[0], format, q, p) },
	}
	addSearchFlags(cmd, &q.Filter)
	addRootFlag(cmd, &q.Root)
	cmd.Flags().Var((*fieldList)(&q.Fields), "fields", "save only these `FIELDS`, separated by commas")
	addChoiceFlag(cmd, &format, "format", "the format, whatever FILE is called", "csv", "geojson", "geoparquet", "dwca", "ndjson")
	flags := cmd.Flags()
	flags.StringVar(&p.Title, "title", "", "an archive's `TITLE`")
	flags.StringVar(&p.Abstract, "abstract", "", "`TEXT` that describes it")
	flags.StringVar(&p.Creator, "creator", "", "the `ORGANISATION` that publishes it")
	flags.StringVar(&p.Email, "email", "", "the `ADDRESS` of its contact")
	flags.StringVar(&p.Licence, "licence", "", "the `LICENCE` of the whole; GBIF and OBIS take CC0, CC-BY and CC-BY-NC")
	flags.StringVar(&p.Citation, "citation", "", "`TEXT` to cite it by")
	addChoiceFlag(cmd, &p.Core, "core", "its main table (default: event, if the records were imported under events)", "event", "occurrence")
	return cmd
}

func (a *app) export(path, formatName string, q tidewater.Query, p export.Publication) (err error) {
	format := export.Format(formatName)
	if format == "" {
		if format, err = export.FormatOf(path); err != nil {
			return err
		}
	}
	if err := p.Check(format); err != nil {
		return err
	}
	if err := a.checkCost(q.Filter); err != nil {
		return err
	}
	q.Credits = true
	layout := export.Layout{RootColumn: true, Publication: p}
	if path == "-" {
		result, err := a.print(q, format, layout)
		if err != nil {
			return err
		}
		a.explainNothing(q.Filter, result.Records)
		a.noteCredits(result.Credits)
		a.partUnlessCredited(result.Credits)
		return a.describeAnswer(result, false)
	}
	q.Origins = format == export.NDJSON
	answer, err := a.answer(q, format)
	if err != nil {
		return err
	}
	defer answer.Close()
	if answer.Credits.Incomplete {
		return op.Unreachable("some commits are out of reach, so a data set's credit may be missing, and nothing was saved; export again in port, or to - to have the records anyway")
	}
	if err := saveExport(path, answer, format, layout); err != nil {
		return err
	}
	a.explainNothing(q.Filter, answer.Records)
	a.noteAnswer(answer.QueryResult)
	a.noteOBIS(answer)
	a.noteCredits(answer.Credits)
	a.hint("Saved %s in %s.", count(answer.Records, "record"), path)
	return a.reportLine(object{"root": answer.Root, "records": answer.Records, "file": path, "format": format, "credits": answer.Credits}, "%s", answer.Root)
}

// saveExport writes an answer's file, and for NDJSON its credits and origins: beside both names, if path is a link.
func saveExport(path string, answer *export.Answer, format export.Format, layout export.Layout) error {
	target := followLinks(path)
	beside := map[string]func(io.Writer) error{} // nil for a file that is not to be there
	for _, name := range []string{target, path} {
		if format == export.NDJSON && isFile(target) {
			beside[name+dwc.CreditsSuffix], beside[name+dwc.OriginsSuffix] = creditsWriter(answer), originsWriter(answer)
		} else if isFile(target) {
			beside[name+dwc.OriginsSuffix] = nil
		}
	}
	names := slices.Sorted(maps.Keys(beside))
	defer tidyIfStopped(append([]string{target}, names...))()
	err := replaceFile(target, func(f *os.File) error {
		err := answer.Write(f, layout) // if that fails, an earlier export keeps its own credits
		for _, name := range names {
			if err == nil && beside[name] != nil {
				err = replaceFile(name, func(f *os.File) error { return beside[name](f) })
			}
		}
		return err
	})
	for _, name := range names { // an import would take those of an earlier export for these records'
		if info, missing := os.Stat(name); err == nil && beside[name] == nil && missing == nil && info.Mode().IsRegular() {
			err = cmp.Or(os.Remove(name), atomicfile.SyncFolderOf(vfs.Default, name))
		}
	}
	return err
}

func creditsWriter(answer *export.Answer) func(io.Writer) error {
	lines := answer.Credits.Lines()
	if len(lines) == 0 {
		return nil
	}
	return func(w io.Writer) error {
		_, err := fmt.Fprintln(w, strings.Join(lines, "\n"))
		return err
	}
}

func originsWriter(answer *export.Answer) func(io.Writer) error {
	if !answer.HasOrigins() {
		return nil
	}
	return answer.WriteOrigins
}

// beginning keeps a partial file from being made between the tidying and the end of the process.
var beginning sync.Mutex

// tidyIfStopped has a signal remove what replaceFile has begun for these paths, before it ends the process.
func tidyIfStopped(paths []string) (done func()) {
	signals, ended := make(chan os.Signal, 1), make(chan struct{})
	for _, s := range []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP} {
		if !signal.Ignored(s) {
			signal.Notify(signals, s)
		}
	}
	go func() {
		s, stopped := <-signals
		if !stopped {
			close(ended)
			return
		}
		beginning.Lock() // for good
		for _, path := range paths {
			os.Remove(partialName(path))
		}
		signal.Stop(signals)
		if self, err := os.FindProcess(os.Getpid()); err != nil || self.Signal(s) != nil { // a shell ends its loop only if the command dies of it
			os.Exit(exitFailed)
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
		<-ended
	}
}

// createPartial begins the file that is to replace path, with the permissions of that.
func createPartial(path string) (*os.File, error) {
	beginning.Lock()
	defer beginning.Unlock()
	old, err := os.Stat(path)
	if err != nil {
		return os.Create(partialName(path))
	}
	f, err := os.OpenFile(partialName(path), os.O_RDWR|os.O_CREATE|os.O_TRUNC, old.Mode().Perm())
	if err == nil {
		_ = f.Chmod(old.Mode().Perm()) // gives back what the umask took, where the file system can
	}
	return f, err
}

func partialName(path string) string { return fmt.Sprintf("%s.%d.partial", path, os.Getpid()) }

// answer holds a query's whole answer, and has let go of the folder.
func (a *app) answer(q tidewater.Query, format export.Format) (*export.Answer, error) {
	return ask(a, func(ctx context.Context, db tidewater.DB) (*export.Answer, error) {
		return export.Ask(ctx, db, q, format)
	})
}

// print writes a query's answer to stdout in a format, or nothing if the query fails.
func (a *app) print(q tidewater.Query, format export.Format, layout export.Layout) (tidewater.QueryResult, error) {
	if (format == export.GeoParquet || format == export.Archive) && isTerminal(a.stdout) {
		return tidewater.QueryResult{}, op.BadInput("%s is not text; use 'tidewater export FILE%s'", format, format.Extension())
	}
	answer, err := a.answer(q, format)
	if err != nil {
		return tidewater.QueryResult{}, err
	}
	defer answer.Close()
	defer a.noteOBIS(answer)
	return answer.QueryResult, answer.Write(a.stdout, layout)
}

func (a *app) noteOBIS(answer *export.Answer) {
	if remark := answer.OBISRemark(); remark != "" {
		a.note("tidewater: warning: %s", remark)
	}
}

// replaceFile gives a file its name only once it is whole, and on disk. A device or a pipe
// is written in place, as renaming would replace it.
func replaceFile(path string, write func(*os.File) error) error {
	partial, create := partialName(path), createPartial
	if !isFile(path) {
		partial, create = path, os.Create // which waits for a pipe's reader
	}
	f, err := create(path)
	if err != nil {
		return op.BadInput("%w", err)
	}
	if partial == path {
		return cmp.Or(write(f), f.Close())
	}
	return atomicfile.Finish(vfs.Default, f, partial, path, write(f))
}

// isFile reports whether path is an ordinary file, or nothing yet.
func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err != nil || info.Mode().IsRegular()
}

// followLinks returns the name that a symbolic link stands for, whether or not there is such a file yet.
// It stops at the likes of /dev/stdout, which stand for what is open already.
func followLinks(path string) string {
	if _, err := os.Stat(path); os.IsPermission(err) { // the system won't follow it, as with another user's link in /tmp
		return path
	}
	const maxLinks = 40
	for range maxLinks {
		target, err := os.Readlink(path)
		folder, _ := filepath.Split(path)
		if err != nil || folder == "/dev/" || folder == "/dev/fd/" || strings.HasPrefix(folder, "/proc/") {
			break
		}
		if path = target; !filepath.IsAbs(target) {
			path = folder + target
		}
	}
	return path
}
