//go:build unix

// Package cli is what the tools' command lines share.
package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// Main runs a tool with a context that any usual way of interrupting it cancels, so that
// its deferred clean-up always runs, and exits with 1 if it fails.
func Main(name string, run func(context.Context) error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// A closed stdout must not skip the clean-up. The signal cannot cancel, as any pipe to a child raises it too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(1)
	}
}

// A Command is run with the arguments that follow its name.
type Command struct {
	Name, Does string
	Run        func(ctx context.Context, args []string) error
}

// A Menu is the commands of a tool, or of one of its commands.
type Menu struct {
	Name     string
	Commands []Command
	Notes    string // printed after the list of commands
}

// Main runs the command that the program's arguments name.
func (m Menu) Main() {
	log.SetFlags(log.Ltime)
	Main(m.Name, func(ctx context.Context) error { return m.Run(ctx, os.Args[1:]) })
}

// Run runs the command that the first argument names. If there is none, its error lists them.
func (m Menu) Run(ctx context.Context, args []string) error {
	var list strings.Builder
	for _, c := range m.Commands {
		if len(args) > 0 && args[0] == c.Name {
			return c.Run(ctx, args[1:])
		}
		fmt.Fprintf(&list, "  %-11s %s\n", c.Name, c.Does)
	}
	if m.Notes != "" {
		fmt.Fprintf(&list, "\n%s\n", m.Notes)
	}
	return errors.New("give a command:\n\n" + list.String() + "\nFor its flags: " + m.Name + " COMMAND -h")
}

// Flags returns an empty set of flags, which ends the program after -h or a bad flag.
func Flags(command string) *flag.FlagSet { return flag.NewFlagSet(command, flag.ExitOnError) }

// Parse parses the arguments of a command that takes only flags.
func Parse(flags *flag.FlagSet, args []string) error {
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q: %s takes only flags, which -h lists", flags.Arg(0), flags.Name())
	}
	return nil
}

// Sleep waits, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
