package record

import (
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
)

// maxTextDepth leaves room for the objects that a file or a request puts around a value.
const maxTextDepth = MaxDepth + 16

// ValidJSON reports whether text is JSON, and not too deep for a record. It is the only caller of gjson.Valid, which
// recurses with no bound. Text that has not passed it, such as that of a string, must not be walked by recursion.
func ValidJSON(text string) bool { return CheckDepth(text) == nil && gjson.Valid(text) }

// ValidJSONBytes is ValidJSON without a copy.
func ValidJSONBytes(text []byte) bool {
	return ValidJSON(unsafe.String(unsafe.SliceData(text), len(text)))
}

// CheckDepth refuses text whose brackets nest deeper than those around any record's values. It need not be JSON.
func CheckDepth(text string) error {
	if strings.Count(text, "[")+strings.Count(text, "{") <= maxTextDepth {
		return nil
	}
	for i, depth, quoted := 0, 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == ']' || c == '}':
			depth = max(depth-1, 0)
		case c == '[' || c == '{':
			if depth++; depth > maxTextDepth {
				return op.BadInput("a value nests more than %d deep; flatten it", MaxDepth)
			}
		}
	}
	return nil
}
