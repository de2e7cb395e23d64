//go:build xor

package chunk

// Built with the tag xor, floats are stored as in Gorilla, for comparison.
const useXOR = true
