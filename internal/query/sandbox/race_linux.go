//go:build race

package sandbox

// addressesPerByte leaves room for the race detector, which shadows the heap several times over.
const addressesPerByte = 5
