// Package dwc imports the files that marine scientists already have: Darwin Core
// Archives, CSV, TSV, workbooks, JSON and Parquet. It reaches the database only
// through [tidewater.DB].
//
// A file is unpacked (source.go, container.go) into tables of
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
//   - Memory is bounded: what a join must remember spills to disk..
//
// docs/files.md describes it for users.
package dwc
