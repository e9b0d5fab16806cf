package main

import (
	"strings"
	"testing"
)

// TestExamples parses every example in the help as a user would type it.
func TestExamples(t *testing.T) {
	for _, cmd := range rootCommand(new(app)).Commands() {
		if !strings.Contains(cmd.Example, "tidewater "+cmd.Name()) {
			t.Errorf("%s has no example", cmd.Name())
		}
		for line := range strings.Lines(cmd.Example) {
			words := shellWords(line)
			if words[0] != "tidewater" {
				continue
			}
			if err := parseOnly(words[1:]); err != nil {
				t.Errorf("%s: %v", strings.TrimSpace(line), err)
			}
		}
	}
}

func parseOnly(words []string) error {
	cmd, args, err := rootCommand(new(app)).Find(words)
	if err != nil {
		return err
	}
	if err := cmd.ParseFlags(args); err != nil {
		return err
	}
	if err := cmd.ValidateRequiredFlags(); err != nil {
		return err
	}
	return cmd.ValidateArgs(cmd.Flags().Args())
}

// shellWords splits at spaces outside quotes, up to a redirection.
func shellWords(line string) []string {
	line, _, _ = strings.Cut(line, " > ")
	var quote rune
	return strings.FieldsFunc(strings.Map(func(r rune) rune {
		switch {
		case r == quote:
			quote = 0
		case quote == 0 && (r == '"' || r == '\''):
			quote = r
		case quote == 0 && (r == ' ' || r == '\n'):
			return 0
		default:
			return r
		}
		return -1
	}, line), func(r rune) bool { return r == 0 })
}
