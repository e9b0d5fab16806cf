package main

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAHistoryThatCannotBeReadBackIsNotTakenForWhole(t *testing.T) {
	damaged := errors.New("damaged")
	lines := io.MultiReader(strings.NewReader("{}\n"), iotest.ErrReader(damaged))
	if err := eachValue(lines, func(any) {}); !errors.Is(err, damaged) {
		t.Errorf("got %v", err)
	}
}
