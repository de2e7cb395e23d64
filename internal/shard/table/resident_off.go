//go:build !resident

package table

const copyFiles = false
