package dwc

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

// An identifier gives every row an id of its own, the same at every import of the file.
type identifier struct {
	options  Options
	metadata string // the data set's name in its metadata, if any
	fileName string // the data set's name of last resort
	scratch  *scratch.Map
	seen     map[[16]byte]uint32
	sum      *Summary
	scopes   *scopes
	formerly map[string]string // as in renamer
	found    map[string]bool   // for each of the options' IDColumns that was looked for, whether any row had it
}

// An identity is what a row is known by.
type identity struct {
	id     string
	repeat bool     // it had to be numbered
	loose  string   // the id that earlier builds may have made, without that number, if it is another
	unread []string // see unreadIDs
}

// identify returns a row's identity. key is the publisher's own key for the row, if any.
func (d *identifier) identify(r row, key string) (is identity, err error) {
	id := r.fields.Text(terms.IDField)
	made := id == ""
	if made {
		if id, is.loose, err = d.make(r, key); err != nil {
			return is, err
		}
		is.unread = d.unreadIDs(r, key)
	} else if r.scope != "" {
		d.noteScope(r.scope, r.fields, true)
	}
	unique := d.unique(id)
	if unique != id && !made {
		d.sum.noteAt(repeatedID, r.at, terms.IDField, unique)
	}
	if is.id, is.repeat = d.options.IDPrefix+unique, unique != id; is.loose != "" {
		is.loose = d.options.IDPrefix + is.loose
	}
	return is, d.scratch.Err
}

// unique numbers the second and later uses of an id: "a", "a#2", "a#3".
func (d *identifier) unique(id string) string {
	for {
		uses := d.use(id)
		if uses == 0 {
			return id
		}
		id += "#" + strconv.Itoa(uses+1) // which the file may also have used
	}
}

// idBytes is more than an id takes in the map of those that were seen.
const idBytes = 64

// use returns how often an id has come up before. The first million or so are known by their hashes, which spares most
// files the scratch.
func (d *identifier) use(id string) int {
	hash := xxh3.HashString128(id).Bytes()
	if uses := d.seen[hash]; uses > 0 || len(d.seen) < d.options.Memory/idBytes {
		d.seen[hash]++
		return int(uses)
	}
	uses, _ := strconv.Atoi(d.scratch.Get(seenKey + id))
	d.scratch.Set(seenKey+id, strconv.Itoa(uses+1))
	return uses
}

// make builds an id from the data set's name and the steadiest thing that the
// row has. Row numbers are never used: one inserted row would shift them all.
// Its accents are joined to their letters. loose is the id of the bytes as they are, or else of the name as a Mac hands
// it out, or "" if both are the same.
func (d *identifier) make(r row, key string) (id, loose string, err error) {
	o := r.fieldsForID()
	scope := cmp.Or(d.options.Dataset, d.metadata, o.Text("datasetID"), o.Text("datasetName"), d.fileName)
	if scope == "" {
		return "", "", op.BadInput("%v: no occurrenceID; name the data set with --dataset NAME to have ids made"+
			" (if the file was imported before, give the part of its ids before the colon)", r.at)
	}
	if len(d.options.IDColumns) > 0 {
		parts := make([]string, len(d.options.IDColumns))
		for i, name := range d.options.IDColumns {
			text, found := d.cellForID(r, o, name)
			parts[i], d.found[name] = text, d.found[name] || found
		}
		if strings.Join(parts, "") == "" {
			return "", "", op.BadInput("%v: nothing in %s to make an id from", r.at, strings.Join(d.options.IDColumns, ", "))
		}
		key = strings.Join(parts, ":")
	}
	key = cmp.Or(key, o.Text("id"), o.Text("gbifID"), o.Text("catalogNumber"))
	scope = object.ToUTF8(scope)
	name, how, looseKey := norm.NFC.String(scope), madeID, key
	if d.noteScope(name, o, key != ""); key != "" {
		key = norm.NFC.String(key)
	} else if seen := observation(o, r.idDate); norm.NFC.IsNormalString(seen) {
		how, key = hashedID, fingerprint(seen)
		looseKey = key
	} else {
		how, key, looseKey = hashedID, fingerprint(norm.NFC.String(seen)), fingerprint(seen)
	}
	id = name + ":" + key
	d.sum.noteAt(how, r.at, terms.IDField, id)
	if scope == name && looseKey == key {
		scope = norm.NFD.String(name)
	}
	if scope != name || looseKey != key {
		loose = scope + ":" + looseKey
	}
	return id, loose, nil
}

// checkColumns refuses ids that were made of a field which no row has, and no heading names.
// It is probably misspelt, and rows that it was to tell apart would replace each other.
func (d *identifier) checkColumns(file string, named map[string]bool) error {
	for _, name := range d.options.IDColumns {
		if found, sought := d.found[name]; sought && !found && name != "" && !named[name] && !named[terms.StandardName(name)] {
			return op.BadInput("--id-columns: %s has no column %q; if it was imported like this before, "+
				"leave out that name but keep its comma, so that the ids stay the same", file, name)
		}
	}
	return nil
}

// observation says what was seen and on which occasion, and nothing else, so
// that a correction to any other field finds the same record.
func observation(o object.Object, date string) string {
	occasion := o.Text("eventID")
	if occasion == "" {
		occasion = cmp.Or(date, o.Text("eventDate")) + "\x00" + o.Text("decimalLatitude") + "\x00" + o.Text("decimalLongitude")
	}
	return o.Text("scientificName") + "\x00" + occasion
}

func fingerprint(observation string) string {
	sum := sha256.Sum256([]byte(observation))
	return hex.EncodeToString(sum[:8])
}

// nameFromPath names a data set after its file, less extensions and version.
// Half the world's files are called occurrence.csv, so those take their
// folder's name too. An upload's name is no path on this machine, so without a folder of its own it then gives none.
// Nor does a pipe's number.
func nameFromPath(path string, upload bool) (name, version string) {
	if path == "-" {
		return "", ""
	}
	if abs, err := filepath.Abs(path); err == nil && !upload {
		path = abs
	}
	if regexp.MustCompile(`^/(dev/stdin|(dev|proc/[^/]+)/fd/\d+)$`).MatchString(path) {
		return "", ""
	}
	suffixes := regexp.MustCompile(`(?i)([-_]v[\d.]+?)?(\.(csv|tsv|txt|zip|parquet|ndjson|jsonl|json|geojson|xlsx))?(\.gz)?$`)
	name, version = suffixes.ReplaceAllString(filepath.Base(path), ""), suffixes.FindStringSubmatch(filepath.Base(path))[1]
	switch strings.ToLower(name) {
	case "occurrence", "occurrences", "data", "dwca", "":
		folder := filepath.Base(filepath.Dir(path))
		if folder == "." || folder == ".." {
			return "", ""
		}
		name = folder + "/" + name
	}
	return object.ToUTF8(name), version
}

// namedAfter returns what made ids leave out of the table's name, and what names its data set.
func (in *input) namedAfter(path string, o Options) (name tidewater.FileName) {
	name.Dataset, name.IDPrefix = o.Dataset, object.ToUTF8(o.IDPrefix)
	if in.format == formatArchive && !in.data.exported { // an export's package id names a root, and its title may join several
		name.Dataset, name.Title = cmp.Or(o.Dataset, in.data.name), in.data.credit.Title
	}
	if o.origin != nil { // a header has room for two names
		names := append(slices.Clone(o.origin.Names), "", "")
		name.Dataset, name.Title = cmp.Or(o.Dataset, names[0]), names[1]
		return name
	}
	name.File, name.Version = nameFromPath(cmp.Or(o.Name, path), o.Name != "")
	if t, ok := in.data.occurrences.(workbookTable); ok {
		name.Sheet = object.ToUTF8(t.sheetName())
	}
	return name
}
