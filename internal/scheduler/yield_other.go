//go:build !linux

package scheduler

import "runtime"

func yieldThread() { runtime.Gosched() }
