// Package export writes an answer as NDJSON, CSV, GeoJSON, GeoParquet, a Darwin Core Archive or a terminal's table.
// The whole answer is held before any of it is written (answer.go). docs/files.md describes the formats for users.
package export
