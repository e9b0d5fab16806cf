package index

import (
	"bytes"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

var statusField, countField = record.NameOf("occurrenceStatus"), record.NameOf("individualCount")

// IsAbsence reports whether a record with this occurrenceStatus and individualCount is an absence.
// As at GBIF, a count of 0 makes it one if it has no status.
func IsAbsence(status, count []byte) bool {
	if status = bytes.TrimSpace(status); len(status) > 0 {
		return bytes.EqualFold(status, []byte("absent")) || bytes.EqualFold(status, []byte("notDetected"))
	}
	n, ok := parseDecimal(count)
	return ok && n.sign == 0
}

func isAbsence(s record.State) bool {
	var status []byte
	var scratch textBuffer
	if value := s.Lookup(statusField); !value.IsNull() {
		if status = value.Bytes; value.Quoted {
			status = value.Unescaped(scratch[:])
		}
	}
	return IsAbsence(status, s.Lookup(countField).Bytes)
}

// Absences returns the conditions for "include", "exclude" or "only".
func Absences(choice string) ([]string, error) {
	switch choice {
	case "include":
		return nil, nil
	case "exclude":
		return []string{OnlyPresences}, nil
	case "only":
		return []string{OnlyAbsences}, nil
	}
	return nil, op.BadInput("absences must be include, exclude or only, not %q", choice)
}
