// Package object holds a record as a list of fields with JSON values, and makes their text. Imports and exports share it.
package object
