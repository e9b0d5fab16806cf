// Tidewater is the command line of a database for fleets that are mostly offline.
//
// Each command has a file of its own, and is a thin shell over [tidewater.DB].
// What they share is in app.go (reaching the folder), flags.go, input.go,
// output.go, terminal.go, spool.go and progress.go.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater"
)

// Scripts depend on these exit statuses.
const (
	exitDone        = 0
	exitFailed      = 1
	exitBadInput    = 2 // and nothing changed
	exitUnreachable = 3
)

// main catches no signals (but see tidyIfStopped): a folder survives being killed at any moment, and a
// serving peer cancels the call of a command that has gone.
func main() {
	hideFromProcessList(os.Args)
	debug.SetTraceback("crash") // or a crash would exit 2, which says that nothing has changed, and that a restart is no use
	hideFromCoreFiles()
	limitMemory()
	runtime.MemProfileRate *= 8 // Go's rate takes 0.7% of a busy station's CPU, and a hundred samples show a full heap
	os.Exit(run(os.Args[1:]))
}

func run(args []string) int {
	a := &app{stdin: os.Stdin, stdout: guarded(os.Stdout), stderr: guarded(os.Stderr)}
	root := rootCommand(a)
	root.SetArgs(args)
	cmd, err := root.ExecuteC()
	if err == nil || errors.Is(err, tidewater.ErrNotFound) {
		a.noteStale(a.stale)
	}
	if err == nil && a.unseen != "" {
		a.note("%s", a.unseen)
		return exitUnreachable
	} else if err == nil {
		return exitDone
	}
	a.note("tidewater: %s", withoutTokens(err.Error(), args...))
	if cmd.Flags().Lookup("aboard") != nil && errors.Is(err, tidewater.ErrUnreachable) && strings.Contains(err.Error(), "add --aboard") {
		a.note("  %s", printable(withoutTokens(withAboard(args), args...)))
	}
	switch {
	case !a.began:
		if cmd.HasParent() {
			a.note("Usage: %s", cmd.UseLine())
		}
		a.note("Run '%s --help' for more.", cmd.CommandPath())
		return exitBadInput
	case errors.Is(err, tidewater.ErrBadInput):
		return exitBadInput
	case errors.Is(err, tidewater.ErrUnreachable):
		return exitUnreachable
	}
	return exitFailed
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "tidewater",
		Short: "A database of species records for boats that are mostly offline",
		Long: fmt.Sprintf(`Tidewater is a database of species records for boats that are mostly offline.

Every command works on one peer's folder. Wherever a command takes a root, it
may be a full hash, a unique prefix of one, or a tag.

Exit status: %d done; %d failed; %d bad input, nothing changed; %d data or peers
were unreachable within --timeout, so that any answer is only a part.`, exitDone, exitFailed, exitBadInput, exitUnreachable),
		Example: `  tidewater init
  tidewater import records.ndjson
  tidewater query --species "Gadus morhua" --from 2020`,
		Version:           tidewater.ThisVersion().String(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	flags := root.PersistentFlags()
	a.dir = cmp.Or(os.Getenv("TIDEWATER_DIR"), ".tidewater")
	flags.Var((*text)(&a.dir), "dir", "the peer's folder, `DIR`; $TIDEWATER_DIR sets the default")
	// Off, as people read the reports. Turn it on in scripts, which then need not parse sentences. The gain was not measured, and there
	// is no journal entry.
	flags.BoolVar(&a.json, "json", false, "report as one JSON object")
	flags.Var((*period)(&a.timeout), "timeout", "give up after waiting for peers this long without progress, such as 30s")
	root.MarkPersistentFlagDirname("dir")

	a.addGroup(root, "Setting up", initCommand(a), inviteCommand(a), joinCommand(a), serveCommand(a))
	a.addGroup(root, writing, importCommand(a), commitCommand(a), putCommand(a), patchCommand(a), updateCommand(a), deleteCommand(a), resolveCommand(a), revertCommand(a), taxaCommand(a), rulesCommand(a), publishCommand(a))
	a.addGroup(root, "Reading", queryCommand(a), exportCommand(a), checklistCommand(a), summaryCommand(a), creditsCommand(a), flawsCommand(a), getCommand(a), historyCommand(a), conflictsCommand(a))
	a.addGroup(root, "Roots", logCommand(a), reviewCommand(a), diffCommand(a), changesCommand(a), tagCommand(a), mergeCommand(a))
	a.addGroup(root, "At sea and in port", keepCommand(a), releaseCommand(a), pendingCommand(a), syncCommand(a), statusCommand(a))
	a.addGroup(root, "Upkeep", verifyCommand(a), repairCommand(a), recomputeCommand(a), gcCommand(a))
	a.addGroup(root, "Members", membersCommand(a), nameCommand(a), revokeCommand(a), retireCommand(a), copiesCommand(a))
	a.addGroup(root, "About", versionCommand(a), completionCommand(a))
	root.SetHelpCommandGroupID("About")
	return root
}

const writing = "Writing"

// addGroup lists commands under a heading of the help, and has each note when
// it begins: whatever cobra refuses before that is a usage error.
func (a *app) addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		work := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			a.began = true
			if title == writing && !cmd.Flags().Changed("dry-run") || cmd.Name() == "tag" && len(args) > 0 {
				signal.Ignore(syscall.SIGPIPE) // which would hide that the write is saved
			}
			return work(cmd, args)
		}
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
