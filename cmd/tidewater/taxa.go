package main

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
)

func taxaCommand(a *app) *cobra.Command {
	var how tidewater.TaxaOptions
	cmd := &cobra.Command{
		Use:   "taxa import FILE | keep | release",
		Short: "Commit a classification, for --taxon",
		Long: `Taxa import commits a classification in place of the head's, and prints the root.
--taxon NAME then also finds all that lies under NAME, and their synonyms.

FILE is a Darwin Core Taxon table, or an archive with one; - is stdin. Its columns
are taxonID, parentNameUsageID, acceptedNameUsageID, scientificName and taxonRank.
A cycle, or a link to a taxon that the file lacks, refuses the whole file.

Taxa are no records: no query, count or export has them. Revert undoes the import.

Of a large classification, a boat keeps the part that its kept areas need. Taxa keep
holds all of it, so that a search at sea can place any name that the crew records.`,
		Example: "  tidewater taxa import taxon.txt\n  tidewater checklist --taxon Mollusca",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 2 && args[0] == "import" || len(args) == 1 && (args[0] == "keep" || args[0] == "release") {
				return nil
			}
			return op.BadInput("taxa takes the word import, and then a file; or the word keep or release")
		},
		RunE: func(_ *cobra.Command, args []string) error {
			switch args[0] {
			case "keep":
				return a.keepTaxa()
			case "release":
				return a.release(new(tidewater.AllTaxa()))
			}
			return a.importTaxa(args[1], how)
		},
	}
	cmd.Flags().StringVarP(&how.Message, "message", "m", "", "say in the log where the classification is from, as `TEXT`")
	return cmd
}

func (a *app) importTaxa(path string, how tidewater.TaxaOptions) error {
	var o dwc.Options
	if path == "-" {
		in, err := a.openInput(path)
		if err != nil {
			return err
		}
		o.Stdin = in.r
	}
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.TaxaResult, error) {
		return dwc.ImportTaxa(ctx, db, path, how, o)
	})
	if err != nil {
		return err
	}
	a.hint("Taxa read: %s. Names that are new, gone or changed: %s.", humanize.Comma(result.Taxa), humanize.Comma(result.Changed))
	return a.reportSaved(result, result.Root)
}

func (a *app) keepTaxa() error {
	kept, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.KeepResult, error) {
		return db.Keep(ctx, tidewater.AllTaxa())
	})
	if err != nil {
		return err
	}
	a.noteStale(kept.Stale)
	return a.reportLine(kept, "Keeping the whole classification at root %s.", kept.Root)
}

func (a *app) noteUnclassified(unclassified bool) {
	if unclassified {
		a.note("tidewater: warning: a name given to --taxon is in no classification, so it matches only the records that name it, " +
			"and no synonyms. To find all that lies under it, run `tidewater taxa import FILE`.")
	}
}
