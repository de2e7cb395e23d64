# Go, Node.js and make are all that build, run and test need.
# test-e2e also needs Alertmanager, HAProxy and Chromium, which .ci/run installs.

TAGS ?=
UI := internal/api/ui/static/built
NODE_MODULES := web/node_modules/.package-lock.json

.PHONY: build run test test-sim test-e2e test-slow test-faults check-promises lint docs proto tools raced clean

## build: bin/tidemark and bin/tidemark-lab. TAGS=faults adds the fault endpoint.
build: $(UI)/index.html
	go build -tags '$(TAGS)' -o bin/ ./cmd/...

## run: three nodes, simulated agents and a few rules, until Ctrl-C.
run: build
	@bin/tidemark-lab demo

## test: every package, and clusters of real processes, under the race detector.
test: build raced
	TEST_TIDEMARK=$(CURDIR)/bin/tidemark-raced go test -race -timeout 30m ./...

## test-e2e: with the real programs that Tidemark works with.
test-e2e: tools raced
	TEST_TIDEMARK=$(CURDIR)/bin/tidemark-raced go test -tags e2e -timeout 30m ./test/e2e
	TEST_TIDEMARK=$(CURDIR)/bin/tidemark-raced go test -tags e2e -run InS3 ./test/cluster
	cd tools && go test -count=1 ./chart

## test-slow: the tests in files with the build tag "slow", which take minutes, much memory or root.
SLOW_FILES = $(shell grep -rlE '^//go:build .*\bslow\b' --include='*_test.go' internal lab test)
SLOW_TESTS = $(shell grep -hoE '^func Test\w+' $(SLOW_FILES) </dev/null | cut -c6- | paste -sd'|' -)
test-slow: tools $(UI)/index.html
	go build -tags faults -o bin/tidemark-faults ./cmd/tidemark
	TEST_TIDEMARK=$(CURDIR)/bin/tidemark-faults go test -tags slow -timeout 40m -run '^($(SLOW_TESTS))$$' $(sort $(dir $(addprefix ./,$(SLOW_FILES))))

## test-sim: the log, and the way from agent to page, under deterministic simulation. SEEDS=10000 runs more.
SEEDS ?= 500
test-sim:
	go test -timeout 0 ./test/sim/... -v -seeds $(SEEDS)
	go test -timeout 0 ./test/sim/alerts -v -run TestFleets -replay 0 -seeds 1 -scenarios balancer-down,balancer-down-no-url,balancer-down-two-tenants,half-of-the-tenants-die,both-tenants-die,link-cut,alertmanager-unreachable,quick-restart,short-pause,abandoned-uploads,abandoned-opaque-uploads,node-and-hosts-lost
	go test -timeout 0 ./test/sim/alerts -v -run TestFleets -seeds $(SEEDS) -scenarios mixed

## test-faults: a fixed set of runs of tidemark-lab verify. Each run is a whole cluster with its senders, so it gets three cores.
FAULT_RUNS ?= $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 2) / 3 )))
test-faults: tools
	go test -tags faults -timeout 60m -parallel $(FAULT_RUNS) ./test/faults

## check-promises: the second checker, which needs root and is not part of CI. STORIES="storm five" picks some, and SEED is their seed.
SEED ?= 1
check-promises: build
	test/promises/check.py --seed $(SEED) $(STORIES)

## lint: formatting, types, go vet and staticcheck.
lint: tools $(NODE_MODULES)
	cd web && npm run --silent lint
	@unformatted=$$(gofmt -l cmd internal lab test); [ -z "$$unformatted" ] || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet ./...
	go vet -tags faults,e2e,slow ./...
	bin/staticcheck ./...
	bin/staticcheck -tags faults,e2e,slow ./...

## docs: regenerates the known issues and the journal's lists from its pages.
docs:
	go test -count=1 ./test/layout -run GeneratedLists -rewrite

## proto: regenerates the Go code of every .proto file. That code is committed, so building does not need this.
proto:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

tools:
	cd tools && go build -o ../bin/ tool

raced: $(UI)/index.html
	go build -race -tags faults -o bin/tidemark-raced ./cmd/tidemark

$(UI)/index.html: $(NODE_MODULES) web/index.html web/tsconfig.json web/vite.config.js $(shell find web/src)
	cd web && npm run --silent build -- --logLevel warn

$(NODE_MODULES): web/package-lock.json
	cd web && npm ci --ignore-scripts

clean:
	rm -rf bin $(UI) web/node_modules
