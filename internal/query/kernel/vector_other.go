//go:build !amd64

package kernel

func (*regularWindows) extrapolateVectors() int { return 0 }

func addVectors(_, _, _, _ []float64, i int) int { return i }
