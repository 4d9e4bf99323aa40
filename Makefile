export CGO_ENABLED ?= 0
export AWS_EC2_METADATA_DISABLED := true
INSTALL_TOOL := GOBIN=$(CURDIR)/bin go install

.PHONY: build test lint generate

build:
	go build -o bin/tyto ./cmd/tyto

test:
	go test ./...

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run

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
