package main

import (
	"errors"
	"fmt"
	"os"

	"tidewater"
	"tidewater/internal/base/op"
)

// askingFirst runs a write, which must pass on *ask as its option Ask, and *parent as its Parent if it can have one. If
// there is a terminal, and the write would delete or replace many records of other members, it asks and runs it again.
// So its file, if it has one, must be one that can be read twice.
//
// The head may move while the question waits. So the write goes on the root that was counted. One that can only be made
// on the head is counted again, and if the count has changed, that is a new question.
func (a *app) askingFirst(file string, ask *bool, parent *string, write func() error) error {
	*ask = isTerminal(a.stdin) && isTerminal(a.stderr) && (file == "" || canBeReadTwice(file))
	for agreed := ""; ; {
		err := write()
		refusal, asks := errors.AsType[tidewater.UnconfirmedError](err)
		if !asks {
			return err
		}
		isNew := err.Error() != agreed
		if isNew && !a.confirm(fmt.Sprintf("Warning: %v. Go on?", err)) {
			return op.BadInput("nothing was written")
		}
		if agreed, *ask = err.Error(), isNew; parent != nil && refusal.Parent != "" {
			*parent, *ask = refusal.Parent, false
		}
	}
}

func canBeReadTwice(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Mode().IsRegular()
}
