package promengine

import (
	"context"
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/query/sandbox"
)

// growthOfSelection is what the parent takes for each byte of a child's selection, which has regular expressions to compile.
const growthOfSelection = 128

// Parent is what a query in a sandbox needs from the node.
type Parent struct {
	// Grow accounts for memory that the node takes for the child's messages, or refuses it.
	Grow func(bytes int64) error
	// Fetch gets a selection that Prepare could not foresee.
	Fetch func(Selection) (Data, error)
}

// EvaluateIn has the child at the other end of conn evaluate the query.
func (q *Query) EvaluateIn(conn *sandbox.Conn, data []Data, parent Parent) (Reply, error) {
	if err := conn.Send(appendData([][]byte{appendRequest(nil, q.request)}, data)...); err != nil {
		return nil, err
	}
	for {
		message, err := conn.Receive(parent.Grow)
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(message)
		if r.Byte() == resultMessage {
			return r.Rest(), nil
		}
		if err := parent.Grow(growthOfSelection * int64(len(message))); err != nil {
			return nil, err
		}
		selection := readSelection(r)
		if err := r.Finish(); err != nil {
			return nil, err
		}
		more, err := parent.Fetch(selection)
		if err != nil {
			return nil, err
		}
		if err := conn.Send(appendData(nil, []Data{more})...); err != nil {
			return nil, err
		}
	}
}

// Reply is a Result as a child sent it. It is decoded apart, so that the child's memory can be given back first.
type Reply []byte

// Decode returns the result, and tells grow of the memory for it beforehand.
func (reply Reply) Decode(grow func(bytes int64) error) (Result, error) {
	r := codec.NewReader(reply)
	if err := grow(r.Varint()); err != nil {
		return Result{}, err
	}
	result := readResult(r)
	return result, r.Finish()
}

// Serve is the child's side of one EvaluateIn.
func (e *Engine) Serve(conn *sandbox.Conn) error {
	message, err := conn.Receive(nil)
	if err != nil {
		return err
	}
	r := codec.NewReader(message)
	request := readRequest(r)
	data := readData(r)
	if err := r.Finish(); err != nil {
		return err
	}
	ctx := context.Background()
	q, err := e.Prepare(ctx, request)
	if err != nil {
		return err
	}
	if len(q.Selections) != len(data) {
		return fmt.Errorf("data for %d selections of %d", len(data), len(q.Selections))
	}
	result := q.evaluate(ctx, data, func(s Selection) (Data, error) { return askParent(conn, s) })
	head := codec.AppendVarints([]byte{resultMessage}, int64(sizeOf(result)))
	return conn.Send(appendResult(head, result, request.Text))
}

func askParent(conn *sandbox.Conn, s Selection) (Data, error) {
	if err := conn.Send(appendSelection([]byte{selectionMessage}, s)); err != nil {
		return Data{}, err
	}
	message, err := conn.Receive(nil)
	if err != nil {
		return Data{}, err
	}
	r := codec.NewReader(message)
	data := readData(r)
	if err := r.Finish(); err != nil {
		return Data{}, err
	}
	return data[0], nil
}
