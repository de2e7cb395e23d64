package api

import (
	"fmt"
	"math"
	"net/http"
)

// serveWeight tells a load balancer how much of a node's usual share of the requests to send.
//
// HAProxy takes a weight only from an agent check, which reads one bare line. It can be made to send a request, but not to
// read an answer's headers. So a request for /-/weight?bare gets none.
func (f *FrontHandler) serveWeight(w http.ResponseWriter, r *http.Request) {
	weight := 1.0
	if b := f.backend.Load(); b != nil && b.Weight != nil {
		weight = b.Weight()
	}
	line := fmt.Sprintf("%.0f%%\n", math.Round(100*weight))
	if r.URL.Query().Has("bare") {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			fmt.Fprint(conn, line)
			return
		}
	}
	fmt.Fprint(w, line)
}
