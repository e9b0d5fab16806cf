// Package rawtable cuts files into cells, within limits on memory: delimited text, Parquet's pages and values, and XML.
// It knows nothing of what the cells mean.
package rawtable
