# Go, Node.js and make are all that these targets need.

TAGS ?=

.PHONY: build run test lint tools clean

## build: bin/tidemark. TAGS=faults adds the fault endpoint.
build:
	go build -tags '$(TAGS)' -o bin/tidemark ./cmd/tidemark

## test: every package under the race detector.
test: build
	go test -race ./...

## lint: formatting, go vet and staticcheck.
lint: tools
	@unformatted=$$(gofmt -l cmd internal test); [ -z "$$unformatted" ] || { echo "gofmt: $$unformatted"; exit 1; }
	go vet ./...
	go vet -tags faults,e2e ./...
	bin/staticcheck ./...
	bin/staticcheck -tags faults,e2e ./...

## tools: Prometheus, promtool and staticcheck, for the tests.
tools:
	cd tools && go build -o ../bin/ tool

clean:
	rm -rf bin
