package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAGroupWithExternalLabelsPagesEarlyAndWithThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a",cluster="eu"} 0-60=1 60-200=9` + "\n" + `load{host="b",cluster="us"} 0-200=9`)
		w.load(`{name: g, interval: 5s, external_labels: {cluster: eu}, rules: [{record: peak, expr: 'max by (host) (load)'},
			{alert: High, expr: peak > 5, labels: {cluster: "{{ $labels.cluster }}"}}]}`, 0)
		w.runTo(50)
		w.fail("sender", true)
		assert.Regexp(t, `^a: High{cluster="eu", host="a"} fires from 6\ds\n$`, w.runTo(90))
	})
}
