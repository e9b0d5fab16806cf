package dwc

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// companions name the other columns that a coordinate is spread over, if any.
type companions struct{ hemisphere, minutes, seconds string }

// A coordinateHeading is the heading of a coordinate or a companion, in its parts.
type coordinateHeading struct {
	axis  spelling.Axis // if it names one
	owner string        // what tells its position from others, such as "start"
	part  string        // "hem", "min", "sec", "deg", or "" for a whole coordinate
}

var (
	axisWords = map[spelling.Axis]func() *regexp.Regexp{
		spelling.Latitude:  object.LazyRegexp(`(decimal|gps)?(latitud(ine|e)?|lat|breite)`),
		spelling.Longitude: object.LazyRegexp(`(decimal|gps)?(longitud(ine|e)?|long?|lng|länge)`),
	}
	axisLetters = map[spelling.Axis][]string{spelling.Latitude: {"northsouth", "ns"}, spelling.Longitude: {"eastwest", "ew", "we", "eo", "oe", "ow"}}
	partWord    = object.LazyRegexp(`^(?:(?P<hem>h|hem|hemis?|h[eé]mis[pf]\pL+|dir|direction|ref|ind|indicator)|(?P<min>(?:dec)?min(?:s|utes?)?)|` +
		`(?P<sec>sec(?:s|onds?)?))$`)
	degreesWord = object.LazyRegexp(`deg(rees?)?`)
)

// ownHeading parses the heading of the column that is mapped to a coordinate.
func ownHeading(c column) coordinateHeading {
	h := coordinateHeading{axis: c.kind.Axis(), owner: axisWords[c.kind.Axis()]().ReplaceAllString(letters(c.heading), "")}
	if owner := degreesWord().ReplaceAllString(h.owner, ""); owner != h.owner {
		h.owner, h.part = owner, "deg"
	}
	return h
}

// companion parses another heading, if it may be a companion's: one with the same owner, or none.
func (own coordinateHeading) companion(heading string) (h coordinateHeading, ok bool) {
	rest := axisWords[own.axis]().ReplaceAllString(letters(heading), "")
	if rest != letters(heading) {
		h.axis = own.axis
	}
	for _, word := range []string{rest, strings.TrimPrefix(rest, own.owner), strings.TrimSuffix(rest, own.owner)} {
		if word != rest {
			h.owner = own.owner
		}
		for _, both := range axisLetters[own.axis] {
			if after, ok := strings.CutPrefix(word, both); ok && (after == "" || partOf(after) == "hem") && !isOneWord(heading, h.owner) {
				return coordinateHeading{own.axis, h.owner, "hem"}, true
			}
		}
		if h.part = partOf(word); h.part != "" {
			return h, h.axis != "" || len(word) >= len("hem") && word[0] == 'h'
		}
	}
	return h, false
}

// isOneWord tells "new" from "n_EW".
func isOneWord(heading, owner string) bool { return len(owner) == 1 && len(headingWords(heading)) == 1 }

func partOf(word string) string {
	m := partWord().FindStringSubmatch(word)
	if m == nil {
		return ""
	}
	return partWord().SubexpNames()[1+slices.Index(m[1:], word)]
}

// findCompanions also returns those with the column after them for the hemisphere, if that has no known meaning.
func findCompanions(cols []column, k terms.Kind) (found, next companions) {
	at := slices.IndexFunc(cols, func(c column) bool { return c.kind == k })
	if at < 0 {
		return found, next
	}
	own, end := ownHeading(cols[at]), at+1
	var coordinates, ofAxis, ofBoth []int // the last two have hemispheres, and name no owner
	for i, c := range cols {
		// "lat_min" is minutes only beside "lat_deg". Elsewhere it is a minimum.
		switch h, ok := own.companion(c.heading); {
		case i == at, !ok && isCoordinateOf(own.axis, c.heading):
			coordinates = append(coordinates, i)
		case !ok, h.part != "hem" && (own.part != "deg" || h.owner != own.owner):
		case h.part == "min":
			found.minutes, end = c.name, max(end, i+1)
		case h.part == "sec":
			found.seconds, end = c.name, max(end, i+1)
		case h.owner != "" && (h.axis != "" || found.hemisphere == "" || i == end):
			found.hemisphere = c.name
		case h.axis != "":
			ofAxis = append(ofAxis, i)
		default:
			ofBoth = append(ofBoth, i)
		}
	}
	if end < len(cols) && isNoTerm(cols[end]) {
		next = companions{cols[end].name, found.minutes, found.seconds}
	}
	switch {
	case found.hemisphere != "":
	case ofAxis != nil:
		found.hemisphere = cols[belongingTo(at, coordinates, ofAxis)].name
	case next.hemisphere != "" && (letters(cols[end].heading) == "" || slices.Contains(ofBoth, end)):
		found = next
	case ofBoth != nil:
		found.hemisphere = cols[belongingTo(at, coordinates, ofBoth)].name
	}
	return found, next
}

func isCoordinateOf(axis spelling.Axis, heading string) bool {
	words := headingWords(heading)
	return slices.ContainsFunc(words, func(w string) bool { return axisWords[axis]().FindString(w) == w }) &&
		!slices.ContainsFunc(words, func(w string) bool { return partOf(w) != "" })
}

// belongingTo picks the companion of one of several coordinates: by their order if each has one, or else the next.
func belongingTo(at int, coordinates, candidates []int) int {
	if len(candidates) == len(coordinates) {
		return candidates[slices.Index(coordinates, at)]
	}
	next, _ := slices.BinarySearch(candidates, at)
	return candidates[min(next, len(candidates)-1)]
}

// findByLetters takes the columns after the coordinates for their hemispheres, whatever their headings, once a row has
// such a letter in both.
func (p *positions) findByLetters(r *row) {
	if (p.beside[0].hemisphere == "" || p.beside[1].hemisphere == "") && !r.header.exported &&
		p.next[0].letter(r, spelling.Latitude) != "" && p.next[1].letter(r, spelling.Longitude) != "" && !windHeading().MatchString(p.next[1].hemisphere) {
		for i, b := range p.beside {
			p.beside[i].hemisphere = cmp.Or(b.hemisphere, p.next[i].hemisphere)
		}
	}
}

var windHeading = object.LazyRegexp(`(?i)wind|current|course|heading|swell`)

// letter returns the hemisphere that a row's other columns give a coordinate, or "".
func (b companions) letter(r *row, axis spelling.Axis) string {
	if b.hemisphere == "" {
		return ""
	}
	return axis.Hemisphere(r.fields.Text(b.hemisphere))
}

// vagueHeading matches one that may be of other things than hemispheres.
var vagueHeading = object.LazyRegexp(`(ref|ind|indicator|[^t]h|lath|column)$`)

// hasUnknownWord reports whether a row has a word that is no hemisphere, in a column that can only be one of those.
func (b companions) hasUnknownWord(r *row, axis spelling.Axis) bool {
	word := r.fields.Text(b.hemisphere)
	if b.hemisphere == "" || letters(word) == "" || !hasValue(word) {
		return false
	} else if spelling.Latitude.Hemisphere(word)+spelling.Longitude.Hemisphere(word) != "" { // of the other axis
		h, _ := coordinateHeading{axis: axis}.companion(b.hemisphere)
		return h.axis != ""
	}
	return !vagueHeading().MatchString(letters(b.hemisphere))
}

// complete returns a coordinate's text with what its other columns add.
func (b companions) complete(r *row, c cell) (string, error) {
	text, axis := spelling.Trim(c.text), c.kind.Axis()
	if minutes := r.fields.Text(b.minutes); b.minutes != "" && minutes != "" {
		text = strings.TrimSuffix(text, ".0") + " " + minutes
		if b.seconds != "" {
			text = strings.TrimSuffix(text, ".0") + " " + r.fields.Text(b.seconds)
		}
	}
	letter := b.letter(r, axis)
	if axis == spelling.Longitude && b.hemisphere != "" && strings.EqualFold(r.fields.Text(b.hemisphere), "O") {
		return "", op.BadInput("%v has the hemisphere O, which is east in some languages and west in others; write E or W", r.quote(c))
	} else if letter == "" && b.hasUnknownWord(r, axis) && startsAsValue(text) && text[0] != '-' && !ownHemisphere().MatchString(text) {
		return "", op.BadInput("%v has the hemisphere %q, which is not known; write N, S, E or W, or leave that column out with --map %q",
			r.quote(c), object.Clip(r.fields.Text(b.hemisphere), 40), b.hemisphere+"=")
	} else if letter == "" || text == "" {
		return text, nil
	}
	own := axis.Read(text)
	negative := strings.HasPrefix(cmp.Or(own.Degrees, own.GPS), "-")
	lettered := strings.ContainsAny(strings.ToUpper(text[:1]+text[len(text)-1:]), string(axis))
	if (negative || lettered) && negative != (letter == string(axis[1:])) && own.Degrees != "0" {
		return "", op.BadInput("%v disagrees with %s %q; correct one of them, or leave that column out with --map %q",
			r.quote(c), b.hemisphere, letter, b.hemisphere+"=")
	} else if negative || lettered {
		return text, nil
	}
	return strings.TrimPrefix(text, "+") + " " + letter, nil
}
