package kernel

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// Pipeline is all that a node does with the series that a selector matches.
type Pipeline struct {
	Grid        Grid
	Window      Window
	Ops         []Op
	Aggregation Aggregation
}

// KeepsName reports whether the rows still have their metric's name when they reach the aggregation.
func (p *Pipeline) KeepsName() bool {
	return p.Window.KeepsName() && !slices.ContainsFunc(p.Ops, func(o Op) bool { return !o.KeepsName() })
}

// AppendPipeline appends what ReadPipeline reads.
func AppendPipeline(dst []byte, p *Pipeline) []byte {
	dst = codec.AppendVarints(dst, p.Grid.Start, p.Grid.Step, int64(p.Grid.Count), p.Window.Range, p.Window.Offset)
	dst = codec.AppendList(codec.AppendString(dst, p.Window.Func), p.Window.Args, codec.AppendFloat)
	dst = codec.AppendCount(dst, len(p.Ops))
	for _, o := range p.Ops {
		dst = codec.AppendFloat(codec.AppendString(dst, o.Func), o.Arg)
		dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, o.Time), o.Swap), o.Bool)
	}
	dst = binary.AppendVarint(codec.AppendString(dst, p.Aggregation.Op), int64(p.Aggregation.K))
	return codec.AppendList(codec.AppendBool(dst, p.Aggregation.Without), p.Aggregation.Labels, codec.AppendString)
}

// ReadPipeline reads a pipeline, and fails the reader unless it can be run.
func ReadPipeline(r *codec.Reader) *Pipeline {
	p := &Pipeline{
		Grid:   Grid{Start: r.Varint(), Step: r.Varint(), Count: int(r.Varint())},
		Window: Window{Range: r.Varint(), Offset: r.Varint(), Func: r.Text(), Args: make([]float64, r.Count(8))},
	}
	for i := range p.Window.Args {
		p.Window.Args[i] = r.Float()
	}
	valid := p.Grid.Count > 0 && p.Grid.Count <= MaxSteps && p.Window.Valid()
	p.Ops = make([]Op, r.Count(12))
	for i := range p.Ops {
		p.Ops[i] = Op{Func: r.Text(), Arg: r.Float(), Time: r.Bool(), Swap: r.Bool(), Bool: r.Bool()}
		valid = valid && p.Ops[i].Valid()
	}
	p.Aggregation = Aggregation{Op: r.Text(), K: int(r.Varint()), Grouping: Grouping{Without: r.Bool(), Labels: make([]string, r.Count(1))}}
	for i := range p.Aggregation.Labels {
		p.Aggregation.Labels[i] = r.Text()
	}
	if !valid || !p.Aggregation.Valid() {
		r.Fail("a pipeline that this build can't run")
	}
	return p
}

// AppendRow appends an entry of an Aggregator that keeps every row.
func AppendRow(dst []byte, l model.Labels, row []float64) []byte {
	return appendColumn(codec.AppendBytes(dst, l), row)
}

// appendColumn writes runs: each a length, and either so many values or one that repeats.
func appendColumn(dst []byte, column []float64) []byte {
	const worthRepeating = 3
	dst = slices.Grow(dst, 8*len(column)+8)
	written := 0
	literal := func(end int) {
		if end > written {
			dst = codec.AppendCount(dst, (end-written)<<1)
			for _, v := range column[written:end] {
				dst = codec.AppendFloat(dst, v)
			}
		}
	}
	for i, n := 0, 0; i < len(column); i += n {
		for n = 1; i+n < len(column) && math.Float64bits(column[i+n]) == math.Float64bits(column[i]); {
			n++
		}
		if n >= worthRepeating {
			literal(i)
			dst = codec.AppendFloat(codec.AppendCount(dst, n<<1|1), column[i])
			written = i + n
		}
	}
	literal(len(column))
	return dst
}

func readColumn(r *codec.Reader, column []float64) {
	for len(column) > 0 {
		header := r.Uvarint()
		if header < 2 || header>>1 > uint64(len(column)) {
			r.Fail("a run of %d values where %d are left", header>>1, len(column))
			return
		}
		run := column[:header>>1]
		column = column[len(run):]
		if header&1 == 1 {
			Fill(run, r.Float())
		} else if b := r.Take(8 * len(run)); b != nil {
			for i := range run {
				run[i] = math.Float64frombits(binary.LittleEndian.Uint64(b[8*i:]))
			}
		}
	}
}
