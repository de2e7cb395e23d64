//go:build !linux

package conntrack

import (
	"context"
	"errors"
	"syscall"
	"time"
)

const bytesOrHangUp, hangUp = 0, 0

// A poller cannot be opened here, so its other methods are never called.
type poller struct{}

func (*poller) open(uint32) error         { return errors.ErrUnsupported }
func (*poller) close()                    {}
func (*poller) add(int32) error           { return errors.ErrUnsupported }
func (*poller) remove(int32)              {}
func (*poller) ready(func(fd int32)) bool { return false }

type bell struct{}

func (*bell) open(*poller) error                            { return errors.ErrUnsupported }
func (*bell) close()                                        {}
func (*bell) await(context.Context, *poller, time.Duration) {}

func receive(fd int32, p []byte, flags int) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), p, flags)
	return n, err
}

func transmit(fd int32, p []byte) (int, error) { return syscall.Write(int(fd), p) }
