// Package trial switches between ways of scheduling queries while a benchmark runs.
package trial

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

// The switches.
const (
	OnlyGreedyGiveWay = 1 << iota
	ProcessorTime
	FewerWorkers
	NoCollectiveGreed
	ModestByCores
	RulesLineUp
	NewestFirst
	NoYield
	MoreModest
)

var bits atomic.Int64

// On reports whether a switch is set in the file that $TIDEMARK_TRIAL names.
func On(bit int64) bool { return bits.Load()&bit != 0 }

// Note appends a line to a file beside the switches.
func Note(line string) {
	if f, err := os.OpenFile(os.Getenv("TIDEMARK_TRIAL")+".slow", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		_, _ = f.WriteString(strconv.FormatInt(bits.Load(), 10) + " " + line + "\n")
		_ = f.Close()
	}
}

func init() {
	if path := os.Getenv("TIDEMARK_TRIAL"); path != "" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				b, _ := os.ReadFile(path)
				if n, err := strconv.ParseInt(string(b), 10, 64); err == nil {
					bits.Store(n)
				}
			}
		}()
	}
}
