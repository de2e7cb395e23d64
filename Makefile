# Go, Node.js and make are all that build, run and test need.
# test-clusters also needs Alertmanager, HAProxy and Chromium, which .ci/run installs.

TAGS ?=
UI := internal/api/ui/static/built
NODE_MODULES := web/node_modules/.package-lock.json

.PHONY: build install dist run test test-packages test-clusters test-chart test-sim test-sim-raced test-faults ci-real-time ci-fake-time check-cost check-promises check-agents check-chart lint docs proto tools with-faults raced clean

## build: bin/tidemark and bin/tidemark-lab. TAGS=faults adds the fault endpoint.
build: $(UI)/index.html
	go build -tags '$(TAGS)' -o bin/ ./cmd/...

## install: the program, with its UI, as PREFIX/bin/tidemark.
PREFIX ?= /usr/local
install: build
	install -d "$(PREFIX)/bin"
	install bin/tidemark "$(PREFIX)/bin/tidemark"

## dist: an archive of the program for each of PLATFORMS, and their checksums, in dist/.
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
dist: build
	rm -rf dist && mkdir dist
	set -e; version=$$(bin/tidemark --version | awk '{print $$3; exit}'); for platform in $(PLATFORMS); do \
	  name=tidemark-$$version-$$platform; \
	  CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o dist/$$name/ ./cmd/tidemark; \
	  cp -R LICENSE README.md CHANGELOG.md docs deploy dist/$$name; \
	  tar -C dist -czf dist/$$name.tar.gz $$name; \
	  rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

## run: three nodes, simulated agents and a few rules, until Ctrl-C.
run: build
	@bin/tidemark-lab demo

# Each test runs in a process of its own. POOL has flags for that, such as "-match internal/ruler" or "-record".
POOL ?=
RUN_TESTS = go run ./test/pool
WITH_NODES := test/cluster|test/e2e|lab/bench|lab/reads

## test: the tests of every package that take under five seconds, with clusters of real processes among them.
test: with-faults
	$(RUN_TESTS) $(POOL) quick

## test-packages: all that starts no node. The tests with the build tag "slow" run without the race detector.
test-packages: $(UI)/index.html
	$(RUN_TESTS) -omit '^($(WITH_NODES)|test/sim/.*)$$' $(POOL) race slow

## test-clusters: clusters of real processes, also with the real programs that Tidemark works with. Some need root.
test-clusters: tools raced with-faults
	$(RUN_TESTS) -match '^($(WITH_NODES))$$' $(POOL) race slow e2e s3

## test-chart: the Helm chart.
test-chart: tools
	cd tools && go test -count=1 ./chart

## test-sim: the log, and the way from agent to page, under deterministic simulation. SEEDS=10000 runs more.
SEEDS ?= 500
test-sim:
	nice go test -timeout 0 ./test/sim/... -v -seeds $(SEEDS)
	nice go test -timeout 0 ./test/sim/alerts -v -run TestFleets -replay 0 -seeds 1 -scenarios balancer-down,balancer-down-no-url,balancer-down-two-tenants,half-of-the-tenants-die,both-tenants-die,link-cut,alertmanager-unreachable,quick-restart,short-pause,abandoned-uploads,abandoned-opaque-uploads,node-and-hosts-lost
	nice go test -timeout 0 ./test/sim/alerts -v -run TestFleets -seeds $(SEEDS) -scenarios mixed

## test-sim-raced: a few seeds under the race detector, and the simulations' slow tests. It soon needs only one core.
test-sim-raced:
	$(RUN_TESTS) -match '^test/sim/' $(POOL) race slow

## test-faults: a fixed set of runs of tidemark-lab verify.
test-faults: tools with-faults
	$(RUN_TESTS) $(POOL) faults

# CI runs the tests of test-packages, test-clusters, test-sim-raced and test-faults in two pools. The folders whose tests are
# all on fake time can wait for a processor as long as they like. All others share one pool, which so has only one tail.
ON_FAKE_TIME := ^internal/(heartbeat|watermark|ruler)$$
ci-fake-time:
	$(RUN_TESTS) -match '$(ON_FAKE_TIME)' $(POOL) race slow

ci-real-time:
	$(RUN_TESTS) -omit '$(ON_FAKE_TIME)' $(POOL) race slow e2e s3 faults

## check-cost: a 24th of Harborlight on the build of the commit OLD and on this one, side by side. BENCH has more flags for both.
check-cost: build
	@[ -n "$(OLD)" ] || { echo "give the commit to compare with, as in: make check-cost OLD=f5a61808"; exit 2; }
	rm -rf bin/old && mkdir -p bin/old/source
	git archive -o bin/old/source.tar $(OLD) go.mod go.sum cmd internal && tar -xf bin/old/source.tar -C bin/old/source
	go build -C bin/old/source -trimpath -buildvcs=false -o ../tidemark ./cmd/tidemark && rm -r bin/old/source*
	go run ./test/cost -old bin/old/tidemark -- $(BENCH)

## check-promises: the second checker, which needs root and is not part of CI. STORIES="storm five" picks some, and SEED is their seed.
SEED ?= 1
check-promises: build
	test/promises/check.py --seed $(SEED) $(STORIES)

## check-agents: real agents write while nodes are killed. It needs HAProxy and Python, and is not part of CI, since it downloads much.
TELEGRAF_PLUGINS := inputs.socket_listener,inputs.system,parsers.graphite,outputs.influxdb_v2
check-agents: with-faults
	cd tools/agents && go vet -tags zlib,zstd ./... && go build -tags zlib,zstd -o ../../bin/agents/ ./...
	GOBIN=$(CURDIR)/bin/agents go install -tags custom,$(TELEGRAF_PLUGINS) github.com/influxdata/telegraf/cmd/telegraf@v1.38.4
	python3 -m venv bin/agents/python
	bin/agents/python/bin/pip install --quiet -r tools/agents/requirements.txt
	TEST_TIDEMARK=$(CURDIR)/bin/tidemark-faults go test -count=1 -tags agents -parallel 4 -timeout 20m -v ./test/agents

## check-chart: the Helm chart under a real Kubernetes control plane. It needs micromamba, and is not part of CI.
KUBERNETES := bin/kubernetes/bin/kube-apiserver
$(KUBERNETES):
	micromamba create --quiet --yes --prefix $(CURDIR)/bin/kubernetes --channel conda-forge etcd kubernetes-server=1.34 kubernetes-client=1.34
check-chart: tools with-faults $(KUBERNETES)
	cd tools && go test -count=1 -tags kubernetes -timeout 20m -v -run Kubernetes ./chart

## lint: formatting, types, go vet, staticcheck and ruff, which needs pip.
RUFF_VERSION := 0.17.9
RUFF := bin/ruff-$(RUFF_VERSION)/bin/ruff
lint: tools $(NODE_MODULES) $(RUFF)
	$(RUFF) check --no-cache
	cd web && npm run --silent lint
	@unformatted=$$(gofmt -l cmd internal lab test tools); [ -z "$$unformatted" ] || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet ./...
	go vet -tags faults,e2e,slow,agents ./...
	GOOS=darwin GOARCH=arm64 go build ./...
	bin/staticcheck ./...
	bin/staticcheck -tags faults,e2e,slow,agents ./...
	$(RUN_TESTS) -check

## docs: regenerates the known issues and the journal's lists from its pages.
docs:
	go test -count=1 ./test/layout -run GeneratedLists -rewrite

## proto: regenerates the Go code of every .proto file. That code is committed, so building does not need this.
proto:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

$(RUFF):
	python3 -m pip install --quiet --target bin/ruff-$(RUFF_VERSION) ruff==$(RUFF_VERSION)

tools:
	cd tools && go build -o ../bin/ tool

with-faults: $(UI)/index.html
	go build -tags faults -o bin/tidemark-faults ./cmd/tidemark

raced: $(UI)/index.html
	go build -race -tags faults -o bin/tidemark-raced ./cmd/tidemark

$(UI)/index.html: $(NODE_MODULES) web/index.html web/tsconfig.json web/vite.config.js $(shell find web/src)
	cd web && npm run --silent build -- --logLevel warn

$(NODE_MODULES): web/package-lock.json
	cd web && npm ci --ignore-scripts

clean:
	rm -rf bin dist $(UI) web/node_modules
