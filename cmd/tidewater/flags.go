package main

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater/internal/front/export"
)

// text is a flag that may be left out, but not be empty. The library takes an
// empty string for "not given", and a script with an unset variable mustn't
// get the head for its root, or every record for its area.
type text string

func (t *text) String() string { return string(*t) }
func (t *text) Type() string   { return "string" }

func (t *text) Set(s string) error {
	if s == "" {
		return errors.New("it is empty")
	}
	*t = text(s)
	return nil
}

// noEmptyArgs is to arguments what text is to flags.
func noEmptyArgs(number cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(number, func(_ *cobra.Command, args []string) error {
		if i := slices.Index(args, ""); i >= 0 {
			return fmt.Errorf("argument %d is empty", i+1)
		}
		return nil
	})
}

// optionalArg returns the argument at i, or "" if there are too few.
func optionalArg(args []string, i int) string {
	if i < len(args) {
		return args[i]
	}
	return ""
}

func addRootFlag(cmd *cobra.Command, root *string) {
	cmd.Flags().Var((*text)(root), "root", "use this `ROOT` and not the head")
}

func addMessageFlag(cmd *cobra.Command, message *string) {
	cmd.Flags().StringVarP(message, "message", "m", "", "`TEXT` that the log shows beside the commit")
}

// address is a HOST:PORT flag.
type address string

func (a *address) String() string { return string(*a) }
func (a *address) Type() string   { return "HOST:PORT" }

func (a *address) Set(s string) error {
	_, port, err := net.SplitHostPort(s)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return errors.New("want HOST:PORT, such as 127.0.0.1:7400")
	}
	*a = address(s)
	return nil
}

// period is a duration flag that also takes days. The library takes 0 for "the
// default", so a 0 that was asked for becomes the shortest duration there is.
type period time.Duration

func (p *period) Type() string { return "DURATION" }

func (p *period) String() string {
	if *p == 0 {
		return ""
	}
	return time.Duration(*p).String()
}

func (p *period) Set(s string) error {
	scale := time.Duration(1)
	if days, ok := strings.CutSuffix(s, "d"); ok {
		s, scale = days+"h", 24
	}
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 || d > math.MaxInt64/scale {
		return errors.New("want a duration such as 30s, 1h30m or 90d")
	}
	*p = period(max(d*scale, 1))
	return nil
}

// byteSize is a flag such as 500MB or 2GiB. Like period, it never sets 0.
type byteSize int64

func (b *byteSize) String() string { return strconv.FormatInt(int64(*b), 10) }
func (b *byteSize) Type() string   { return "SIZE" }

func (b *byteSize) Set(s string) error {
	n, err := humanize.ParseBytes(s)
	if err != nil || n > math.MaxInt64 {
		return errors.New("want a size such as 500MB or 2GiB")
	}
	*b = byteSize(max(n, 1))
	return nil
}

// choice is a flag that takes one of a few words.
type choice struct {
	*text
	words []string
}

func addChoiceFlag(cmd *cobra.Command, value *string, name, usage string, words ...string) {
	cmd.Flags().Var(choice{(*text)(value), words}, name, usage)
	cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp))
}

func (c choice) Type() string { return strings.Join(c.words, "|") }

func (c choice) Set(s string) error {
	if !slices.Contains(c.words, s) {
		return fmt.Errorf("want one of %s", strings.Join(c.words, ", "))
	}
	return c.text.Set(s)
}

// fieldList is a flag of names with commas between them. An empty one would mean every field.
type fieldList []string

func (l *fieldList) String() string { return strings.Join(*l, ",") }
func (l *fieldList) Type() string   { return "strings" }

func (l *fieldList) Set(s string) error {
	names, err := export.ParseFields(s)
	*l = append(*l, names...)
	return err
}
