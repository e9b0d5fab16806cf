package dwc

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A jsonTable is a JSON array of records, a wrapper of one, or a GeoJSON FeatureCollection. Values are never touched.
type jsonTable struct{ ndjsonTable }

// startsJSONTable says whether a file that starts so is a jsonTable, and not NDJSON.
func startsJSONTable(head string) bool {
	has := func(path string) bool { return gjson.Get(head, path).Exists() }
	featuresFirst := !has(terms.IDField) && (has("features.0.geometry") || has("features.0.properties")) // as when keys are sorted
	return strings.HasPrefix(head, "[") || strings.HasPrefix(head, "{") && (gjson.Get(head, "type").Str == "FeatureCollection" || featuresFirst)
}

// checkNotFeatures refuses GeoJSON with a feature on each line, which would pass for NDJSON.
func (s *source) checkNotFeatures() error {
	head, _ := s.in.Peek(512)
	first := strings.TrimLeft(string(head), "\x1e\ufeff \t\r\n")
	if !strings.HasPrefix(first, "{") || gjson.Get(first, "type").Str != "Feature" || gjson.Get(first, terms.IDField).Exists() {
		return nil
	}
	return op.BadInput("%s has GeoJSON features that are in no FeatureCollection; convert it, as with ogr2ogr -f GeoJSON, "+
		"or give --format ndjson if its lines are records", s.name)
}

func (t jsonTable) each(sum *Summary, f func(row) error) (err error) {
	root := ""
	if t.rename.updates { // a program that sorts keys puts it after the features
		if root, err = t.rootOfFeatures(); err != nil {
			return err
		}
	}
	return t.read(&root, sum, f)
}

// read is each. It sets root when it comes to a member that names one.
func (t jsonTable) read(root *string, sum *Summary, f func(row) error) error {
	in, err := t.open()
	if err != nil {
		return err
	}
	defer in.Close()
	text := bufio.NewReaderSize(rawtable.DecodeBOM(bufio.NewReader(in)), maxRecord)
	list := cmp.Or(wrappedList(text), featureList)
	other := func(name, value string) error { return readBesideFeatures(name, value, root) }
	if list != featureList {
		other = func(name, value string) error { return t.passOver(name, value, sum) }
	}
	limited := &io.LimitedReader{R: text, N: rawtable.MaxRow}
	d := json.NewDecoder(limited)
	wrapped, err := findArray(d, list, other)
	features := wrapped && list == featureList
	if errors.Is(err, op.ErrBadInput) {
		return fmt.Errorf("%s: %w", t.file, err)
	} else if err != nil {
		return op.BadInput("%s is neither a JSON array of records nor a GeoJSON FeatureCollection: %w", t.file, err)
	}
	r := row{at: rawtable.Place{File: t.file, Unit: "record"}}
	emit := func(item string) error {
		r.at.N++
		if err := t.parseItem(&r, object.Compact(item), features); err != nil {
			return err
		}
		r.root = cmp.Or(r.root, *root)
		return f(r)
	}
	if d, err = cutItems(d, limited, wrapped, emit); err != nil {
		return err
	}
	for ; d.More(); limited.N = rawtable.MaxRow {
		var raw json.RawMessage
		if err := d.Decode(&raw); err != nil {
			r.at.N++
			return op.BadInput("%v: %w", r.at, err)
		} else if err := emit(string(raw)); err != nil {
			return err
		}
	}
	_, err = d.Token() // the end of the array
	if wrapped && err == nil {
		var again bool
		if again, err = skipTo(d, list, other); again {
			return op.BadInput("%s has two lists of %s; make them one", t.file, object.Clip(list, 80))
		} else if errors.Is(err, op.ErrBadInput) {
			return fmt.Errorf("%s: %w", t.file, err)
		} else if err == nil {
			_, err = d.Token()
		}
	}
	if _, end := d.Token(); err != nil || end != io.EOF {
		return op.BadInput("%s, after record %d: the JSON is cut short, or more follows its end", t.file, r.at.N)
	}
	return nil
}

// parseItem reads a record, or a feature.
func (t jsonTable) parseItem(r *row, text string, feature bool) error {
	if !feature {
		return t.parse(r, text)
	}
	properties := gjson.Get(text, "properties")
	if !properties.Exists() && gjson.Get(text, "type").Str != "Feature" {
		return op.BadInput("%v: not a GeoJSON feature, which has its fields in \"properties\"", r.at)
	}
	if strings.Contains(text, `"crs"`) {
		if err := cmp.Or(checkCRS(gjson.Get(text, "crs")), checkCRS(gjson.Get(text, "geometry.crs"))); err != nil {
			return op.BadInput("%v: %w", r.at, err)
		}
	}
	if err := t.parse(r, cmp.Or(strings.TrimPrefix(properties.Raw, "null"), "{}")); err != nil {
		return err
	}
	if err := r.addFeature(text); err != nil {
		return op.BadInput("%v: %w", r.at, err)
	}
	return nil
}

const featureList = "features"

// findArray moves into the array of records, and says whether that is an object's member with the given name.
func findArray(d *json.Decoder, name string, other func(name, value string) error) (wrapped bool, err error) {
	token, err := d.Token()
	if token == json.Delim('{') {
		if wrapped, err = skipTo(d, name, other); wrapped {
			token, err = d.Token()
		}
	}
	if err == nil && token != json.Delim('[') {
		err = errors.New("it has no list of records")
	}
	return wrapped, err
}

// skipTo passes an object's members to other, up to the value of the one with a name, or else to its end.
func skipTo(d *json.Decoder, name string, other func(name, value string) error) (found bool, err error) {
	for d.More() {
		key, err := d.Token()
		if err != nil || key == name {
			return err == nil, err
		}
		var value json.RawMessage
		if err := d.Decode(&value); err != nil {
			return false, err
		} else if err := other(fmt.Sprint(key), string(value)); err != nil {
			return false, err
		}
	}
	return false, nil
}

// readBesideFeatures reads a member of a FeatureCollection. It sets root if that names one.
func readBesideFeatures(name, value string, root *string) error {
	if *root = cmp.Or(*root, citedRoot(name, []byte(value))); name == "crs" {
		if err := checkCRS(gjson.Parse(value)); err != nil {
			return op.BadInput("%w", err)
		}
	}
	return nil
}

// addFeature fills in what a feature says beside its properties.
func (r *row) addFeature(feature string) (err error) {
	o := r.fields
	if id := gjson.Get(feature, "id"); id.Type != gjson.Null && !o.Has(terms.IDField) && !o.Has("id") {
		o = o.Set("id", id.Raw)
	}
	geometry := gjson.Get(feature, "geometry")
	at := geometry.Get("coordinates").Array()
	r.fields, r.literal, r.amended, r.point = o, nil, nil, nil
	r.feature, r.placed = true, o.Has("decimalLongitude") || o.Has("decimalLatitude")
	switch kind := geometry.Get("type").Str; {
	case kind == "Point" && len(at) >= 2:
		if r.point = (object.Object{{Name: "decimalLongitude", Value: at[0].Raw}, {Name: "decimalLatitude", Value: at[1].Raw}}); !r.placed {
			r.fields = append(o, r.point...)
		}
	case kind == "MultiPoint":
		if r.point = onlyPoint(geometry.Get("coordinates").Raw); !r.placed {
			r.amended = slices.Clip(r.point)
		}
	}
	if r.point == nil || geometry.Get("coordinates.2").Num != 0 {
		err = r.addFootprint(geometry)
	}
	r.amend()
	return err
}
