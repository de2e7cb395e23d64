package pipeline

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// Pipelines are encoded by hand because every evaluation of every rule sends one to several nodes, and because they
// can carry rows. docs/formats/query.md describes the bytes.

// The first byte of a stage.
const (
	opStage = iota
	subqueryStage
	joinStage
	relabelStage
	labelJoinStage
)

// Append appends what Read reads.
func Append(dst []byte, p *Pipeline) []byte {
	dst = codec.AppendVarints(dst, p.Grid.Start, p.Grid.Step, int64(p.Grid.Count))
	dst = codec.AppendList(appendWindow(dst, p.Window), p.Stages, appendStage)
	dst = binary.AppendVarint(codec.AppendString(dst, p.Aggregation.Op), int64(p.Aggregation.K))
	return codec.AppendBool(appendGrouping(dst, p.Aggregation.Grouping), p.Histograms)
}

// Read reads a pipeline, and fails the reader unless it can be run.
func Read(r *codec.Reader) *Pipeline {
	const minStageBytes = 5
	p := &Pipeline{Grid: kernel.Grid{Start: r.Varint(), Step: r.Varint(), Count: int(r.Varint())}, Window: readWindow(r)}
	p.Stages = make([]Stage, r.Count(minStageBytes))
	regrouped := false
	for i := range p.Stages {
		p.Stages[i] = readStage(r, p.Grid.Count)
		regrouped = regrouped || p.Stages[i].Regroups()
		if regrouped && p.Stages[i].Subquery != nil {
			r.Fail("a subquery after a join or a change of labels")
		}
	}
	p.Aggregation = kernel.Aggregation{Op: r.Text(), K: int(r.Varint()), Grouping: readGrouping(r)}
	p.Histograms = r.Bool()
	if r.Err() != nil {
		return p
	}
	if _, ok := p.InputGrid(); !ok || !p.Aggregation.Valid() || (p.Histograms && !p.CanSumHistograms()) {
		r.Fail("a pipeline that this build cannot run")
	}
	return p
}

func appendStage(dst []byte, s Stage) []byte {
	switch {
	case s.Subquery != nil:
		return binary.AppendVarint(appendWindow(append(dst, subqueryStage), s.Subquery.Window), s.Subquery.Step)
	case s.Join != nil:
		return appendJoin(append(dst, joinStage), s.Join)
	case s.Relabel != nil && len(s.Relabel.Joined) > 0:
		dst = codec.AppendString(codec.AppendString(append(dst, labelJoinStage), s.Relabel.Label), s.Relabel.Replacement)
		return codec.AppendList(dst, s.Relabel.Joined, codec.AppendString)
	case s.Relabel != nil:
		dst = codec.AppendString(codec.AppendString(append(dst, relabelStage), s.Relabel.Label), s.Relabel.Replacement)
		return codec.AppendString(codec.AppendString(dst, s.Relabel.Source), s.Relabel.Pattern)
	}
	return appendOp(append(dst, opStage), s.Op)
}

func readStage(r *codec.Reader, steps int) (s Stage) {
	valid := false
	switch r.Byte() {
	case opStage:
		s.Op = readOp(r)
		valid = s.Op.Valid() || s.Op.Func == kernel.HistogramQuantile
	case subqueryStage:
		s.Subquery = &Subquery{Window: readWindow(r), Step: r.Varint()}
		valid = s.Subquery.Step > 0
	case joinStage:
		s.Join = readJoin(r, steps)
		valid = s.Join.Kind < joinKinds && (s.Join.filters() || s.Join.Op.Valid())
	case relabelStage:
		s.Relabel = &Relabel{Label: r.Text(), Replacement: r.Text(), Source: r.Text(), Pattern: r.Text()}
		valid = s.Relabel.CanBeStage()
	case labelJoinStage:
		s.Relabel = &Relabel{Label: r.Text(), Replacement: r.Text(), Joined: codec.ReadList(r, (*codec.Reader).Text)}
		valid = s.Relabel.CanBeStage()
	}
	if !valid {
		r.Fail("a stage that this build cannot run")
	}
	return s
}

func appendJoin(dst []byte, j *Join) []byte {
	dst = appendGrouping(appendOp(append(dst, byte(j.Kind)), j.Op), j.On)
	dst = codec.AppendList(dst, j.Include, codec.AppendString)
	var kept model.Labels
	return codec.AppendList(dst, j.Partners, func(dst []byte, p kernel.EncodedRow) []byte {
		kept = j.appendPartnerLabels(kept[:0], p.Labels)
		return append(codec.AppendBytes(dst, kept), p.Column...)
	})
}

func readJoin(r *codec.Reader, steps int) *Join {
	const minRowBytes = 10
	j := &Join{Kind: JoinKind(r.Byte()), Op: readOp(r), On: readGrouping(r), Include: codec.ReadList(r, (*codec.Reader).Text)}
	j.Partners = make([]kernel.EncodedRow, r.Count(minRowBytes))
	for i := range j.Partners {
		j.Partners[i] = kernel.ReadRow(r, steps)
	}
	return j
}

func appendOp(dst []byte, o kernel.Op) []byte {
	dst = codec.AppendFloat(codec.AppendString(dst, o.Func), o.Arg)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, o.Time), o.Swap), o.Bool)
}

func readOp(r *codec.Reader) kernel.Op {
	return kernel.Op{Func: r.Text(), Arg: r.Float(), Time: r.Bool(), Swap: r.Bool(), Bool: r.Bool()}
}

func appendWindow(dst []byte, w kernel.Window) []byte {
	return codec.AppendList(codec.AppendString(codec.AppendVarints(dst, w.Range, w.Offset), w.Func), w.Args, codec.AppendFloat)
}

func readWindow(r *codec.Reader) kernel.Window {
	w := kernel.Window{Range: r.Varint(), Offset: r.Varint(), Func: r.Text(), Args: codec.ReadList(r, (*codec.Reader).Float)}
	if !w.Valid() {
		r.Fail("a window that this build cannot run")
	}
	return w
}

func appendGrouping(dst []byte, g kernel.Grouping) []byte {
	return codec.AppendList(codec.AppendBool(dst, g.Without), g.Labels, codec.AppendString)
}

func readGrouping(r *codec.Reader) kernel.Grouping {
	return kernel.Grouping{Without: r.Bool(), Labels: codec.ReadList(r, (*codec.Reader).Text)}
}
