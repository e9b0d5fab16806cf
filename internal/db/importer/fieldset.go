package importer

import (
	"maps"
	"slices"
	"sync/atomic"

	"tidewater/internal/model/record"
)

// A fieldSet gathers the stored names of fields. It is safe for concurrent use, and a name that it has costs no write.
type fieldSet struct {
	terms   [256]atomic.Bool
	spelled atomic.Pointer[map[string]bool] // copied to add one
}

// A fieldSet takes so many names that are no terms, of so many bytes each.
const maxSpelled, maxSpelledSize = 1024, 256

func (s *fieldSet) spelledNames() map[string]bool {
	if names := s.spelled.Load(); names != nil {
		return *names
	}
	return nil
}

// mayHave is true of a name that was added, and of one that the set has no room for.
func (s *fieldSet) mayHave(name record.Name) bool {
	if len(name) == 1 {
		return s.terms[name[0]].Load()
	}
	names := s.spelledNames()
	return len(name) > maxSpelledSize || len(names) == maxSpelled || names[string(name)]
}

func (s *fieldSet) add(name record.Name) {
	for old := s.spelled.Load(); !s.mayHave(name); old = s.spelled.Load() {
		if len(name) == 1 {
			s.terms[name[0]].Store(true)
			return
		}
		names := map[string]bool{string(name): true}
		maps.Copy(names, s.spelledNames())
		s.spelled.CompareAndSwap(old, &names)
	}
}

// addAll adds the names in a list of fields.
func (s *fieldSet) addAll(fields []byte) {
	for name, _, rest := record.CutField(fields); name != nil; name, _, rest = record.CutField(rest) {
		s.add(name)
	}
}

// list is never nil.
func (s *fieldSet) list() []record.Name {
	names := []record.Name{}
	for code := range s.terms {
		if s.terms[code].Load() {
			names = append(names, record.Name{byte(code)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.spelledNames())) {
		names = append(names, record.Name(name))
	}
	return names
}
