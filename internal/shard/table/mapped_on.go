//go:build mapped

package table

// Built with the tag mapped, files are read through memory mappings, for comparison.
const mapFiles = true
