//go:build !linux

package rpc

import "net"

func giveUpSoon(net.Conn) {}
func resendSoon(net.Conn) {}
