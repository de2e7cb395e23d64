//go:build !mapped

package table

const mapFiles = false
