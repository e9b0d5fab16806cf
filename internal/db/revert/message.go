package revert

import (
	"fmt"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// message names the target for people who read the log. The member's text comes first, for scripts that look for it there.
func message(target chunk.Hash, text string) (string, error) {
	mark, gap := fmt.Sprintf("Revert %.12s", target), " "
	if text == "" {
		return mark, nil
	} else if strings.Contains(text, "\n") {
		gap = "\n" // or a last line that looks like a credit's would take the mark in
	}
	if mark = gap + "(" + mark + ")"; len(text+mark) > history.MaxMessage {
		return "", op.BadInput("the message is longer than %d bytes", history.MaxMessage-len(mark))
	}
	return text + mark, nil
}
