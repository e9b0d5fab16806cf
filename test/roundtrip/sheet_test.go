package roundtrip_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"testing"
)

// editCSV types the meant edits into an export.
func (s story) editCSV(t *testing.T, export []byte) []byte {
	rows, err := csv.NewReader(bytes.NewReader(export)).ReadAll()
	check(t, err)
	for _, row := range rows[1:] {
		for field, value := range s.meant[row[0]] {
			row[slices.Index(rows[0], field)] = fmt.Sprint(value)
		}
	}
	var edited bytes.Buffer
	check(t, csv.NewWriter(&edited).WriteAll(rows))
	return edited.Bytes()
}

// editGeoJSON drags a feature's point if its latitude is to change, and types the rest into its properties.
func (s story) editGeoJSON(t *testing.T, export []byte) []byte {
	layer := decode[doc](t, export)[0]
	for _, feature := range layer["features"].([]any) {
		properties, point := feature.(doc)["properties"].(doc), feature.(doc)["geometry"].(doc)["coordinates"].([]any)
		meant := s.meant[properties[idField].(string)]
		for field, value := range meant {
			if axis := slices.Index([]string{longitude, latitude}, field); axis >= 0 && meant[latitude] != nil {
				point[axis] = value
			} else {
				properties[field] = value
			}
		}
	}
	edited, err := json.Marshal(layer)
	check(t, err)
	return edited
}

func decode[T any](t *testing.T, text []byte) (all []T) {
	d := json.NewDecoder(bytes.NewReader(text))
	for d.UseNumber(); d.More(); {
		var one T
		check(t, d.Decode(&one))
		all = append(all, one)
	}
	return all
}

// replaced replaces a text in a file, or in those of a workbook.
func replaced(t *testing.T, file []byte, old, with string) []byte {
	book, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return bytes.ReplaceAll(file, []byte(old), []byte(with))
	}
	var out bytes.Buffer
	z := zip.NewWriter(&out)
	for _, f := range book.File {
		content, err := fs.ReadFile(book, f.Name)
		check(t, err)
		w, err := z.Create(f.Name)
		check(t, err)
		_, err = w.Write(replaced(t, content, old, with))
		check(t, err)
	}
	check(t, z.Close())
	return out.Bytes()
}
