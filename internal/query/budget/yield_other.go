//go:build !linux

package budget

import "runtime"

func yieldThread() { runtime.Gosched() }
