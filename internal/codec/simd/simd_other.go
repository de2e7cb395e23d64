//go:build !amd64

package simd

import "unsafe"

func detect() Level { return Portable }

func (Level) unpack([]int64, []byte, uint) bool                 { return false }
func (Level) accumulate(_ []int64, _, _, _ int64) bool          { return false }
func (Level) addLine(_ []int64, _, _, _ int64) bool             { return false }
func (Level) divide([]float64, []int64, float64) int            { return 0 }
func (Level) ascending([]int64) int                             { return 0 }
func (Level) rising([]float64) int                              { return 0 }
func (Level) numbers([]float64) int                             { return 0 }
func (Level) steps([]int64) (done int, least, most int64)       { return 0, 0, 0 }
func (Level) counts([]float64, []byte) (read, bytes int)        { return 0, 0 }
func (Level) expand(unsafe.Pointer, int, *Packed, float64) bool { return false }
