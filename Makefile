# Go is all that needs installing: it fetches the libraries and tools named in
# go.mod. (The race detector also needs a C compiler; the product uses no cgo.)
# The web page's map comes from npm; without npm, everything else still builds.

VERSION   ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD      = CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'
PLATFORMS  = linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

.PHONY: build web test test-page test-tools lint demo campaign mutants dist clean $(PLATFORMS)

build: web
	$(BUILD) -o tidewater ./cmd/tidewater

web:
	@web/fetch-libraries

test: lint test-page
	go test -race ./...
	go test ./internal/atlas # under the race detector, its long tests run only a sample

# The web page, in a real browser against real peers.
test-page: test-tools build
	@if command -v npm >/dev/null; then node --test --test-reporter=spec web/test/*.test.js; else echo "*** SKIPPED the web page's tests: no Node.js"; fi

test-tools:
	@tools/install-test-tools

lint:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)) && [ -z "$$unformatted" ] || \
		{ echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }
	go vet ./...
	go tool staticcheck ./...

demo: build
	go run ./tools/demo --binary ./tidewater

# Many seeds of the promise checker. Network faults, power loss and full disks need root.
FIRST    ?= 1
SEEDS    ?= 50
PARALLEL ?= 3
campaign: build
	go run ./tools/checker campaign --binary ./tidewater --first $(FIRST) --seeds $(SEEDS) --parallel $(PARALLEL)

# Shows that the checker catches deliberately broken builds. Needs root.
mutants:
	go run ./tools/checker mutants --parallel $(PARALLEL)

dist: $(PLATFORMS)

$(PLATFORMS): web
	GOOS=$(word 1,$(subst -, ,$@)) GOARCH=$(word 2,$(subst -, ,$@)) $(BUILD) -o dist/$@/ ./cmd/tidewater

clean:
	rm -rf tidewater bin dist web/node_modules web/static/lib
