// Package record defines what Tidewater stores about one id, and the merge rule.
//
// An [Edit] is one [Op] in canonical bytes; a [Parser] makes one from JSON. A [State]
// is a record as stored: every value that no later commit has removed, each with its
// [Source]. [Apply] and [Merge] are the two ways to a State, and they agree to the byte
// whenever they have seen the same commits. One law makes that so:
//
//	What an edit does to a value depends only on that edit and that value, and only if its
//	parent covers the value's dot. It removes the value or hides it further, and never reverses that.
//
// A record that outgrows memory is worked on a [Share] at a time, and [Summarize] then gives its State.
//
// Values are JSON text exactly as given, less insignificant whitespace, and
// compare as bytes. Field names and ids are compared with their escapes decoded.
// docs/format.md gives the bytes.
package record

const (
	// MaxID is the longest id, in bytes.
	MaxID = 1024
	// MaxSize is the most that one edit may write, as a compact JSON object
	// with its id. Merged edits may leave a record larger.
	MaxSize = 1 << 20
	// MaxDepth is how deeply the arrays and objects in one value may nest.
	MaxDepth = 256

	// IDField is the field that holds a record's id. It is never stored as a field.
	IDField = "occurrenceID"
	// DeletedField names the conflict between a delete and a concurrent edit.
	DeletedField = "_deleted"
)
