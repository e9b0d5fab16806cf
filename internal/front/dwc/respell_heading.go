package dwc

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// A scale is what a heading such as "Depth (ft)" or "Lat S", or the row of units under it, says of a column's numbers.
type scale struct {
	column
	factor float64 // to metres, or -1 for degrees south or west

	positive, negative *quote // the first of each
}

// metresIn has the lengths that a heading may name.
var metresIn = map[string]float64{
	"m": 1, "meter": 1, "meters": 1, "metre": 1, "metres": 1, "km": 1000, "kilometers": 1000, "kilometres": 1000,
	"dm": 0.1, "cm": 0.01, "centimeters": 0.01, "centimetres": 0.01, "mm": 0.001,
	"ft": 0.3048, "feet": 0.3048, "inch": 0.0254, "inches": 0.0254, "yd": 0.9144, "yards": 0.9144,
	"fm": 1.8288, "fms": 1.8288, "ftm": 1.8288, "fath": 1.8288, "fathom": 1.8288, "fathoms": 1.8288,
	"nm": 1852, "nmi": 1852,
	"mètres": 1, "metros": 1, "metri": 1, "mtr": 1, "mtrs": 1, "mts": 1, "м": 1, "masl": 1, "mbsl": 1, "mbsf": 1,
	"kilometer": 1000, "kilometre": 1000, "centimeter": 0.01, "centimetre": 0.01, "millimeters": 0.001, "millimetres": 0.001,
	"pieds": 0.3048, "pies": 0.3048, "fuß": 0.3048, "fuss": 0.3048, "faden": 1.8288,
}

// unitLength returns the metres in what can only be a unit, as it stands after a number or alone in brackets, or else 0.
func unitLength(unit string) float64 {
	return cmp.Or(metresIn[unit], map[string]float64{
		"in": 0.0254, "ins": 0.0254, `"`: 0.0254, "″": 0.0254, "foot": 0.3048, "'": 0.3048, "′": 0.3048, "yard": 0.9144, "yds": 0.9144, "米": 1,
	}[unit])
}

func inMetres(n, factor float64) string { return strconv.FormatFloat(n*factor, 'g', 12, 64) }

func (c column) isLength() bool {
	return c.kind == terms.NumberText || c.kind == terms.Numeric && strings.HasSuffix(c.name, "InMeters")
}

var (
	headingWord = object.LazyRegexp(`\p{Lu}+\p{Ll}*|\p{Ll}+`)
	possessive  = strings.NewReplacer("'s ", " ", "’s ", " ")
	// besideHemisphere are the words that show one to be no part of a name, as it is of "South Bay".
	besideHemisphere = object.LazyRegexp(`^(lat|lon|lng|deg|dec|dd|dm|pos|start|end|wgs|in$)`)
	// signedHeading matches one that explains its signs, as "Lon (W negative)" and "Lat (-S)" do.
	signedHeading = object.LazyRegexp(`(?i)neg|minus|[<=]|[(\[ ][-−][sw]|[sw] ?[-−] ?[)\]]|[-−](ve| ?(for|is|if|means))\b`)
	// otherW matches a W that is short for "WGS" or "with".
	otherW = object.LazyRegexp(`[Ww]84|\bw/ `)
	// plural matches the end of "Latitude(s)". After a space or an abbreviation, or as a capital, the letter is the south.
	plural = object.LazyRegexp(`(\pL{4})\(s\)`)
	// loneWord matches a word in brackets, which is where a column's own unit stands.
	loneWord = object.LazyRegexp(`[(\[<] *(?i:(?:in|en) )?(\pL+|["'″′])\.? *[)\]>]`)
	// qualifier matches the words that stand there to say which length it is.
	qualifier = object.LazyRegexp(`^(s|(min|max)(imum)?|mean|avg|average|median|start|end|stop|from|to|top|bottom|upper|lower|shallow|deep|mid|` +
		`set|shot|haul|tow|out|net|gear|trawl|sample|station|water|seabed|seafloor|surface|ctd|gps|sonar|(echo)?sounder|sensor|chart|` +
		`approx|est|\pL{3,}ed|actual|nominal|target|raw|total|optional|msl|mllw|lat|cd)$`)
	// otherLength matches one that describes something else: "5 mm net", "20cm core", "at 3 nm", "at km 12".
	otherLength = object.LazyRegexp(`(?:^|[ _(\[])[\d.]+[ -]?\pL+[ _]+(\pL)|(?i:(?:^|[ _(\[])(?:at|within|beyond|per|bei|à)[ _]|[@<>])[ _\d.,-]*\pL+`)
	// countedLength matches a word after a number, as in "Depth 2 ft", which may be the second depth or one at two feet.
	countedLength = object.LazyRegexp(`(?:^|[ _(\[-])[\d.]+[ -]?(\pL+)`)
	ownHemisphere = object.LazyRegexp(`(?i)^[NSEW]|[NSEW]$|north|south|east|west`)
)

// headingWords splits a heading at its capitals too, and spells each hemisphere as its letter.
func headingWords(heading string) []string {
	heading = plural().ReplaceAllString(possessive.Replace(heading), "$1 ")
	words := headingWord().FindAllString(otherW().ReplaceAllString(heading, " "), -1)
	for i, word := range words {
		if words[i] = strings.ToLower(word); slices.Contains([]string{"north", "south", "east", "west"}, words[i]) {
			words[i] = words[i][:1]
		} else if letter := spelling.Axis("NSEW").Hemisphere(word); len(word) > 2 && i == len(words)-1 && words[i] != "est" && letter != "" {
			words[i] = strings.ToLower(letter) // elsewhere, "sur" is French
		}
	}
	return words
}

func findScales(cols []column) (scales []scale) {
	for _, c := range cols {
		factor := 0.0
		if c.kind.Axis() != "" {
			factor = cmp.Or(signIn(c.units, c.kind, nil), signIn(c.heading, c.kind, cols))
		} else if c.isLength() {
			factor = lengthOf(c, cols)
		}
		if factor != 0 && factor != 1 {
			scales = append(scales, scale{column: c, factor: factor})
		}
	}
	return scales
}

// unclearLength is the factor of what may be a unit, and is not known for one.
const unclearLength = math.MaxFloat64

// unclearSign is that of a longitude whose heading names the hemisphere O.
const unclearSign = -2

// lengthOf returns the metres in a column's unit, or 0 if it names none.
func lengthOf(c column, cols []column) float64 {
	if hasOutgoingTwin(c, cols) {
		c.heading, c.units = wordIn().ReplaceAllString(c.heading, "out"), wordIn().ReplaceAllString(c.units, "out")
	}
	under, above := cmp.Or(unitLength(strings.ToLower(strings.TrimSuffix(c.units, "."))), lengthIn(c.units)), lengthIn(c.heading)
	if under == unclearLength && strings.Contains(c.units, " ") && above != 0 { // a description may have anything in brackets
		under = 0
	}
	endsIn := func(word string) func(column) bool {
		return func(c column) bool {
			words := headingWords(c.heading)
			return len(words) > 1 && words[len(words)-1] == word
		}
	}
	if under == 0 && above == 0 && endsIn("in")(c) && !slices.ContainsFunc(cols, endsIn("out")) { // inches, or as the net went in
		return unclearLength
	}
	return cmp.Or(under, above)
}

var wordIn, wordOut = object.LazyRegexp(`(?i)\bin\b`), object.LazyRegexp(`(?i)^out$|[(\[<] *out *[)\]>]`)

// hasOutgoingTwin reports whether "in" says how the gear went, as another column has "out" in the place of a unit.
func hasOutgoingTwin(c column, cols []column) bool {
	return wordIn().MatchString(c.heading+" "+c.units) &&
		slices.ContainsFunc(cols, func(other column) bool {
			return wordOut().MatchString(other.heading) || wordOut().MatchString(other.units)
		})
}

// lengthIn returns the metres in the unit that a heading gives its column, or 0.
func lengthIn(heading string) (unknown float64) {
	inches := 0.0
	for _, m := range loneWord().FindAllStringSubmatch(heading, -1) {
		if word := strings.ToLower(m[1]); word == "in" { // any other unit goes first
			inches = unitLength(word)
		} else if unitLength(word) != 0 {
			return unitLength(word)
		} else if !qualifier().MatchString(word) {
			unknown = unclearLength
		}
	}
	heading = otherLength().ReplaceAllString(heading, " $1")
	for _, m := range countedLength().FindAllStringSubmatch(heading, -1) {
		if factor := metresIn[strings.ToLower(m[1])]; factor != 0 && factor != 1 {
			unknown = unclearLength
		}
	}
	return cmp.Or(firstLength(countedLength().ReplaceAllString(heading, " ")), inches, unknown)
}

func firstLength(text string) float64 {
	for _, word := range headingWords(text) {
		if metresIn[word] != 0 {
			return metresIn[word]
		}
	}
	return 0
}

// signIn returns -1 if a coordinate's heading names the south or the west, and else 0. The other headings show where
// such a word means something else: a haul's start beside its end, or one edge of a box beside another.
func signIn(heading string, k terms.Kind, others []column) float64 {
	words, hemispheres := headingWords(heading), strings.ToLower(string(k.Axis()))
	at := slices.Index(words, hemispheres[1:])
	switch {
	case at < 0 && k == terms.Longitude && len(words) > 1 && words[len(words)-1] == "o" && !slices.Contains(words, "e") && strings.Contains(heading, "O"):
		return unclearSign
	case at < 0, slices.Contains(words, hemispheres[:1]), signedHeading().MatchString(heading):
		return 0
	case at > 0 && words[at] == "s" && words[at-1] == "m": // seconds
		return 0
	case at+1 < len(words) && !besideHemisphere().MatchString(words[at+1]) && (at == 0 || !besideHemisphere().MatchString(words[at-1])):
		return 0
	}
	for _, c := range others {
		other := headingWords(c.heading)
		if c.kind.Axis() != "" && c.kind != k && slices.Contains(other, words[at]) {
			return 0
		} else if len(other) == len(words) && len(words) > 1 && (other[at] == "n" || other[at] == "e") && c.kind.Axis() == "" {
			if other[at] = words[at]; slices.Equal(other, words) {
				return 0
			}
		}
	}
	return -1
}

// rescale converts a row's numbers to what their terms call for. A cell's own unit or hemisphere goes first.
func (s *respeller) rescale(r *row) error {
	for i := range s.scales {
		sc := &s.scales[i]
		at := slices.IndexFunc(r.fields, func(f object.Field) bool { return f.Name == sc.name })
		n, ok := r.fields.Number(sc.name)
		if !ok || n == 0 || sc.factor != unclearLength && math.IsInf(n*sc.factor, 0) {
			continue
		}
		c := cell{at, object.Plain(r.fields[at].Value), sc.kind}
		if written := slices.IndexFunc(r.cells, func(c cell) bool { return c.field == at }); written >= 0 {
			c = r.cells[written]
		}
		value, err := s.scaled(sc, r, c, n)
		if err != nil {
			return err
		} else if value != "" {
			s.sum.noteRead(rescaled, r.at, sc.heading, c.text, value)
			r.change(at, value)
		}
	}
	return nil
}

// scaled returns "" for a number that stays as it is.
func (s *respeller) scaled(sc *scale, r *row, c cell, n float64) (string, error) {
	if sc.factor > 0 {
		if strings.HasSuffix(c.text, "m") {
			return "", nil
		} else if sc.factor == unclearLength {
			return "", op.BadInput("%v is under %q, which leaves its unit unclear; end that heading with the unit in brackets, "+
				"as in (m), (cm), (ft), (in) or (fathoms), or convert the column to metres", r.quote(c), sc.title())
		}
		metres := inMetres(n, sc.factor)
		if strings.HasPrefix(r.fields[c.field].Value, `"`) {
			return object.Quoted(metres), nil
		}
		return metres, nil
	}
	switch {
	case ownHemisphere().MatchString(c.text) || s.positions.beside[c.kind-terms.Latitude].letter(r, c.kind.Axis()) != "":
		return "", nil
	case n > 0 && sc.factor == unclearSign:
		return "", op.BadInput("%v is under %q, and O is east in some languages and west in others; write E or W in that heading",
			r.quote(c), sc.title())
	case n < 0 && sc.negative == nil:
		sc.negative = r.quote(c)
	case n > 0 && sc.positive == nil:
		sc.positive = r.quote(c)
	}
	if sc.negative != nil && sc.positive != nil {
		return "", op.BadInput("%v is under %q, which names a hemisphere, but %s %d has %q, so it is unclear what a minus means; "+
			"if it means south or west, take the hemisphere out of that heading, and else give each cell its letter",
			sc.positive, sc.title(), sc.negative.at.Unit, sc.negative.at.N, object.Clip(sc.negative.text, 40))
	} else if n < 0 {
		return "", nil
	}
	return "-" + r.fields[c.field].Value, nil
}

func (c column) title() string { return object.Clip(strings.TrimSpace(c.heading+" "+c.units), 80) }

// checkUnscaled refuses a mapped field of JSON, whose values are never touched, if it would have to be converted.
func (r *renamer) checkUnscaled(f object.Field, record object.Object, at rawtable.Place) error {
	factor, known := r.factors[f.Name]
	if !known {
		cols := make([]column, len(record))
		for i, other := range record {
			name := r.mapping[other.Name]
			cols[i] = column{name: name, kind: terms.KindOf(name), heading: other.Name}
		}
		for _, sc := range findScales(cols) {
			if sc.heading == f.Name {
				factor = sc.factor
			}
		}
		if slices.ContainsFunc(findClocks(cols), func(k clock) bool { return k.heading == f.Name }) {
			factor = unclearLength
		}
		r.factors[strings.Clone(f.Name)] = factor
	}
	if factor == 0 {
		return nil
	} else if n, _ := record.Number(f.Name); n > 0 || n < 0 && factor > 0 {
		return op.BadInput("%v: the name %q gives a unit or a hemisphere that %s doesn't have, and values in JSON are never converted; "+
			"convert them and rename the field, or import the table as CSV", at, object.Clip(f.Name, 80), r.mapping[f.Name])
	}
	return nil
}
