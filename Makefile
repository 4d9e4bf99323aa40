export CGO_ENABLED ?= 0
export AWS_EC2_METADATA_DISABLED := true
INSTALL_TOOL := GOBIN=$(CURDIR)/bin go install

VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
RELEASE_COMMIT ?= 8b3806e

.PHONY: bench release build check test test-alerts test-upgrade lint lint-python generate bin/last-release

build:
	go build -o bin/tyto ./cmd/tyto

# Static binaries with the manual, the deployment files and shell completion, as dist/*.tar.gz.
release:
	rm -rf dist
	mkdir -p dist/completion
	for shell in bash zsh fish; do go run ./cmd/tyto completion $$shell >dist/completion/tyto.$$shell || exit; done
	set -e; for platform in linux-amd64 linux-arm64 darwin-arm64; do \
		name=tyto-$(VERSION)-$$platform; \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o dist/$$name/tyto \
			-ldflags '-s -X github.com/tyto-store/tyto/internal/cli.version=$(VERSION)' ./cmd/tyto; \
		cp -R README.md LICENSE CHANGELOG.md docs deploy dist/completion dist/$$name; \
		tar -czf dist/$$name.tar.gz -C dist $$name; \
		rm -r dist/$$name; \
	done
	rm -r dist/completion
	cd dist && sha256sum *.tar.gz >SHA256SUMS

# The Go linters and the quick tests. .ci/run has every check.
check:
	go run ./test/ci -quick

test:
	go test -timeout 40m ./...

test-alerts: bin/promtool
	bin/promtool test rules test/alerts/alerts_test.yaml

# A rolling upgrade from RELEASE_COMMIT to the working tree, under checked load, and downgrades during and after one.
test-upgrade: bin/tyto-$(RELEASE_COMMIT)
	go test -count 1 -run 'TestRollingUpgrade|TestDowngrade' ./test/cluster -release-binary $(CURDIR)/$<

bin/last-release: bin/tyto-$(RELEASE_COMMIT)
	ln -sf $(<F) $@

# The executable of a commit, such as bin/tyto-8b3806e. It is built outside the repository.
bin/tyto-%:
	set -e; directory=$$(mktemp -d); trap 'rm -rf $$directory' EXIT; \
		git archive --output $$directory/source.tar $*; \
		cd $$directory; tar -xf source.tar; go build -o $(CURDIR)/$@ ./cmd/tyto

# See scripts/bench-table.sh --help. Example: make bench ROWS="mixed large" PEERS=path/to/ceph.sh
bench: build
	scripts/bench-table.sh $(ROWS) -- $(BENCH_FLAGS)

lint: bin/golangci-lint
	go vet -tags browser,mutation ./...
	bin/golangci-lint run
	bin/golangci-lint run --build-tags failpoints ./internal/failpoint/...

# ruff checks every Python file, and mypy those of the clients' tests and the scripts.
lint-python:
	set -e; tools=$$(test/clients/install.sh)/clients/bin; cd test/clients; \
		$$tools/ruff check --config pyproject.toml ../..; \
		$$tools/ruff format --check --config pyproject.toml --extend-exclude '*.md' ../..; \
		$$tools/mypy .; $$tools/mypy ../../scripts

generate: bin/buf bin/protoc-gen-go bin/protoc-gen-go-vtproto
	bin/buf generate

bin/golangci-lint:
	$(INSTALL_TOOL) github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

bin/buf:
	$(INSTALL_TOOL) github.com/bufbuild/buf/cmd/buf@v1.75.0

bin/protoc-gen-go:
	$(INSTALL_TOOL) google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12

bin/protoc-gen-go-vtproto:
	$(INSTALL_TOOL) github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0

# Debian has promtool only in the package prometheus, whose installation would start a server.
bin/promtool:
	set -e; mkdir -p bin; directory=$$(mktemp -d); trap 'rm -rf $$directory' EXIT; cd $$directory; \
		apt-get update; apt-get download prometheus; dpkg --extract prometheus_*.deb .; mv usr/bin/promtool $(CURDIR)/$@
