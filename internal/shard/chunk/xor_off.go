//go:build !xor

package chunk

const useXOR = false
