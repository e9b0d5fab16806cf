package rules

import (
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
)

// CheckTyping is Parse, and also refuses rules of which a part would be left unread. Rules must pass it to be committed
// or published under. Those that an earlier build has committed may not, and must still be printed and replaced.
func CheckTyping(text []byte) error {
	r, err := Parse(text)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err = yaml.Unmarshal(text, &document); err == nil {
		err = checkNode(&document, false)
	}
	for i := 0; err == nil && i < len(r.Generalize); i++ {
		err = checkOneTaxon(r.Generalize[i].Taxon)
	}
	for i := 0; err == nil && i < len(r.Unprotected); i++ {
		err = checkOneTaxon(r.Unprotected[i])
	}
	for i := 0; err == nil && i < len(r.Public); i++ {
		err = validateField(r.Public[i])
	}
	if err != nil {
		return op.BadInput("rules: %w", err)
	}
	return nil
}

// numberSign is what YAML makes of the end of "Cruise #12".
var numberSign = regexp.MustCompile(`^#\d`)

func checkNode(node *yaml.Node, inRanges bool) error {
	if node.Kind == yaml.ScalarNode && node.Style == 0 && node.Tag == "!!str" && numberSign.MatchString(node.LineComment) {
		return fmt.Errorf("line %d: %q would be taken for a comment; put the whole name in quotes, or a space after the #", node.Line, node.LineComment)
	}
	for i, child := range node.Content {
		if node.Kind == yaml.SequenceNode && child.Tag == "!!null" && !inRanges {
			return fmt.Errorf("line %d: an item is empty, or is read as nothing; remove it, or put it in quotes", child.Line)
		}
		isRanges := node.Kind == yaml.MappingNode && i%2 == 1 && node.Content[i-1].Value == "ranges"
		if err := checkNode(child, inRanges || isRanges); err != nil {
			return err
		}
	}
	return nil
}

var (
	// listMark parts names, as a comma doesn't before a year. Nothing but a bracket follows a year.
	listMark = regexp.MustCompile(`[;|/+\n]|,\s*[^\s\d]|\d{4}\)?\s+\pL|\(\p{Lu}\p{Ll}+ \p{Ll}{4,}\)`)
	// mayBeLeftOut shows that the words which the reader leaves out are authors, a subgenus or a mark of rank.
	mayBeLeftOut = regexp.MustCompile(`\d{4}|\.|^\pL+ \(\pL+\) \p{Ll}+$| forma `)
	// joined are two authors only if a year follows.
	joined = regexp.MustCompile(`(&| and | or )\D*$`)
)

// checkOneTaxon refuses a text in which the reader of names would take a second one for an author.
func checkOneTaxon(name string) error {
	if name = strings.TrimSpace(name); strings.Contains(name, ":") && !strings.ContainsAny(name, " ,;|\n") {
		return nil // an id
	}
	read, words := strings.Fields(index.HigherKey(name)), strings.Fields(name)
	if len(read) == 0 || listMark.MatchString(name) || joined.MatchString(name) || len(words) > len(read) && !mayBeLeftOut.MatchString(name) {
		return fmt.Errorf("%q may be several taxa, or none; give each an item of its own, without its authors", name)
	}
	return nil
}
