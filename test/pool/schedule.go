package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// overbooking is how far the tests' reservations may exceed the cores while the machine is calm.
const overbooking = 1.6

// schedule calls run for each test, longest first, as soon as the cores that the test needs are free. Tests of nodes leave most
// of what they reserve idle, so a calm machine takes more. Those start one by one, for the gauge to see what each adds.
// Cores that the host withholds are not free.
func schedule(ctx context.Context, tests []test, costs costs, cores float64, machine func() load, run func(test)) {
	var running sync.WaitGroup
	defer running.Wait()
	longestFirst := func(a, b test) int {
		return cmp.Or(cmp.Compare(costs.of(b).seconds, costs.of(a).seconds), cmp.Compare(a.String(), b.String()))
	}
	ended, reserved := make(chan int, len(tests)), 0
	hundredths := func(cores float64) int { return int(100 * cores) }
	turns := time.NewTicker(gaugeEvery)
	defer turns.Stop()
	for _, t := range slices.SortedFunc(slices.Values(tests), longestFirst) {
		needs := hundredths(min(costs.coresFor(t), cores))
		for overbooks := false; !overbooks && reserved > 0 && reserved+needs > hundredths(cores*machine().granted); {
			select {
			case <-ctx.Done():
				return
			case freed := <-ended:
				reserved -= freed
			case <-turns.C:
				now := machine()
				overbooks = now.isCalm && reserved+needs <= hundredths(overbooking*cores*now.granted)
			}
		}
		reserved += needs
		running.Go(func() {
			run(t)
			ended <- needs
		})
	}
}
