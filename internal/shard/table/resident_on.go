//go:build resident

package table

// Built with the tag resident, files are copied into memory when opened, for comparison.
const copyFiles = true
