// Package editblock compresses runs of edits for the wire and for storage.
// These are most of the bytes on a boat's uplink, so it spends CPU to save them.
// Blocks are not canonical: commit hashes cover the edits, not their blocks.
//
// A block is usually a table with one column for each field, coded in layers:
//
//	table.go    which fields each row has (shape.go), then the columns one after another
//	column.go   for each cell, either a value that the column has had, or a new one
//	choose.go   which earlier value: the one that another column implies, a recent one, any
//	spell.go    a new value: a template, and the numbers and random digits that fill it
//	number.go   a number, as its distance from the best of a few predictions
//	text.go     a new template: word by word, or left to zstd
//	coder.go    what all of these write to: the coder of package coding, and a heap of text
//
// A layer has one method for both directions wherever it can. It takes the
// value to write, which decoding ignores, and returns the value written or
// read, so the two sides can't update their models differently.
//
// plan.go, trial.go and tokenize.go only make the encoder's choices. They can
// change freely; a change to any layer needs a new codec byte.
//
// A table knows rows only as a kind, a key and a list of fields, and columns
// only as bytes, so it is not tied to edits.
package editblock
