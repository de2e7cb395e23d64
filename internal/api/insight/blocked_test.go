package insight

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestABlockIgnoresOnlyTheSpacesOutsideStrings(t *testing.T) {
	for expr, want := range map[string]string{
		"sum by (a) (\n\tup )":          "sumby(a)(up)",
		`up{ a = "x y", b = 'x " y' }`:  `up{a="x y",b='x " y'}`,
		`up{ a = "x \" y\\" , b = "" }`: `up{a="x \" y\\",b=""}`,
		"up{ a = `x \\` }":              "up{a=`x \\`}",
	} {
		assert.Equal(t, want, withoutSpaces(expr))
	}
}

func TestAQuoteInACommentOpensNoString(t *testing.T) {
	for expr, want := range map[string]string{
		"# it's all\nsum by (a) (up{b='x y'})": "#it'sallsumby(a)(up{b='x y'})",
		"# 5\" \\\rup { b = \"x y\" }":         `#5"\up{b="x y"}`,
		`up{a="# x", b="y z"} # "c d"`:         `up{a="# x",b="y z"}#"cd"`,
	} {
		assert.Equal(t, want, withoutSpaces(expr))
	}
}

// One pass takes milliseconds. A scan from each quote to the end takes minutes.
func TestQuotesThatNeverCloseAreCheckedQuickly(t *testing.T) {
	for _, start := range []string{"up # ", "up "} {
		began := time.Now()
		withoutSpaces(start + strings.Repeat(`\" `, 80_000))
		assert.Less(t, time.Since(began), 20*time.Second)
	}
}

// A wakingCatalog has a tenant with a block, which it learns to have been lifted.
type wakingCatalog struct {
	Catalog
	isLifted, hasSynced bool
}

func (c *wakingCatalog) Generation(string) uint64     { return 0 }
func (c *wakingCatalog) Confirm(context.Context) bool { c.hasSynced = true; return true }

func (c *wakingCatalog) Tenant(string) (*tenant.Tenant, bool) {
	t := new(tenant.Tenant)
	if !c.isLifted || !c.hasSynced {
		t.Settings.BlockedQueries = tenant.BlockedQueries{{Pattern: "up"}}
	}
	return t, true
}

// G101
func TestNoQueryMeetsABlockThatHasBeenLifted(t *testing.T) {
	for _, isLifted := range []bool{false, true} {
		tracker := NewTracker(Config{Catalog: &wakingCatalog{isLifted: isLifted}, Network: rpctest.New(t, 1)[0], Clock: clock.System()}, nil)
		_, err := tracker.track(t.Context(), "a", "up", new(running), func(context.Context) (*query.Answer, error) { return nil, nil })
		assert.Equal(t, isLifted, err == nil, err)
	}
}
