# Go is all that needs installing: it fetches the libraries and tools named in
# go.mod. (The race detector also needs a C compiler; the product uses no cgo.)
# The web page's map comes from npm; without npm, everything else still builds.

VERSION   ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD      = CGO_ENABLED=0 go build -trimpath -ldflags '$(STRIP) -X tidewater/internal/base/version.build=$(VERSION)'
PLATFORMS  = linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

.PHONY: build web test test-page test-tools lint golden demo sim capacity campaign mutants dist clean $(PLATFORMS)

build: web
	$(BUILD) -o tidewater ./cmd/tidewater

web:
	@web/fetch-libraries

# On a few cores, make test is bound by their time, and mostly by the race detector. All but
# the race detector share one build of everything, and work that only computes runs at a low
# priority, in the time that the tests of live peers spend waiting. See journal/make-test.md.
E2E      = ./test/e2e/...
RACED    = . ./cmd/... ./test/attack ./internal/station \
           $(addprefix ./internal/,base/memory base/op front/api front/control merge/fetch model/nodebatch store/chunk store/extsort) \
           $(addprefix ./internal/net/,directory exchange link member partial) \
           $(addprefix ./internal/station/,broadcast builder custody custody/check custody/transfer flight heartbeat homes inbox peers task)
FLEETS   = $(addprefix ./tools/,checker fleet/... bench/...) ./internal/base/version ./test/oracle
THE_REST = $(filter-out $(shell go list $(E2E) $(RACED) $(FLEETS)),$(shell go list ./...))
# A test chooses its lane by a mark on the line above its func:
#   //test:large   It has many stations or records, which the race detector makes many times as costly. So it runs without
#                  the detector, and in E2E also with it, after the others and two at a time.
#   //test:norace  It is large, and would run out of time even then.
#   //test:race    It starts goroutines, in atlas or head. It would take too long to race their other tests.
marked = ^($(shell grep -rhE -A1 --include='*_test.go' '^//test:($1)$$' cmd internal test | sed -n 's/^func \(Test[[:alnum:]_]*\).*/\1/p' | paste -sd'|' -))$$
# Each raced test runs several peers, so a test for every core would starve them. With few cores, Go's default is low enough.
AT_ONCE = $(shell [ $$(getconf _NPROCESSORS_ONLN) -gt 18 ] && [ $$(nproc 2>/dev/null || echo 32) -gt 18 ] && echo -parallel 18)
# Go's limit is for each package, so those of E2E share that number, or else run in turn.
E2E_AT_ONCE = $(if $(AT_ONCE),-p 3 -parallel 6,-p 1)
# The lanes share the cores, so one package may take as long as all of make test. The timeout is only for a test that hangs.
TEST = go test -vet=off -timeout 1h
# Each collection of garbage stops all the peers of a test's process, and on a busy machine for long.
FEW_COLLECTIONS = GOGC=400 GOMEMLIMIT=2GiB
# Compiles packages and their tests, and seldom stops to collect garbage.
COMPILE = GOGC=off GOMEMLIMIT=700MiB go list -export -test -f '{{/* nothing */}}'
# Large libraries in which the tests spend little time. Without inlining they compile a third faster.
SELDOM_RUN = github.com/cockroachdb github.com/parquet-go github.com/getkin github.com/getsentry github.com/gogo github.com/miekg \
	github.com/prometheus github.com/andybalholm go.yaml.in google.golang.org golang.org/x/tools
STEPS   = test-set-up test-compile test-race test-fleets test-rest

.PHONY: $(STEPS)
$(STEPS) lint: export CGO_ENABLED = 0
$(STEPS) lint: export GOFLAGS := $(shell go env GOFLAGS) -trimpath -tags=pebblegozstd -ldflags=-w -gcflags=all=-dwarf=false \
	$(foreach library,$(SELDOM_RUN),'-gcflags=$(library)/...=-dwarf=false -l')

# Stations keep their spare rosters in CACHE_DIRECTORY.
test:
	@$(MAKE) --no-print-directory -j test-set-up test-compile
	@export CACHE_DIRECTORY=$$(mktemp -d) && trap 'rm -rf "$$CACHE_DIRECTORY"' EXIT && $(MAKE) --no-print-directory -j test-race test-fleets test-rest

test-set-up: test-tools
	@web/fetch-libraries

# Most of what several later steps would each compile. It leaves out the web page, which is being set up.
test-compile:
	@$(COMPILE) . ./test/harness ./internal/front/dwc

# By default the detector has the kernel remap its shadow of each large allocation, which stops every core that the
# process runs on. With many peers in one process that took half of all CPU, and stalled them. This has it write the shadow itself.
test-race: export GORACE += clear_shadow_mmap_threshold=1073741824
test-race:
	@CGO_ENABLED=1 $(COMPILE) -race $(E2E) $(RACED)
	CGO_ENABLED=1 $(FEW_COLLECTIONS) $(TEST) -race $(E2E_AT_ONCE) -skip '$(call marked,large|norace)' $(E2E) & e2e=$$!; \
	CGO_ENABLED=1 $(TEST) -race $(AT_ONCE) -skip '$(call marked,large|norace)' $(RACED); others=$$?; \
	wait $$e2e && exit $$others
	CGO_ENABLED=1 $(TEST) -race -run '$(call marked,race)' ./internal/db/atlas ./internal/db/head
	CGO_ENABLED=1 $(TEST) -race -p 1 -parallel 2 -run '$(call marked,large)' $(E2E)

# The tools' tests run the binary, so the race detector would see only the tool. The oracle's peers can't run niced, as a
# swap waits only half a second for the shore. The large tests, all at once, have some 19,000 files open.
test-fleets:
	@$(MAKE) --no-print-directory test-page
	$(TEST) $(FLEETS)
	$(TEST) -p 2 -parallel 4 -run '$(call marked,large|norace)' $(E2E) ./test/attack

test-rest:
	@nice -n 19 $(MAKE) --no-print-directory lint
	nice -n 19 $(TEST) $(THE_REST)

# The web page, in a real browser against real peers.
test-page: test-tools build
	@if command -v npm >/dev/null; then cd web && node_modules/.bin/eslint --max-warnings 0 .; fi
	@if command -v npm >/dev/null; then node --test --test-reporter=spec web/test/*.test.js; else echo "*** SKIPPED the web page's tests: no Node.js"; fi

test-tools:
	@tools/install-test-tools

lint:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)) && [ -z "$$unformatted" ] || \
		{ echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }
	$(FEW_COLLECTIONS) go vet ./...
	go vet -tags purego ./internal/base/multisha ./internal/store/rowpack
	$(FEW_COLLECTIONS) go tool staticcheck ./...
	@if command -v shellcheck >/dev/null; then shellcheck packaging/make-deb packaging/debian/p*; \
		else echo "SKIPPED: shellcheck is not installed"; fi

# Writes the golden files of the versions that are dated today. See CONTRIBUTING.md.
golden:
	go test ./internal/base/version -count=1 -run Golden -update

demo: build
	go run ./tools/fleet demo --binary ./tidewater

# The shore's state machines under faults, on simulated time. SEEDS=N runs that many from SEED on, and TRACE=1 prints the history of one.
SEED ?= 1
sim: SEEDS = 1
sim:
	@GOGC=400 go run ./test/sim --seed $(SEED) --seeds $(SEEDS) $(if $(TRACE),--trace)

# The same machines with costs in place of data, to predict large fleets. The default is a burst of 100 calls on 250 stations.
capacity: FLAGS ?= --stations 250 --segments 58000 --calls 100
capacity:
	@GOGC=400 go run ./test/sim/capacity $(FLAGS)

# Many seeds of the promise checker. Network faults, power loss and full disks need root.
FIRST    ?= 1
SEEDS    ?= 50
PARALLEL ?= 3
campaign: build
	go run ./tools/checker campaign --binary ./tidewater --first $(FIRST) --seeds $(SEEDS) --parallel $(PARALLEL)

# Shows that the checker catches deliberately broken builds. Needs root.
mutants:
	go run ./tools/checker mutants --parallel $(PARALLEL)

# A binary for each platform, and Debian packages with the service.
dist: $(PLATFORMS)
	rm -f dist/*.deb
	for cpu in amd64 arm64; do packaging/make-deb dist/linux-$$cpu/tidewater $$cpu '$(VERSION)' dist || exit; done

# What leaves the checkout must have its map.
.PHONY: install map
map: web
	@[ -f web/static/lib/leaflet.js ] || { echo "the map is missing; install npm, and try again" >&2; exit 1; }

# A crash still names its functions, but a debugger needs the binary of make build.
install $(PLATFORMS): STRIP = -s -w

PREFIX ?= /usr/local
install: map
	$(BUILD) -o '$(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(PREFIX))/bin/' ./cmd/tidewater

$(PLATFORMS): map
	GOOS=$(word 1,$(subst -, ,$@)) GOARCH=$(word 2,$(subst -, ,$@)) $(BUILD) -o dist/$@/ ./cmd/tidewater

clean:
	rm -rf tidewater bin dist web/node_modules web/static/lib
