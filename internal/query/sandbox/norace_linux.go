//go:build !race

package sandbox

const addressesPerByte = 1
