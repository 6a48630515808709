// Package detaillog stores payments' details: an append-only log of pages, each from one source, with its
// index among them. Memory holds only the last page and the index's open end for each source, however long the log is.
//
// The package also has the coding of records, which pages and parcels share. docs/formats/details.md describes both.
package detaillog
