// Package prolly builds, edits, walks and compares ordered trees whose bytes
// depend only on the entries they hold, never on the order of the edits.
//
// Keys are non-empty byte strings, and values are non-nil but may be empty. A
// key's first byte is its range. A few keys are anchors ([IsAnchor]), and each
// range has an implicit anchor at its start. The entries from one anchor to
// the next form a segment: a tree of its own, which one machine can build
// without seeing any other. Top nodes list the segments, and readers walk top
// nodes, inner nodes and leaves alike ([Walk], [Scan], [Get], [Diff]).
//
// Changing a tree takes three steps: [Plan] says which segments to build,
// [BuildSegment] builds each, anywhere and in any order, and [EditTop] lists
// the results. [Edit] changes a plain tree, which has no segments.
//
// Nodes come from a [chunk.Source], which may be slow or lack some. Each is
// checked against what its parent says of it, so a malformed tree gives
// [ErrMalformed], never a panic or endless work. Only [Check] proves that a
// tree is the canonical one for its entries. docs/format.md gives the bytes.
package prolly
