package index

import (
	"bytes"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

var statusField, countField = record.NameOf("occurrenceStatus"), record.NameOf("individualCount")

// IsAbsence reports whether a record says that something was not found. As at GBIF, a count of 0 does if it has no status.
func IsAbsence(s record.State) bool {
	var scratch textBuffer
	value := s.Lookup(statusField)
	status := value.Bytes
	if value.Quoted {
		status = value.Unescaped(scratch[:])
	}
	if status = bytes.TrimSpace(status); len(status) > 0 {
		return bytes.EqualFold(status, []byte("absent")) || bytes.EqualFold(status, []byte("notDetected"))
	}
	n, ok := parseDecimal(s.Lookup(countField).Bytes)
	return ok && n.sign == 0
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
