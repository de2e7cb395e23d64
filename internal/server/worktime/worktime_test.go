package worktime

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"
)

func TestAStackCountsForTheFirstKindThatItFits(t *testing.T) {
	var p profile.Profile
	add := func(count int64, stack ...string) {
		sample := &profile.Sample{Value: []int64{count}}
		for _, name := range stack {
			f := &profile.Function{Name: name}
			p.Function = append(p.Function, f)
			sample.Location = append(sample.Location, &profile.Location{Line: []profile.Line{{Function: f}}})
		}
		p.Sample = append(p.Sample, sample)
	}
	add(4, own+"shard.(*Shard).Append", own+"partition.(*Replica).applyWrite", own+"multiraft.(*pool).work")
	add(3, own+"watermark.(*State).Apply", own+"multiraft.(*pool).work")
	add(2, own+"multiraft.(*pool).work")
	add(1, "runtime.schedule")
	require.Equal(t, map[string]float64{"writes": 0.4, "ticks": 0.3, "replication": 0.2, Other: 0.1}, SharesOf(&p, kinds()))
}

func TestEveryPrefixNamesAFunction(t *testing.T) {
	var names []string
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		pkg := own + strings.TrimPrefix(filepath.Dir(path), "../../")
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
				names = append(names, pkg+".("+types.ExprString(f.Recv.List[0].Type)+")."+f.Name.Name)
			} else if ok {
				names = append(names, pkg+"."+f.Name.Name)
			}
		}
		return nil
	}))
	for _, k := range kinds() {
		for _, prefix := range k.Prefixes {
			found := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
			require.True(t, found || !strings.HasPrefix(prefix, own), "%s is gone: say in kinds.go where the work of %s is now", prefix, k.Name)
		}
	}
}

func TestASampleAndAnOperatorsProfileTakeTurns(t *testing.T) {
	s := New(nil, nil)
	var both sync.WaitGroup
	answer := httptest.NewRecorder()
	both.Go(func() { s.Alone(pprof.Profile)(answer, httptest.NewRequest(http.MethodGet, "/?seconds=1", nil)) })
	var shares map[string]float64
	sampled := make(chan struct{})
	both.Go(func() {
		defer close(sampled)
		for shares["garbage_collection"] == 0 {
			shares = s.sample(t.Context())
		}
	})
	for running := true; running; {
		select {
		case <-sampled:
			running = false
		default:
			runtime.GC()
		}
	}
	both.Wait()
	require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
}
