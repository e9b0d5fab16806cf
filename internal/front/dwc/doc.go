// Package dwc converts between Tidewater's NDJSON records and the files that
// marine scientists already have: Darwin Core Archives, CSV, TSV and Parquet on
// the way in; CSV, GeoJSON, GeoParquet, archives and a terminal's table on the
// way out. It reaches the database only through [tidewater.DB].
//
// On the way in, a file is unpacked (source.go, container.go) into tables of
// rows (text.go, xlsx.go, parquet.go, archive.go), less the lines that are no
// data (heading.go, remark.go). Their cells are read literally (literal.go), and
// then as their writer meant them (respell.go). Occurrences are joined with their
// events and measurements (join.go), given ids (ids.go), counted (summary.go) and
// written (records.go). Plain NDJSON bypasses all that (ndjson.go). Four rules
// hold throughout:
//
//   - The literal reading never changes, as ids are made of it.
//   - The records are a pure function of the files and the options, so that
//     importing again changes nothing.
//   - Every row ends in a record, in the summary, or in an error that names its
//     file and line.
//   - Memory is bounded: what a join must remember spills to disk (scratch.go).
//
// On the way out, the whole answer is held before any of it is written
// (answer.go). docs/formats.md describes both directions for users.
package dwc
