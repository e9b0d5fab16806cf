// Package terms is what imports and exports must agree on: Darwin Core's terms and the kinds of their values, an
// archive's descriptor, what a record inherits from its events, and the marks by which an import knows an export.
package terms
