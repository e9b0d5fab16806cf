package credit

import "strings"

// A record doesn't show whether its event's fields came from a table of events. So its import's message says that, in
// the line before the credit, and an exported archive takes its core from there. See journal/archives-to-publish.md.
const eventsMark = "Core: events"

// MarkEvents returns the message of an import whose records came under events. The credit is added afterwards.
func MarkEvents(message string) string { return strings.TrimSpace(message + "\n\n" + eventsMark) }

func cutEventsMark(text string) (rest string, found bool) {
	rest, found = strings.CutSuffix("\n"+text, "\n"+eventsMark)
	return strings.TrimSpace(rest), found
}

func hasEventsMark(message string) bool {
	if c, _ := Parse(message); c != (Credit{}) {
		message = withoutCredit(message)
	}
	_, found := cutEventsMark(message)
	return found
}
