package bubble

import (
	"sync"
	"testing"
	"time"
)

func TestTimersThatAreDueAtOnceDoNotCrashTheRaceDetector(t *testing.T) {
	Test(t, func(*testing.T) {
		var waiters sync.WaitGroup
		for range 16 {
			waiters.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		waiters.Wait()
	})
}
