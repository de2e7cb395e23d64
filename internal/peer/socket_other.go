//go:build !linux

package peer

import "net"

func giveUpSoon(net.Conn) {}
func resendSoon(net.Conn) {}
